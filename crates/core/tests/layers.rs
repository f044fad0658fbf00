//! The core's parts import only from those below them, as its README says.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

/// The folders of one layer are joined by `+`.
const FROM_THE_BOTTOM: &str = "basics wire algorithms chain fence/geometry fence/frames fleet+fence/timetable crypto \
    schedule+fence/access reports rekey snapshot storage carrier fence/transport account node change";

fn words(text: &str) -> impl Iterator<Item = &str> {
    (text.split(|it: char| !it.is_alphanumeric() && it != '_')).filter(|it| !it.is_empty())
}

/// The code under `path`, without its comments.
fn code(path: &Path) -> String {
    if let Ok(files) = fs::read_dir(path) {
        return files.map(|it| code(&it.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path.with_extension("rs")).unwrap_or_default();
    text.lines()
        .flat_map(|it| [it.split("//").next().unwrap(), "\n"])
        .collect()
}

/// The folder that a path such as `fence::access::Act` leads into.
fn folder_of(path: &str) -> String {
    let mut names = words(path);
    match (names.next().unwrap(), names.next()) {
        ("fence", Some(part @ ("access" | "frames" | "timetable" | "transport"))) => {
            format!("fence/{part}")
        }
        ("fence", _) => "fence/geometry".to_owned(),
        (first, _) => first.to_owned(),
    }
}

/// What each of `layers` imports from a later one, directly or through the crate's root.
fn upward(layers: &[&str]) -> Vec<String> {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let folders = (layers.iter().enumerate())
        .flat_map(|(height, layer)| layer.split('+').map(move |folder| (folder, height)));
    let mut heights = BTreeMap::from_iter(folders.clone());
    let root = code(&source.join("lib"));
    for export in root.split("pub use ").skip(1) {
        let height = heights[folder_of(export).as_str()];
        let names = words(export.rsplit_once("::").unwrap().1);
        heights.extend(names.map(|name| (name, height)));
    }
    let mut found = Vec::new();
    for (folder, height) in folders {
        for path in code(&source.join(folder)).split("crate::").skip(1) {
            let names = match path.strip_prefix('{') {
                Some(list) => words(list.split('}').next().unwrap())
                    .map(String::from)
                    .collect(),
                None => vec![folder_of(path)],
            };
            let later = names.iter().filter(|name| heights[name.as_str()] > height);
            found.extend(later.map(|name| format!("{folder} imports {name}")));
        }
    }
    found
}

#[test]
fn imports_run_downward() {
    let mut layers = Vec::from_iter(FROM_THE_BOTTOM.split_whitespace());
    assert_eq!(upward(&layers), [""; 0]);
    layers.swap(0, 6);
    assert!(
        upward(&layers).contains(&"fleet imports Role".to_owned()),
        "the control"
    );
}

/// What decides when a fixed station transmits.
const DECIDERS: &str = "fence/access fence/transport/lock fence/transport/relay/conduct fence/transport/relay/roll \
    fence/transport/relay/hearsay fence/transport/relay/naming";

/// What holds a rover's inputs, orders or presence, or reads its frames. `gather` is the module of the rows.
const OF_ROVERS: &str = "Account Algorithm BlobBuffer Bundle Carrier CellBlob Drafter Entry Gathered Gathering \
    Header Input Knock Member Order Proposal Relay RelayState Replica ReservationTable RunReport Snapshot Store Text \
    gather";

#[test]
fn what_decides_a_transmission_can_name_nothing_of_a_rover() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let named = |part: &str| {
        let code = code(&source.join(part));
        assert!(!code.is_empty(), "{part} has moved");
        let is_named = |name: &&str| words(&code).any(|it| it == *name);
        Vec::from_iter(OF_ROVERS.split_whitespace().filter(is_named))
    };
    for part in DECIDERS.split_whitespace() {
        assert_eq!(named(part), [""; 0], "{part}");
    }
    assert!(
        named("fence/transport/relay/cell").contains(&"Entry"),
        "the control"
    );
}

/// Its fields are private, so no other part can change the scheduler unless it makes one of its own.
#[test]
fn only_a_relay_s_conduct_has_its_scheduler() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let made = |part: &str| {
        code(&source.join(part))
            .matches("RelayScheduler::new")
            .count()
    };
    let parts = [
        "fence/transport/relay/conduct",
        "fence/transport",
        "node",
        "change",
    ];
    assert_eq!(parts.map(made), [1, 1, 0, 0]);
    assert!(!code(&source.join(parts[0])).contains("-> &mut"));
}
