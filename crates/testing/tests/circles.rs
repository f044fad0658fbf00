//! No files of a crate import each other in a circle, so each can be read after those that it uses.
//! A module and the files in its folder count as one when they import each other.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;
use syn::{Item, UseTree};

/// A module or an item, by its path from the crate's root.
type Name = Vec<String>;

/// What each file's `use` lines name. A glob ends in `*`.
type Imports = BTreeMap<Name, Vec<Name>>;

fn flatten(tree: &UseTree, mut path: Name, into: &mut Vec<Name>) {
    let last = match tree {
        UseTree::Group(group) => {
            return (group.items.iter()).for_each(|it| flatten(it, path.clone(), into));
        }
        UseTree::Path(step) => {
            match step.ident.to_string().as_str() {
                "crate" => path.clear(),
                "super" => drop(path.pop()),
                "self" => {}
                name => path.push(name.into()),
            }
            return flatten(&step.tree, path, into);
        }
        UseTree::Name(it) => it.ident.to_string(),
        UseTree::Rename(it) => it.ident.to_string(),
        UseTree::Glob(_) => "*".into(),
    };
    path.push(last);
    into.push(path);
}

fn add_file(imports: &mut Imports, module: Name, text: &str) {
    let mut used = Vec::new();
    for item in syn::parse_file(text).unwrap().items {
        if let Item::Use(it) = item {
            flatten(&it.tree, module.clone(), &mut used);
        }
    }
    imports.insert(module, used);
}

fn add_folder(imports: &mut Imports, folder: &Path, module: &Name) {
    for path in fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()) {
        let stem = path.file_stem().unwrap().to_str().unwrap();
        let mut inner = module.clone();
        inner.extend((!["mod", "lib"].contains(&stem)).then(|| stem.to_owned()));
        if path.is_dir() {
            add_folder(imports, &path, &inner);
        } else if path.extension().is_some_and(|it| it == "rs") {
            add_file(imports, inner, &fs::read_to_string(&path).unwrap());
        }
    }
}

/// The file that defines `name`, past any that only pass it on by name.
fn home<'a>(imports: &'a Imports, name: &[String]) -> &'a Name {
    let mut prefixes = (0..=name.len()).rev();
    let (file, used) = (prefixes.find_map(|len| imports.get_key_value(&name[..len]))).unwrap();
    let item = name.get(file.len());
    match used.iter().find(|it| it.last() == item && *it != name) {
        Some(further) => home(imports, further),
        None => file,
    }
}

fn circles(imports: &Imports) -> Vec<String> {
    let mut graph = DiGraphMap::<_, _>::new();
    for (file, used) in imports {
        let homes = used.iter().map(|it| home(imports, it));
        for other in homes.filter(|it| !file.starts_with(it)) {
            graph.add_edge(file, other, ());
        }
    }
    let groups = tarjan_scc(&graph).into_iter().filter(|it| it.len() > 1);
    let names = groups.map(|it| Vec::from_iter(it.iter().map(|file| file.join("/"))));
    names.map(|it| it.join(" ")).collect()
}

#[test]
fn no_crate_has_a_circle_of_files() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let crates = fs::read_dir(root.join("crates")).unwrap();
    let crates = crates.map(|it| it.unwrap().path());
    let mut found = Vec::new();
    for folder in crates.chain([root.join("firmware"), root.join(".")]) {
        let mut imports = Imports::new();
        add_folder(&mut imports, &folder.join("src"), &Name::new());
        let name = folder.strip_prefix(&root).unwrap().display();
        found.extend(circles(&imports).iter().map(|it| format!("{name}: {it}")));
    }
    assert!(found.is_empty(), "{found:#?}");
}

#[test]
fn a_circle_through_the_root_is_found() {
    let mut imports = Imports::new();
    add_file(&mut imports, vec![], "pub use a::A;");
    add_file(&mut imports, vec!["a".into()], "use super::b::{B, C};");
    add_file(&mut imports, vec!["b".into()], "use std::fs;");
    assert_eq!(circles(&imports).len(), 0);
    add_file(&mut imports, vec!["b".into()], "use crate::A;");
    assert_eq!(circles(&imports).len(), 1);
}
