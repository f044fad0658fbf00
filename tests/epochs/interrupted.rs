//! Commands that are killed, or meet a full disk, at each of their writes. `strace` injects the faults.

use std::fs;
use std::process::Command;

use quiet_mesh_core::Catalog;
use quiet_mesh_station::{Folder, OperatorFolder, Roster, epochs_held};

use crate::common::run;
use crate::field::VIA;
use crate::fleet::{Fleet, ROVERS};

/// Each call that changes a folder, and what befalls it.
const FAULTS: [(&str, &str); 5] = [
    ("write", "signal=KILL"),
    ("write", "error=ENOSPC"),
    ("/^rename", "signal=KILL"),
    ("/^unlink", "signal=KILL"),
    ("/^mkdir", "signal=KILL"),
];

impl Fleet {
    /// Returns whether the command failed, or none if it did not make that call so often.
    pub fn interrupt(&self, line: &str, (call, fault): (&str, &str), nth: usize) -> Option<bool> {
        let mut strace = Command::new("strace");
        strace.args([
            "-o",
            "calls",
            &format!("-etrace={call}"),
            &format!("-einject={call}:{fault}:when={nth}"),
        ]);
        strace
            .arg(env!("CARGO_BIN_EXE_quiet-mesh"))
            .args(line.split(' '));
        let output = strace
            .current_dir(self.dir())
            .output()
            .expect("strace is installed");
        let calls = self.dir.read("calls");
        (calls.contains("INJECTED") || calls.contains("killed by SIGKILL"))
            .then_some(!output.status.success())
    }

    /// The epochs that station 0 is to play.
    fn held(&self) -> Vec<Roster> {
        let folder = Folder::of(&self.dir().join("fleet"), 0);
        epochs_held(&folder, &Catalog::default()).unwrap()
    }

    fn epoch_folders(&self) -> Vec<String> {
        let entries = fs::read_dir(self.dir().join("fleet")).unwrap();
        let mut names =
            Vec::from_iter(entries.map(|it| it.unwrap().file_name().into_string().unwrap()));
        names.retain(|it| it.starts_with("epoch-"));
        names.sort();
        names
    }
}

/// Interrupts `line` at each place in turn, in a copy of `model`, and has `check` see the outcome.
fn interrupt_everywhere(model: &Fleet, line: &str, check: impl Fn(&Fleet) + Sync) {
    let saved = format!("{}/saved/.", model.dir().display());
    // Most calls are writes, so a thread for each fault would leave two to play nearly all.
    let threads = std::thread::available_parallelism().map_or(1, |it| (it.get() / 8).clamp(1, 3));
    let at_each_call = |fault, first: usize| {
        let mut faults = 0;
        for nth in (first..).step_by(threads) {
            let mut fleet = Fleet::empty();
            fleet.copy(&saved, ".");
            if line.contains(VIA) {
                fleet.start_channel("virtual");
                fleet.start_station(0);
                fleet.await_epoch(0, 0);
            }
            match fleet.interrupt(line, fault, nth) {
                None => break,
                Some(false) => continue,
                Some(true) => println!("{fault:?} at call {nth}"),
            }
            check(&fleet);
            faults += 1;
        }
        faults
    };
    let faults: usize = std::thread::scope(|scope| {
        let shares = FAULTS
            .iter()
            .flat_map(|&it| (1..=threads).map(move |first| (it, first)));
        let plays =
            Vec::from_iter(shares.map(|(it, first)| scope.spawn(move || at_each_call(it, first))));
        plays.into_iter().map(|it| it.join().unwrap()).sum()
    });
    assert!(faults > 20, "only {faults} faults were injected");
}

/// A fleet that has not run yet, out of the way of its copies.
fn model(prepare: impl FnOnce(&Fleet)) -> Fleet {
    let fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.change_scenario(|it| it.class.period_s = 600);
    fleet.run("provision mesh --out fleet");
    prepare(&fleet);
    for it in ["mesh", "fleet"] {
        fleet.rename(it, &format!("saved/{it}"));
    }
    fleet
}

