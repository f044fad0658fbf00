//! Histories that broke simpler rules for recovery.

use quiet_mesh_core::{Change, Fate, Outcome, Run, Slot, StationId};
use quiet_mesh_search::Action::*;
use quiet_mesh_search::{World, clique};
use quiet_mesh_sim::Disk;

/// Six rovers have a quorum of four and one spare disk. Only X has a tally.
const ROVERS: [StationId; 6] = [0, 1, 2, 3, 4, 5];
const X: StationId = 2;
const Y: StationId = 4;

/// The offer after X's first.
const SECOND_OFFER: usize = 1;

/// Plays `history` on a fleet that has counted X at 10 and backed up its disk, then judges it.
fn from_ten(history: impl Fn(&mut World)) {
    let mut world = World::new(&clique(ROVERS.len()));
    add(&mut world, 10);
    assert_eq!(counted_in_next_run(&mut world), Some(10));
    world.act(Backup(X));
    history(&mut world);
    world.assert_sound();
}

fn add(world: &mut World, amount: u32) {
    world.act(Offer(X, Change::Add(amount)));
}

fn outcome(world: &World, station: StationId, run: Run) -> Outcome {
    world.sim().outcome(station, run).unwrap().unwrap()
}

/// X's tally in the next run, which X must commit, or None if that excludes it.
fn counted_in_next_run(world: &mut World) -> Option<u64> {
    let run = world.play_run();
    let decision = outcome(world, X, run).decision.unwrap();
    let sum = decision.result["sum"].as_u64().unwrap();
    (!decision.excluded.contains(&X)).then_some(sum)
}

/// The next run excludes X, and the one after it counts this `tally`.
#[track_caller]
fn recovers_at(world: &mut World, tally: u64) {
    assert_eq!(counted_in_next_run(world), None);
    assert_eq!(counted_in_next_run(world), Some(tally));
}

fn fate(world: &mut World, offer: usize) -> Fate {
    world.act(AskFates);
    world.fates().remove(offer).unwrap()
}

#[test]
fn committing_the_run_under_way_does_not_end_a_recovery() {
    from_ten(|world| {
        world.play_to(world.sim().fleet().timing().entry_slot);
        add(world, 5);
        world.act_all([Rollback(X, 0), Start(X)]);
        assert_eq!(counted_in_next_run(world), Some(10));
        assert!(world.sim().node(X).unwrap().status().recovering);
        recovers_at(world, 10);
        assert!(matches!(fate(world, SECOND_OFFER), Fate::Lost { .. }));
    });
}

#[test]
fn an_input_taken_on_an_old_disk_is_laid_on_the_meshs_tally() {
    from_ten(|world| {
        add(world, 5);
        assert_eq!(counted_in_next_run(world), Some(15));
        world.act_all([Rollback(X, 0), Start(X)]);
        add(world, 3);
        recovers_at(world, 18);
    });
}

/// Plays a run in which only Y hears anything from so many `blocks` after the vote slot. All endorse
/// in the first block, and vote in the next.
fn let_only_y_hear(world: &mut World, blocks: Slot) -> Run {
    let timing = world.sim().fleet().timing().clone();
    world.play_to(timing.vote_slot + blocks * timing.block_slots);
    world.act(Deafen(ROVERS.into_iter().filter(|&id| id != Y).collect()));
    let run = world.play_run();
    world.act(Deafen(Vec::new()));
    run
}

#[test]
fn a_tally_that_one_station_committed_outlives_that_stations_absence() {
    from_ten(|world| {
        add(world, 5);
        let run = let_only_y_hear(world, 2);
        let committed = |&id: &StationId| outcome(world, id, run).decision.is_some();
        assert!(ROVERS.into_iter().filter(committed).eq([Y]));
        world.act(Crash(Y));
        world.act_all([Rollback(X, 0), Start(X)]);
        recovers_at(world, 15);
    });
}

/// Y alone saves X at 15, and stays away while X recovers at 10.
fn recover_without_a_minority(world: &mut World) {
    add(world, 5);
    let_only_y_hear(world, 0);
    world.act(Cut(vec![vec![Y]]));
    world.act_all([Wipe(X), Start(X)]);
    assert_eq!(counted_in_next_run(world), None);
    add(world, 3);
}

fn restart_and_meet_the_minority(world: &mut World) {
    world.act(Cut(Vec::new()));
    world.act_all([Crash(X), Start(X)]);
    assert_eq!(counted_in_next_run(world), Some(13));
}

#[test]
fn a_minoritys_uncounted_tally_does_not_displace_a_later_one() {
    from_ten(|world| {
        recover_without_a_minority(world);
        assert_eq!(counted_in_next_run(world), Some(13));
        assert!(matches!(fate(world, SECOND_OFFER), Fate::Lost { .. }));
        restart_and_meet_the_minority(world);
    });
}

