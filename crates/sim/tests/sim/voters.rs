//! The disks of a fence's voters.

use quiet_mesh_core::chain::Disk::{Behind, Sound, Unmarked};
use quiet_mesh_core::layout::MarkRecord;
use quiet_mesh_core::{MemoryStore, PhaseKind, Record, Run, Stall, StationId};
use quiet_mesh_sim::{Disk, Power, Sim, WriteFault};

use crate::fence::{canyon, play_until};
use crate::fenced_orders::start;
use crate::fleets::*;

const ROVERS: StationId = 12;

/// Rover 7 has been counted with 1,000. The ids after the rovers' are relays.
fn fence() -> (Sim, Vec<StationId>) {
    let sim = start(&mut canyon(ROVERS.into(), 1_000.0, 1));
    let relays = sim.fleet().link().voters().collect();
    (sim, relays)
}

fn each(sim: &mut Sim, ids: &[StationId], act: impl Fn(&mut Sim, StationId)) {
    ids.iter().for_each(|&id| act(sim, id));
}

fn restart(sim: &mut Sim, id: StationId) {
    sim.restart(id).unwrap();
}

fn wipe(sim: &mut Sim, id: StationId) {
    restart_with(sim, id, MemoryStore::default());
}

/// Leaves only these rovers on.
fn shift(sim: &mut Sim, on: std::ops::Range<StationId>) {
    for id in 0..ROVERS {
        match (on.contains(&id), sim.power(id)) {
            (true, Power::Down) => restart(sim, id),
            (false, _) => sim.crash(id),
            _ => {}
        }
    }
}

/// The `count` and the `season_sum` of the next run.
#[track_caller]
fn census(sim: &mut Sim) -> Option<[u64; 2]> {
    try_without(sim, 0..0).map(|it| ["count", "season_sum"].map(|key| it[key].as_u64().unwrap()))
}

fn stall(sim: &Sim, id: StationId) -> Option<Stall> {
    sim.node(id).unwrap().last_report().unwrap().stall
}

#[test]
fn a_lone_rover_is_counted_at_once_after_a_week_in_which_every_relay_restarts() {
    let (mut sim, relays) = fence();
    shift(&mut sim, 0..0);
    for day in 0..7 {
        each(&mut sim, &relays, restart);
        // The fence is off for most of each day, which plays faster.
        (0..2).for_each(|_| _ = sim.play_run(&mut ()));
        assert_eq!(stall(&sim, relays[day]), None);
        each(&mut sim, &relays, Sim::cut_power);
        (0..142).for_each(|_| _ = sim.play_run(&mut ()));
    }
    each(&mut sim, &relays, restart);
    for (id, sum) in [(3, 1_005), (4, 1_010), (3, 1_015)] {
        shift(&mut sim, id..id + 1);
        // A machine that shows no serial takes itself for a copy after each boot.
        sim[id].node.leave_quorums();
        add(&mut sim, id, 5);
        assert_eq!(census(&mut sim), Some([1, sum]));
    }
}

