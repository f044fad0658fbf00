//! Rovers that are killed between their endorsement of a proposal and holding it.

use std::sync::Arc;

use quiet_mesh_core::{Census, Fleet, Input, Keys, MemoryStore, Record, Run, insecure_secret};
use quiet_mesh_search::clique;
use quiet_mesh_sim::{Host, Setup};

use crate::{at, play_run, play_slot, restarted, start};

/// Takes a station back to the deadline of `run`, if the daemon would.
fn go_back(setup: &Setup, host: &mut Host, run: Run) -> bool {
    let may_go = host.node.heard_run() <= Some(run);
    if may_go {
        let time = at(run, setup.fleet.timing().slots_per_run);
        host.keys = Keys::new(&insecure_secret(0), 0);
        let (secrets, recent) = ((host.keys.clone(), 9), host.node.recent());
        (host
            .node
            .go_back(time, setup.fleet.clone(), secrets, recent))
        .unwrap();
        assert!(host.advance(time));
    }
    may_go
}

/// Plays `run`, and returns the season's sum that any station has committed.
fn sum(setup: &Setup, stations: &mut [Host], run: Run) -> Option<u64> {
    play_run(setup, stations, run);
    let decision = (stations.iter()).find_map(|it| it.outcome(run).unwrap()?.decision)?;
    Some(decision.result["season_sum"].as_u64().unwrap())
}

/// Five rovers commit run 0, and play `run` until one has saved its proposal. That one comes last.
fn killed_as_the_last_saves_a_proposal_of(run: Run) -> (Setup, Vec<Host>) {
    let setup = clique(5);
    let mut stations = Vec::from_iter((0..5).map(|id| start(&setup, id, 1, 10)));
    assert_eq!(sum(&setup, &mut stations, 0), Some(50));
    let holder = (0..setup.fleet.timing().cutoff_slot).find_map(|slot| {
        play_slot(&setup, &mut stations, run, slot);
        (stations.iter())
            .position(|it| it.node.proposal_digest().is_some())
            .map(|holder| (holder, slot))
    });
    let (holder, slot) = holder.unwrap();
    stations.swap(holder, 4);
    stations[4].advance(at(
        run,
        (slot + 1).next_multiple_of(setup.fleet.timing().block_slots),
    ));
    (setup, stations)
}

/// The sums that are committed in the `next` run, which has a new input, and after that of the `saved` proposal.
fn sums_around(setup: &Setup, stations: &mut [Host], next: Run, saved: Run) -> Vec<u64> {
    stations[0].submit(1, &Input::add(7).key("second"));
    let mut sums = Vec::from_iter(sum(setup, stations, next));
    // Only the snapshot can now have that input.
    stations[0].store = MemoryStore::default();
    stations[0] = restarted(setup, &stations[0], 4);
    let deadline = at(saved, setup.fleet.timing().slots_per_run);
    assert!(stations.iter_mut().all(|it| it.advance(deadline)));
    sums.extend((saved + 1..saved + 4).map(|run| sum(setup, stations, run).unwrap()));
    sums
}

/// The sums that a new calendar commits, after a run of the old one in which all were killed as the first
/// saved its proposal. In the control, they have `forgotten` that run.
fn sums_after_a_longer_period(forgotten: bool) -> Vec<u64> {
    // The fleet is late for a longer period, and reaches run 3 in the time of the new run 1.
    let (mut setup, mut stations) = killed_as_the_last_saves_a_proposal_of(3);
    let old = setup.fleet.clone();
    let (mut class, mut link) = (old.class().clone(), old.link().clone());
    class.period_s *= 2;
    (link.number, link.start.period_ns) = (1, 2 * link.start.period_ns);
    let new = Fleet::new(class, 1, old.roles().to_vec(), Arc::new(Census));
    setup.fleet = new.unwrap().in_epoch(link);
    for (place, station) in stations.iter_mut().enumerate() {
        if forgotten {
            station.store.0.remove(&Record::Endorsed);
        }
        *station = restarted(&setup, station, 2);
        assert_eq!(go_back(&setup, station, 1), place < 4);
        // A second start forgets no more than the first.
        *station = restarted(&setup, station, 3);
        station.advance(at(1, setup.fleet.timing().slots_per_run));
    }
    sums_around(&setup, &mut stations, 2, 3)
}

#[test]
fn a_proposal_of_the_old_calendar_undoes_no_run_though_its_endorsers_were_killed() {
    assert_eq!(sums_after_a_longer_period(true), [57, 50, 50, 50]);
    assert_eq!(sums_after_a_longer_period(false), [50; 3]);
}

#[test]
fn a_rover_that_was_killed_on_a_wrong_clock_is_back_in_the_next_run() {
    let setup = clique(3);
    let mut stations = Vec::from_iter((0..3).map(|id| start(&setup, id, 1, 10)));
    assert_eq!(sum(&setup, &mut stations, 0), Some(30));
    assert!(stations[0].advance(at(1_000, 0)));
    stations[0] = restarted(&setup, &stations[0], 2);
    assert!(go_back(&setup, &mut stations[0], 0));
    stations[0] = restarted(&setup, &stations[0], 3);
    assert!(stations[0].advance(at(0, setup.fleet.timing().slots_per_run)));
    assert_eq!(sum(&setup, &mut stations, 1), Some(30));
}

#[test]
fn a_proposal_of_a_wrong_clock_undoes_no_run_though_its_endorsers_were_killed() {
    let (setup, mut stations) = killed_as_the_last_saves_a_proposal_of(9);
    for (place, station) in stations.iter_mut().enumerate() {
        *station = restarted(&setup, station, 2);
        assert_eq!(go_back(&setup, station, 0), place < 4);
        *station = restarted(&setup, station, 3);
        station.advance(at(0, setup.fleet.timing().slots_per_run));
    }
    assert_eq!(sums_around(&setup, &mut stations, 1, 9), [50; 3]);
}

/// They cannot tell this from the play above, in which the fifth holds a proposal.
#[test]
#[should_panic(expected = "they wait")]
fn known_issue_a_quorum_that_was_killed_on_a_wrong_clock_goes_on_without_the_rest() {
    let setup = clique(5);
    let mut stations = Vec::from_iter((0..5).map(|id| start(&setup, id, 1, 10)));
    assert_eq!(sum(&setup, &mut stations, 0), Some(50));
    for station in &mut stations[..4] {
        assert!(station.advance(at(9, 0)));
        *station = restarted(&setup, station, 2);
        assert!(go_back(&setup, station, 0));
    }
    assert_eq!(sum(&setup, &mut stations[..4], 1), Some(50), "they wait");
}