/// A repeat must leave the station with epochs that pass `check`, and with every new folder.
fn a_repeat_finishes(model: &Fleet, change: &str, check: impl Fn(&[Roster]) + Sync) {
    interrupt_everywhere(model, &format!("fleet {change} {VIA}"), |fleet| {
        let (told, held) = (fleet.change(change), fleet.held());
        assert_eq!(fleet.status(0)["next_epoch"]["epoch"], told["epoch"]);
        let folders =
            (held[1].joined.iter()).map(|(id, it)| format!("fleet/epoch-{it}/station-{id}"));
        assert_eq!(told["folders"], serde_json::Value::from_iter(folders));
        check(&held[1..]);
        let folders = fleet.epoch_folders();
        assert_eq!(fleet.change(change)["folders"], told["folders"]);
        assert_eq!((fleet.held(), fleet.epoch_folders()), (held, folders));
    });
}

#[test]
fn a_relay_s_theft_makes_one_spare() {
    a_repeat_finishes(
        &model(|_| ()),
        &format!("stolen fleet {ROVERS} --no-wait"),
        |held| {
            assert!(held.len() == 1 && held[0].joined.keys().eq([&(ROVERS as u16)]));
        },
    );
}

#[test]
fn a_season_is_closed_once() {
    a_repeat_finishes(&model(|_| ()), "season fleet", |held| {
        assert!(held.len() == 1 && held[0].season == 1);
    });
}

#[test]
fn a_replacement_is_made_once() {
    a_repeat_finishes(&model(|_| ()), "replace fleet 3", |held| {
        assert!(held.len() == 1 && held[0].joined.keys().eq([&3]));
    });
}

#[test]
fn rovers_are_added_once() {
    let model = model(|fleet| fleet.write("fleet/new.csv", "x_m,y_m\n300,5\n"));
    let stations = model.roster("saved/fleet").class.stations;
    a_repeat_finishes(&model, "add fleet fleet/new.csv", |held| {
        assert!(held.len() == 1 && held[0].class.stations == stations + 1);
    });
}

#[test]
fn a_move_keeps_the_old_ground_until_it_has_been_told() {
    let model = model(|fleet| fleet.write("fleet/far.csv", "x_m,y_m\n700,0\n800,0\n"));
    a_repeat_finishes(&model, "move fleet --ground fleet/far.csv", |held| {
        assert!(held.len() == 1 && held[0].retired.is_empty() && !held[0].joined.is_empty());
    });
}

#[test]
fn provisioning_gives_out_nothing_until_it_is_whole() {
    let model = model(|_| ());
    for after in [
        "",
        " --after fleet --first-run 9",
        " --after fleet --first-run 9 --over-the-air",
    ] {
        let line = &format!("provision mesh --out next{after}");
        interrupt_everywhere(&model, line, |fleet| {
            if !OperatorFolder::is_at(&fleet.dir().join("next")) {
                for part in ["announcement", "station-0"] {
                    let line = format!("rekey fleet/station-0 --from next/{part}");
                    assert!(!run(fleet.dir(), &line).status.success());
                }
                fleet.run(line);
            }
            fleet.run(
                "provision next/scenario --out last --after next --first-run 20 --over-the-air",
            );
            fleet.give((!after.is_empty()).then_some(0), "next");
        });
    }
}

#[test]
fn a_station_that_stops_as_it_takes_a_change_s_rival_never_holds_both() {
    let model = model(|fleet| {
        fleet.announce(60, "");
        fleet.erase("next");
        fleet.make("saved/rival", "fleet", 9, "--over-the-air --retire 3");
    });
    let line = "rekey fleet/station-0 --from rival";
    interrupt_everywhere(&model, line, |fleet| {
        let first_runs = || Vec::from_iter(fleet.held().iter().map(|it| it.not_before));
        assert!(
            matches!(first_runs()[..], [0] | [0, 60 | 9]),
            "{:?}",
            first_runs()
        );
        fleet.run(line);
        assert_eq!(first_runs(), [0, 9]);
    });
}
