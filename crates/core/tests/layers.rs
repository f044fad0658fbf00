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
