//! A rover's log: who is counted after a restart, and what a gap does to its inputs.

use quiet_mesh_core::{
    Ack, Dropped, Event, Fate, Input, MemoryStore, Receipt, Refusal, Stamp, StationId,
};
use quiet_mesh_sim::{Disk, Sim, WriteFault};

use crate::fleets::*;

const X: StationId = 3;

fn answer(sim: &mut Sim) -> Result<Ack, Refusal> {
    let mut answers = sim[X].events.drain(..).filter_map(|event| match event {
        Event::Answer { answer, .. } => Some(answer),
        _ => None,
    });
    answers.next_back().expect("an answer")
}

fn offer(sim: &mut Sim, input: &Input) -> Result<Ack, Refusal> {
    sim.tell_time(X);
    sim.submit(X, 0, input);
    answer(sim)
}

fn fate_of(sim: &Sim, receipt: &Receipt) -> Fate {
    let inquiry = sim[X].node.inquiry(None);
    let tracked = inquiry.track(receipt.clone(), None, &sim[X].store);
    tracked.unwrap().fate
}

fn dropped(sim: &Sim) -> Vec<Dropped> {
    let listed = sim[X].node.inquiry(None).dropped(0, 100, &sim[X].store);
    let listed = listed.unwrap();
    assert_eq!(sim[X].node.status().dropped, listed.len() as u64);
    listed
}

/// The members and their sum in the next run.
fn census(sim: &mut Sim) -> [u64; 2] {
    let result = play(sim);
    ["count", "sum"].map(|key| result[key].as_u64().unwrap())
}

/// Plays a run that counts the rover, which dies just before it would have committed.
fn die_once_counted(sim: &mut Sim) -> u64 {
    play_until_decided(sim);
    sim.crash(X);
    let run = sim.play_run(&mut ());
    sim.restart(X).unwrap();
    let result = committed(sim, 0, run).unwrap().result;
    assert_eq!(result["count"], 8);
    result["sum"].as_u64().unwrap()
}

#[test]
fn a_rover_that_dies_in_every_run_is_a_member_of_each() {
    let mut sim = fleet(8, "census");
    for run in 0..6 {
        offer(&mut sim, &Input::add(1 << 20)).unwrap();
        assert_eq!(die_once_counted(&mut sim), (run + 1) << 20);
    }
}

#[test]
fn a_claim_counts_after_starts_that_no_run_heard() {
    let mut sim = fleet(8, "census");
    play(&mut sim);
    sim.restart(X).unwrap();
    offer(&mut sim, &Input::add(5)).unwrap();
    assert_eq!(die_once_counted(&mut sim), 5);
    (0..3).for_each(|_| _ = play_without(&mut sim, X..X + 1));
    assert_eq!(census(&mut sim), [8, 5]);
}

#[test]
fn the_values_of_a_claim_from_an_old_log_do_not_count() {
    let mut sim = fleet(8, "census");
    play(&mut sim);
    sim.restart(X).unwrap();
    // Of a claimant, and then of the owner.
    for sum in [5, 10] {
        sim.play_to(1, &mut ());
        let backup = sim[X].store.clone();
        offer(&mut sim, &Input::add(5)).unwrap();
        (0..2).for_each(|_| _ = play(&mut sim));
        restart_with(&mut sim, X, backup);
        assert_eq!([(); 2].map(|()| census(&mut sim)), [[7, 0], [8, sum]]);
    }
}

#[test]
fn a_store_that_is_lost_beside_its_log_loses_no_input() {
    let mut sim = fleet(8, "census");
    play(&mut sim);
    let ack = offer(&mut sim, &Input::add(5).key("a")).unwrap();
    let log = sim[X].store.log();
    restart_with(&mut sim, X, log);
    assert!(offer(&mut sim, &Input::add(5).key("a")).unwrap().repeat);
    assert_eq!([(); 2].map(|()| census(&mut sim)), [[7, 0], [8, 5]]);
    assert_eq!(fate_of(&sim, &ack.receipt), Fate::Counted { run: 2 });
}

