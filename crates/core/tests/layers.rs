//! The core's parts import only from those below them, as `docs/architecture.md` says.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

const FROM_THE_BOTTOM: &str = "basics wire algorithms chain fence fleet crypto schedule rekey book storage carrier account node";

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

/// What each of `parts` imports from a later one, directly or through the crate's root.
fn upward(parts: &[&str]) -> Vec<String> {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let root = code(&source.join("lib"));
    let mut homes = BTreeMap::from_iter(parts.iter().map(|&part| (part, part)));
    for export in root.split("pub use ").skip(1) {
        let (path, names) = export.rsplit_once("::").unwrap();
        homes.extend(words(names).map(|name| (name, words(path).next().unwrap())));
    }
    let mut found = Vec::new();
    for (height, part) in parts.iter().enumerate() {
        for path in code(&source.join(part)).split("crate::").skip(1) {
            let list = path.strip_prefix('{').and_then(|it| it.split('}').next());
            for name in words(list.or(words(path).next()).unwrap()) {
                if !parts[..=height].contains(&homes[name]) {
                    found.push(format!("{part} imports {name}"));
                }
            }
        }
    }
    found
}

#[test]
fn imports_run_downward() {
    let mut parts = Vec::from_iter(words(FROM_THE_BOTTOM));
    assert_eq!(upward(&parts), [""; 0]);
    parts.swap(0, 5);
    assert!(
        upward(&parts).contains(&"fleet imports Role".to_owned()),
        "the control"
    );
}