#[test]
fn relays_that_have_lost_a_run_do_not_outvote_those_that_hold_it() {
    // The control is an image of each whole disk, which nothing shows to be old.
    for (is_emptied, keeps_mark) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut sim, relays) = fence();
        let image = |&id: &StationId| (sim[id].store.clone(), sim[id].mark.clone());
        let images = Vec::from_iter(relays.iter().map(image));
        let ((keepers, others), blank) = (relays.split_at(2), Default::default());
        shift(&mut sim, 0..1);
        add(&mut sim, 0, 5);
        assert_eq!(census(&mut sim), Some([1, 1_005]));
        let counted = sim.time().run().unwrap();
        each(&mut sim, keepers, Sim::cut_power);
        for (&id, image) in others.iter().zip(&images[2..]) {
            let (store, mark) = if is_emptied { &blank } else { image }.clone();
            sim.crash(id);
            (!keeps_mark).then(|| sim[id].mark = mark);
            restart_with(&mut sim, id, store);
        }
        shift(&mut sim, 1..ROVERS);
        let last = (0..3).map(|_| census(&mut sim)).last().unwrap();
        if !is_emptied && !keeps_mark {
            assert_eq!(last, Some([11, 1_000]));
            continue;
        }
        assert_eq!((last, stall(&sim, 1)), (None, Some(Stall::TooFewDisks)));
        let expected = if keeps_mark {
            Behind {
                idle_from: counted + 1,
            }
        } else {
            Unmarked
        };
        assert_eq!(sim[others[0]].node.voters_disk(), Some(expected));
        // They must still know that they are behind. With no marks it takes every station.
        each(&mut sim, &relays, restart);
        if !keeps_mark {
            assert_eq!(census(&mut sim), None);
            shift(&mut sim, 0..ROVERS);
            assert_eq!(census(&mut sim), Some([12, 1_005]));
            shift(&mut sim, 1..ROVERS);
        }
        assert_eq!(census(&mut sim), Some([11, 1_005]));
        assert_eq!(sim[others[0]].node.voters_disk(), Some(Sound));
    }
}

/// The others in its cell offer an older one, and no entry has yet named the newest.
#[test]
fn the_first_run_after_an_outage_and_the_loss_of_every_store_takes_the_one_rover_s_newest_snapshot()
{
    for holder in 0..ROVERS {
        let (mut sim, relays) = fence();
        shift(&mut sim, holder..holder + 1);
        add(&mut sim, holder, 5);
        assert_eq!(census(&mut sim), Some([1, 1_005]));
        each(&mut sim, &relays, Sim::cut_power);
        (0..3).for_each(|_| _ = sim.play_run(&mut ()));
        each(&mut sim, &relays, wipe);
        shift(&mut sim, 0..ROVERS);
        assert_eq!(census(&mut sim), Some([12, 1_005]), "rover {holder}");
    }
}

#[test]
#[should_panic(expected = "has too few turns")]
fn known_issue_it_takes_that_of_the_one_relay_that_has_kept_its_store() {
    for place in 0..fence().1.len() {
        let (mut sim, mut relays) = fence();
        let keeper = relays.remove(place);
        each(&mut sim, &relays, wipe);
        assert!(
            census(&mut sim).is_some(),
            "relay {keeper} has too few turns"
        );
    }
}

#[test]
fn a_rover_reports_a_run_that_images_of_every_relay_have_undone_overnight() {
    for (is_put_back, others) in [
        (false, 0..0),
        (true, 0..0),
        (false, 1..ROVERS),
        (true, 1..ROVERS),
    ] {
        let (mut sim, relays) = fence();
        let image = |&id: &StationId| (id, sim[id].store.clone(), sim[id].mark.clone());
        let images = Vec::from_iter(relays.iter().filter(|_| is_put_back).map(image));
        shift(&mut sim, 0..1);
        add(&mut sim, 0, 5);
        let counted = sim.play_run(&mut ());
        shift(&mut sim, 0..0);
        for (id, store, mark) in images {
            sim.crash(id);
            sim[id].mark = mark;
            restart_with(&mut sim, id, store);
        }
        shift(&mut sim, others);
        (0..3).for_each(|_| _ = sim.play_run(&mut ()));
        shift(&mut sim, 0..1);
        let run = sim.play_run(&mut ());
        let undone = sim.outcome(0, run).unwrap().unwrap().undone;
        assert_eq!(undone, is_put_back.then_some(counted));
    }
}

#[test]
fn a_backup_of_the_store_does_not_pass_for_the_last_vote_of_a_wiped_relay() {
    for has_started in [false, true] {
        let (mut sim, relays) = fence();
        let backups = Vec::from_iter(relays.iter().map(|&id| sim[id].store.clone()));
        shift(&mut sim, 0..1);
        add(&mut sim, 0, 5);
        assert_eq!(census(&mut sim), Some([1, 1_005]));
        shift(&mut sim, 1..ROVERS);
        each(&mut sim, &relays, wipe);
        if has_started {
            sim.step(&mut ());
        }
        for (&id, mut backup) in relays.iter().zip(backups) {
            backup.take_log(&sim[id].store.log());
            restart_with(&mut sim, id, backup);
        }
        assert_eq!([census(&mut sim), census(&mut sim)], [None; 2]);
        shift(&mut sim, 0..ROVERS);
        assert_eq!(census(&mut sim), Some([12, 1_005]));
    }
}

