//! Every order in which announcements can arrive, with a crash at each step of taking one.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use quiet_mesh_core::{Class, Role, StationId};

use super::*;
use crate::fleet::epochs;
use crate::{OperatorFolder, RosterChanges, Secret, announce, provision};

/// The epochs to come, and the run from which the station is silent.
type Expectation = (Vec<u32>, Option<Run>);

const RETIRED: StationId = 1;

/// Epochs 1 to 3 begin with runs 10, 20 and 30. Epoch 3 retires a rover, and 4 takes that back from run 20.
fn make_epochs(dir: &Path) {
    let roster = |first_run| Roster {
        first_run,
        ..Roster::new(
            Class::new(7, 1, 3, 12),
            &[Role::Rover; 7],
            vec!["census".into()],
        )
    };
    provision(&dir.join("0"), &roster(0), None, Secret::Random).unwrap();
    for (epoch, after, run) in [(1, "0", 10), (2, "1", 20), (3, "2", 30), (4, "1", 20)] {
        let changes = RosterChanges {
            retire: Vec::from_iter((epoch == 3).then_some(RETIRED)),
            ..Default::default()
        };
        let (last, out) = (
            OperatorFolder::open(&dir.join(after)).unwrap(),
            dir.join(epoch.to_string()),
        );
        let parent = crate::OperatorFolders::around(last.path())
            .unwrap()
            .parent_in(&last);
        let next = parent
            .unwrap()
            .followed_by(roster(run), &changes, &Catalog::default());
        announce(&out, &last, &next.unwrap(), None, Secret::Random, &changes).unwrap();
        if epoch == 3 {
            fs::remove_file(out.join("roster.json")).unwrap();
        }
    }
}

fn expected(id: StationId, heard: &[u32]) -> Expectation {
    let is_played = |it: &u32| heard.contains(it) && !(heard.contains(&4) && [2, 3].contains(it));
    let (silent, joined): (Vec<_>, _) = (1..=4)
        .filter(is_played)
        .partition(|&it| id == RETIRED && it == 3);
    (joined, silent.first().map(|_| 30))
}

fn outlook(folder: &Folder) -> Expectation {
    let catalog = Catalog::default();
    let running = epochs::current(folder, &catalog).unwrap();
    assert_eq!(running.fleet.epoch(), 0);
    let outlook = Outlook::read(folder, &running, &catalog).unwrap();
    (
        outlook.waiting.iter().map(|it| it.fleet.epoch()).collect(),
        outlook.shut_out.map(|it| it.first_run),
    )
}

fn copy(from: &Path, to: &Path) {
    let status = Command::new("cp").arg("-aT").args([from, to]).status();
    assert!(status.unwrap().success());
}

/// What is in the identity of `one`, and not in that of `other`.
fn only_in(one: &Folder, other: &Folder) -> Vec<PathBuf> {
    let paths = fs::read_dir(one.identity())
        .unwrap()
        .map(|it| it.unwrap().path());
    let is_gone = |it: &PathBuf| !other.identity().join(it.file_name().unwrap()).exists();
    paths.filter(is_gone).collect()
}

/// Gives the station in `before` each announcement that it has not `heard`, and returns the crashes played.
fn explore(dir: &Path, id: StationId, before: &Folder, heard: &[u32]) -> usize {
    let (catalog, mut crashes) = (Catalog::default(), 0);
    for epoch in (1..=4).filter(|it| !heard.contains(it)) {
        let scratch = tempfile::tempdir().unwrap();
        let fork = |from: &Folder, name: &str| {
            copy(from.path(), &scratch.path().join(name));
            Folder::new(scratch.path().join(name))
        };
        let bytes = fs::read(dir.join(format!("{epoch}/announcement"))).unwrap();
        let (after, now) = (fork(before, "after"), [heard, &[epoch]].concat());
        drop(install_announcement(&after, &bytes, &catalog));
        assert_eq!(outlook(&after), expected(id, &now), "{id} after {now:?}");

        let mut crash = |from: &Folder, left: &Path, name: &str, heard: &[u32]| {
            crashes += 1;
            let crashed = fork(from, &crashes.to_string());
            copy(left, &crashed.identity().join(name));
            assert_eq!(
                outlook(&crashed),
                expected(id, heard),
                "{id}, {now:?}, {name}"
            );
            drop(install_announcement(&crashed, &bytes, &catalog));
            assert_eq!(
                outlook(&crashed),
                expected(id, &now),
                "{id}, {now:?}, {name}"
            );
        };
        for new in only_in(&after, before) {
            let name = if new.is_dir() {
                "incoming-1"
            } else {
                "refused-3.new"
            };
            crash(before, &new, name, heard);
        }
        for old in only_in(before, &after) {
            crash(
                &after,
                &old,
                &old.file_name().unwrap().to_string_lossy(),
                &now,
            );
            if old.is_dir() {
                crash(&after, &old, "outgoing", &now);
            }
        }
        crashes += explore(dir, id, &after, &now);
    }
    crashes
}

#[test]
fn what_a_station_expects_follows_from_what_it_has_heard_in_any_order_and_through_any_crash() {
    let dir = tempfile::tempdir().unwrap();
    make_epochs(dir.path());
    for id in [0, RETIRED] {
        let folder = Folder::of(&dir.path().join("0"), id);
        assert!(explore(dir.path(), id, &folder, &[]) > 50);
    }
}