#[test]
fn a_snapshot_that_a_committed_run_has_passed_over_never_comes_back() {
    from_ten(|world| {
        recover_without_a_minority(world);
        assert!(matches!(fate(world, SECOND_OFFER), Fate::Waiting { .. }));
        restart_and_meet_the_minority(world);
        assert!(matches!(fate(world, SECOND_OFFER), Fate::Lost { .. }));
    });
}

#[test]
fn a_snapshot_that_one_station_saved_and_none_committed_may_be_followed() {
    from_ten(|world| {
        add(world, 5);
        let saved = let_only_y_hear(world, 0);
        let decisions = ROVERS.map(|id| outcome(world, id, saved).decision);
        assert!(decisions.iter().all(Option::is_none));
        world.act_all([Rollback(X, 0), Start(X)]);
        recovers_at(world, 15);
        assert!(matches!(fate(world, SECOND_OFFER), Fate::Counted { .. }));
        let x = &world.sim()[X];
        let learned = x.node.learned(saved, &x.store);
        assert_eq!(learned.unwrap().unwrap().result["sum"], 15);
    });
}

#[test]
fn a_fleet_that_restarts_all_at_once_counts_everyone_in_its_next_run() {
    from_ten(|world| {
        add(world, 5);
        world.act_all(ROVERS.map(Crash).into_iter().chain(ROVERS.map(Start)));
        assert!(world.play_calm_run());
        assert_eq!(outcome(world, X, 1).decision.unwrap().result["sum"], 15);
    });
}

#[test]
fn a_wiped_station_has_no_record_of_earlier_runs() {
    from_ten(|world| {
        world.act_all([Wipe(X), Start(X)]);
        assert_eq!(counted_in_next_run(world), None);
        assert_eq!(world.sim().outcome(X, 0).unwrap(), None);
        assert_eq!(counted_in_next_run(world), Some(10));
    });
}

#[test]
fn a_key_that_was_never_sent_is_not_called_counted() {
    from_ten(|world| {
        let (node, store) = (world.sim().node(X).unwrap(), &world.sim()[X].store);
        let fate = |key| node.fate(0, Some(key), store).unwrap();
        assert_eq!(fate("stand-in-0"), Fate::Counted { run: 0 });
        assert_eq!(fate("a typo"), Fate::Unknown { run: 0 });
    });
}

#[test]
fn a_crash_between_the_entry_and_the_vote_is_not_taken_for_a_lost_disk() {
    from_ten(|world| {
        add(world, 5);
        world.step();
        world.act(Crash(X));
        let entered = world.play_run();
        world.act(Start(X));
        assert_eq!(counted_in_next_run(world), Some(15));
        assert!(
            !outcome(world, X, entered + 1)
                .recovery
                .unwrap()
                .disk_was_old
        );
    });
}

#[test]
fn a_later_reading_does_not_hide_that_an_old_disks_reading_was_lost() {
    from_ten(|world| {
        world.act(Offer(X, Change::Set(39)));
        world.act(Backup(X));
        world.act_all([Wipe(X), Start(X)]);
        world.play_run();
        world.play_run();
        assert!(matches!(fate(world, SECOND_OFFER), Fate::Lost { .. }));
        world.act_all([Rollback(X, 0), Start(X)]);
        world.act(Offer(X, Change::Set(56)));
        recovers_at(world, 10);
    });
}

#[test]
fn a_second_wipe_does_not_turn_a_lost_input_into_a_counted_one() {
    from_ten(|world| {
        add(world, 5);
        world.act_all([Wipe(X), Start(X)]);
        assert_eq!(counted_in_next_run(world), None);
        world.play_to(world.sim().fleet().timing().entry_slot);
        world.act_all([Wipe(X), Start(X)]);
        assert_eq!(counted_in_next_run(world), Some(10));
        assert!(matches!(fate(world, SECOND_OFFER), Fate::Waiting { .. }));
    });
}

#[test]
fn a_station_enters_nothing_until_its_recovery_is_on_the_disk() {
    from_ten(|world| {
        add(world, 5);
        world.act_all([Rollback(X, 0), Start(X)]);
        let timing = world.sim().fleet().timing().clone();
        world.play_to(timing.cutoff_slot);
        let two_runs = 2 * timing.blocks_per_run() as u32;
        world.act(Disk(X, Disk::new(two_runs, None)));
        world.play_run();
        let run = world.play_run();
        assert_eq!(outcome(world, Y, run).decision.unwrap().excluded, [X]);
    });
}

#[test]
fn an_input_taken_around_a_restart_keeps_its_fate_after_thousands_more() {
    from_ten(|world| {
        add(world, 5);
        world.act_all([Crash(X), Start(X)]);
        assert_eq!(counted_in_next_run(world), Some(15));
        for _ in 0..4096 {
            add(world, 1);
        }
        assert_eq!(fate(world, SECOND_OFFER), Fate::Counted { run: 1 });
    });
}