#[test]
fn a_resend_to_a_lost_log_is_taken_only_from_beyond_its_watermark() {
    let mut sim = fleet(8, "census");
    let resend = |key, run| Input {
        unanswered: Some(run),
        ..Input::add(5).key(key)
    };
    play(&mut sim);
    offer(&mut sim, &Input::add(5).key("counted")).unwrap();
    play(&mut sim);
    offer(&mut sim, &Input::add(5).key("lost")).unwrap();
    restart_with(&mut sim, X, MemoryStore::default());
    play(&mut sim);
    assert_eq!(
        offer(&mut sim, &resend("counted", 1)),
        Err(Refusal::Unsettled)
    );
    assert!(!offer(&mut sim, &resend("lost", 2)).unwrap().repeat);
    let of_a_spare = Input {
        receipt: Some(Receipt::sent(Stamp { epoch: 1, run: 2 })),
        ..Input::add(5).key("spare")
    };
    assert_eq!(offer(&mut sim, &of_a_spare), Err(Refusal::Unsettled));
    assert_eq!(census(&mut sim), [8, 10]);
}

/// A rover whose log comes back with inputs of 1 and 2, after a log that never had them was counted.
fn overtaken() -> Sim {
    let mut sim = fleet(8, "census");
    play(&mut sim);
    offer(&mut sim, &Input::add(1).key("a")).unwrap();
    offer(&mut sim, &Input::add(2)).unwrap();
    let backup = sim[X].store.clone();
    restart_with(&mut sim, X, MemoryStore::default());
    (0..2).for_each(|_| _ = play(&mut sim));
    restart_with(&mut sim, X, backup);
    offer(&mut sim, &Input::add(4)).unwrap();
    sim
}

#[test]
fn a_dropped_input_stays_listed_until_it_is_sent_again_or_settled() {
    let mut sim = overtaken();
    assert_eq!([(); 2].map(|()| census(&mut sim)), [[7, 0], [8, 4]]);
    sim.restart(X).unwrap();
    let [keyed, bare] = dropped(&sim).try_into().unwrap();
    assert_eq!((keyed.key.as_deref(), keyed.since.run), (Some("a"), 1));
    assert_eq!(fate_of(&sim, &keyed.receipt), Fate::Unknown { run: 4 });
    assert_eq!(
        offer(&mut sim, &Input::add(1).key("a")),
        Err(Refusal::Unsettled)
    );
    let is_taken = [(); 2].map(|()| {
        sim[X].call(|node, _| node.submit_screened(0, keyed.again()));
        answer(&mut sim).is_ok()
    });
    assert_eq!(is_taken, [true, false]);
    assert!(offer(&mut sim, &Input::add(1).key("a")).unwrap().repeat);
    let places = vec![bare.place];
    assert_eq!(dropped(&sim), [bare]);
    sim[X].call(|node, _| node.settle_dropped(7, places));
    assert!(sim[X].events.contains(&Event::DroppedSettled(7)));
    assert_eq!((dropped(&sim), census(&mut sim)), (vec![], [8, 5]));
}

#[test]
fn a_recovery_whose_write_lands_and_fails_drops_each_input_once() {
    let mut sim = overtaken();
    play_until_decided(&mut sim);
    sim[X].disk = Disk::new(0, Some(WriteFault::Landed));
    (0..2).for_each(|_| _ = sim.play_run(&mut ()));
    assert_eq!(dropped(&sim), []);
    sim[X].disk = Disk::default();
    assert_eq!((census(&mut sim), dropped(&sim).len()), ([8, 4], 2));
}

#[test]
fn a_backup_of_the_log_that_was_counted_drops_nothing() {
    let mut sim = fleet(8, "census");
    play(&mut sim);
    let ack = offer(&mut sim, &Input::add(5)).unwrap();
    let backup = sim[X].store.clone();
    (0..3).for_each(|_| _ = play(&mut sim));
    restart_with(&mut sim, X, backup);
    assert_eq!([(); 2].map(|()| census(&mut sim)), [[7, 0], [8, 5]]);
    assert_eq!(dropped(&sim), []);
    assert_eq!(fate_of(&sim, &ack.receipt), Fate::Counted { run: 3 });
}