#[test]
fn stores_that_are_lost_beside_their_second_copies_cost_no_run_even_at_night() {
    let (mut sim, relays) = fence();
    shift(&mut sim, 0..0);
    sim.play_run(&mut ());
    play_until(&mut sim, PhaseKind::RollCall);
    each(&mut sim, &relays, Sim::cut_power);
    sim.play_run(&mut ());
    each(&mut sim, &relays[1..], |sim, id| {
        let mut store = MemoryStore::default();
        store.take_log(&sim[id].store.log());
        restart_with(sim, id, store);
    });
    shift(&mut sim, 0..1);
    assert_eq!(census(&mut sim), Some([1, 1_000]));
}

#[test]
fn a_fence_that_loses_every_disk_recovers_from_a_rover_that_heard_its_last_run() {
    for is_noticed in [true, false] {
        let (mut sim, relays) = fence();
        let images = Vec::from_iter(relays.iter().map(|&id| sim[id].store.clone()));
        add(&mut sim, 9, 5);
        assert_eq!(census(&mut sim), Some([12, 1_005]));
        shift(&mut sim, 0..2);
        each(&mut sim, &relays, Sim::cut_power);
        (0..5).for_each(|_| assert_eq!(census(&mut sim), None));
        for (&id, image) in relays.iter().zip(images) {
            restart_with(
                &mut sim,
                id,
                if is_noticed {
                    MemoryStore::default()
                } else {
                    image
                },
            );
        }
        assert_eq!(census(&mut sim), Some([2, 1_005]), "{is_noticed}");
    }
}

#[test]
fn a_backup_that_is_put_back_beside_a_new_log_hands_in_its_run() {
    let (mut sim, relays) = fence();
    shift(&mut sim, 0..1);
    add(&mut sim, 0, 5);
    assert_eq!(census(&mut sim), Some([1, 1_005]));
    let (counted, mut backup) = (sim.time().run(), sim[0].store.clone());
    each(&mut sim, &relays, wipe);
    wipe(&mut sim, 0);
    assert_eq!([census(&mut sim), census(&mut sim)], [None; 2]);
    backup.take_log(&sim[0].store);
    restart_with(&mut sim, 0, backup);
    let has_committed = (0..3).any(|_| census(&mut sim).is_some());
    assert!(has_committed, "runs still wait for run {counted:?}");
}

#[test]
fn a_fence_that_loses_every_disk_at_night_waits_for_the_one_rover_that_has_its_last_run() {
    let (mut sim, relays) = fence();
    shift(&mut sim, 0..1);
    add(&mut sim, 0, 5);
    assert_eq!(census(&mut sim), Some([1, 1_005]));
    let counted = sim.time().run().unwrap();
    shift(&mut sim, 0..0);
    sim.play_run(&mut ());
    each(&mut sim, &relays, wipe);
    sim.play_run(&mut ());
    assert_eq!(stall(&sim, relays[0]), Some(Stall::TooFewDisks));
    shift(&mut sim, 1..ROVERS);
    assert_eq!([census(&mut sim), census(&mut sim)], [None; 2]);
    let wait = sim[1].node.last_report().unwrap().wait.clone().unwrap();
    assert_eq!(
        (wait.newest, wait.wanted),
        (Some(counted - 1), Some(counted))
    );
    shift(&mut sim, 0..1);
    assert_eq!(census(&mut sim), Some([1, 1_005]));
}

