//! What a thief finds in the folder and the memory of a relay.

use std::fs;
use std::path::Path;

use memchr::memmem;
use quiet_mesh_core::{Keys, Square};

use crate::erasure::{dump, holds};
use crate::fleet::{Fleet, ROVERS};

const TALLIES: [u32; 2] = [3_141_592_653, 2_718_281_828];
const ORDER: &str = "meet at the red rock";

fn files(path: &Path) -> Vec<u8> {
    match fs::read_dir(path) {
        Ok(folder) => folder.flat_map(|it| files(&it.unwrap().path())).collect(),
        Err(_) => fs::read(path).unwrap_or_default(),
    }
}

/// The folder and the memory of station `id`.
fn loot(fleet: &Fleet, id: usize) -> [Vec<u8>; 2] {
    let folder = fleet.dir().join(format!("fleet/station-{id}"));
    [files(&folder), dump(fleet, id)]
}

/// Whether `bytes` have each tally, their sum and the order. Four bytes alone would turn up by luck, so a
/// number is sought with the zeros that follow it in a row, as postcard writes it, and as text.
fn secrets_in(bytes: &[u8]) -> Vec<bool> {
    let has = |part: &[u8]| memmem::find(bytes, part).is_some();
    let [a, b] = TALLIES.map(u64::from);
    let has_number = |it: u64| {
        let varint = [0, 7, 14, 21, 28].map(|at| (it >> at) as u8 & 0x7F | u8::from(at < 28) << 7);
        has(&it.to_le_bytes()) || has(&varint) || has(it.to_string().as_bytes())
    };
    ([a, b, a + b]
        .map(has_number)
        .into_iter()
        .chain([has(ORDER.as_bytes())]))
    .collect()
}

fn keys(fleet: &Fleet, id: usize, epoch: u32) -> Keys {
    let file = format!("fleet/station-{id}/identity/epoch-{epoch}/keys");
    postcard::from_bytes(&fs::read(fleet.dir().join(file)).unwrap()).unwrap()
}

/// No relay has a secret of `run`, or a key of the rovers. The control is a rover that entered none of them.
fn assert_blind(fleet: &Fleet, run: u64, epoch: u32) {
    let result = fleet.result(7, run);
    assert_eq!(result["sum"], TALLIES.map(u64::from).iter().sum::<u64>());
    assert_eq!(result["orders"][0]["text"], ORDER, "run {run}");
    let lasting = &serde_json::json!(keys(fleet, 7, epoch))["lasting"]["TimedRover"];
    let rovers_keys =
        ["rows", "map"].map(|it| serde_json::from_value(lasting[it].clone()).unwrap());
    for &id in fleet.stations.keys().filter(|&&id| id >= 7) {
        for (place, bytes) in ["folder", "memory"].iter().zip(loot(fleet, id)) {
            let found = [
                secrets_in(&bytes),
                rovers_keys.map(|it| holds(&bytes, &it)).into(),
            ];
            assert_eq!(found.concat(), [id < ROVERS; 6], "station {id}'s {place}");
        }
    }
}

#[test]
fn no_relay_holds_a_tally_a_sum_or_an_order_and_a_stolen_one_is_shut_out() {
    let mut fleet = Fleet::unprovisioned_fence(&["census", "orders"]).with_seeded_keys();
    fleet.start("virtual");
    for (id, tally) in TALLIES.iter().enumerate() {
        fleet.run(&format!("submit fleet/station-{id} --add {tally}"));
    }
    let order = |fleet: &Fleet| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_quiet-mesh"));
        let command = command
            .current_dir(fleet.dir())
            .args(["order", "fleet/station-2", ORDER]);
        assert!(command.output().unwrap().status.success());
    };
    fleet.play_through(0);
    order(&fleet);
    fleet.play_through(1);
    assert_blind(&fleet, 1, 0);

    // The announcement starts at a rover, and has runs 2 and 3.
    let stolen = ROVERS + 1;
    fleet.announce_seeded(4, stolen);
    (2..4).for_each(|run| fleet.play_through(run));
    let others = fleet.stations.keys().filter(|&&id| id != stolen);
    others.for_each(|&id| fleet.await_epoch(id, 1));
    order(&fleet);
    fleet.play_through(4);
    assert_eq!(fleet.result(7, 4)["count"], ROVERS);
    assert_eq!(fleet.result(7, 4)["orders"][0]["text"], ORDER);
    order(&fleet);
    fleet.play_through(5);
    let chain =
        serde_json::from_value(serde_json::json!(keys(&fleet, 7, 1))["seal"].take()).unwrap();
    assert!(loot(&fleet, stolen).iter().all(|it| !holds(it, &chain)));
    assert!(holds(&dump(&fleet, ROVERS), &chain));
    fleet.stations.remove(&stolen);
    assert_blind(&fleet, 5, 1);
}

#[test]
fn a_relay_that_moves_gets_the_keys_of_its_new_stretch_and_forgets_the_old() {
    let fleet = Fleet::fenced(&["census"]);
    let stretch = |fleet: &Fleet| Square::around(&fleet.scenario().fence().unwrap(), 0);
    let old = stretch(&fleet);
    fleet.change_scenario(|it| {
        let ground = it.ground.iter_mut().flat_map(|it| &mut it.lines).flatten();
        let places =
            (it.stations.iter_mut().map(|it| &mut it.place)).chain(ground.map(|it| &mut it.place));
        places.for_each(|it| it.x_m += 20_000.0);
    });
    fleet.run("provision mesh --out next --after fleet --over-the-air --first-run 30");
    // It may miss that epoch.
    fleet.run("provision mesh --out last --after next --over-the-air --first-run 40");
    fleet.give([0, ROVERS], "last --catch-up");
    let [rover, relay] = [0, ROVERS].map(|id| keys(&fleet, id, 2));
    for square in stretch(&fleet) {
        assert_eq!(
            relay.square_draws_key(square).unwrap(),
            rover.square_draws_key(square).unwrap()
        );
        assert_eq!(keys(&fleet, ROVERS, 0).square_draws_key(square), None);
    }
    assert!(old.iter().all(|&it| relay.square_draws_key(it).is_none()));
}