#[test]
fn a_relay_enters_and_votes_only_for_what_it_has_saved() {
    for disk in [
        Disk::new(0, Some(WriteFault::Lost)),
        Disk::new(u32::MAX, None),
    ] {
        let (mut sim, relays) = fence();
        let spare = relays.len() - sim.fleet().quorum();
        for failing in [spare, spare + 1] {
            play_until(&mut sim, PhaseKind::Offers);
            each(&mut sim, &relays[..failing], |sim, id| sim[id].disk = disk);
            assert_eq!(census(&mut sim).is_some(), failing == spare);
            each(&mut sim, &relays, |sim, id| sim[id].disk = Disk::default());
        }
        assert_eq!(census(&mut sim), Some([12, 1_000]));
        // Nor does it enter before its disk says that it may have.
        each(&mut sim, &relays[..=spare], |sim, id| sim[id].disk = disk);
        assert_eq!(
            (census(&mut sim), stall(&sim, 0)),
            (None, Some(Stall::TooFewRelays))
        );
        let down = sim[0].node.last_report().unwrap().relays_down.clone();
        assert_eq!(down.unwrap(), relays[..=spare]);
    }
}

#[test]
fn a_rover_saves_twice_in_a_run_and_aborts_at_the_deadline_if_its_disk_is_full() {
    let (mut sim, _) = fence();
    sim[0].disk = Disk::new(0, Some(WriteFault::Lost));
    let before = sim[1].store.0[&Record::Snapshot].clone();
    play_until(&mut sim, PhaseKind::Decision);
    assert!(sim[1].node.proposal_digest().is_some() && sim[1].store.0[&Record::Snapshot] == before);
    let run = sim.play_run(&mut ());
    assert_eq!(committed(&sim, 1, run).unwrap().excluded, [0]);
    assert!(sim[0].node.unsaved_abort(run).unwrap().1.is_some());
}

#[test]
fn a_relay_s_disk_shows_no_tally_sum_coordinator_or_order() {
    const SECRET: u32 = 0x7654_3210;
    let stores = |tally: u32, coordinator, text, on| {
        let (mut sim, relays) = fence();
        add(&mut sim, 3, tally);
        set(&mut sim, coordinator, "priority", 9);
        sim.order(3, order(text, Some(5), 24)).unwrap();
        let mut urgent = order(text, None, 24);
        urgent.is_urgent = true;
        sim.order(4, urgent).unwrap();
        shift(&mut sim, 0..on);
        let run = sim.play_run(&mut ());
        assert!(on == 0 || committed(&sim, 3, run).unwrap().result["orders"][1]["from"] == 3);
        sim.play_run(&mut ());
        [relays[0], 3].map(|id| sim[id].store.clone())
    };
    let shows = |store: &MemoryStore| {
        let secrets = [SECRET, SECRET + 1_000].into_iter().flat_map(|it| {
            let varint = (0..4).map(|at| (it >> (7 * at)) as u8 | 0x80).collect();
            [
                varint,
                it.to_le_bytes().into(),
                it.to_be_bytes().into(),
                it.to_string().into_bytes(),
            ]
        });
        let has = |secret: &Vec<u8>| {
            store
                .0
                .values()
                .any(|it| it.windows(secret.len()).any(|it| it == secret))
        };
        secrets.chain([b"retreat".into()]).filter(has).count()
    };
    let [relay, rover] = stores(SECRET, 2, "retreat", ROVERS);
    assert!(
        shows(&relay) == 0 && shows(&rover) >= 3,
        "the rover is the control"
    );
    // All but the sealed proposal is the same whatever the rovers hold, and that has one length.
    for on in [ROVERS, 0] {
        let outline = |mut store: MemoryStore| {
            // The mark says since when no rover has entered, as the proposal's rows do.
            let mark = store.0.get_mut(&Record::Mark).unwrap();
            let mut record: MarkRecord = Record::Mark.decode(mark).unwrap();
            record.mark.idle_from *= Run::from(on > 0);
            *mark = Record::Mark.encode(&record);
            (store.0.remove(&Record::Replica).unwrap().len(), store)
        };
        let [twin, _] = stores(1, 8, "advance", on);
        assert!(
            twin != relay && outline(twin) == outline(relay.clone()),
            "{on}"
        );
    }
}
