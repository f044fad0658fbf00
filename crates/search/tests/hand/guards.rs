//! The fence's guards that only mixed, replayed or missing frames test, which whole fleets seldom meet.

use std::collections::BTreeSet;
use std::iter::repeat;

use quiet_mesh_core::fence::LinkEstimates;
use quiet_mesh_core::fence::transport::{Drafter, Gather, Relay, Rover, Text, VoterEntry};
use quiet_mesh_core::{Block, Draws, PhaseKind, Slot, StationId};
use quiet_mesh_search::fenced;
use quiet_mesh_sim::{Disk, Host, Setup, Sim, on_frames};
use rand::prelude::*;

use crate::{at, restarted};

const ROVERS: StationId = 5;
const ROOT: StationId = ROVERS;

/// The frames that each station heard in a run, after their slots.
type Recording = Vec<(StationId, Slot, Vec<u8>)>;

fn setup() -> Setup {
    fenced(ROVERS.into(), 0, 400.0, 1)
}

/// Those before the run closes.
fn blocks(setup: &Setup) -> impl Iterator<Item = Block> {
    let timing = setup.fleet.timing();
    (0..timing.blocks_per_run() - 1).map(|it| timing.block(it))
}

/// Plays those blocks, in which the frames of a speaker are lost where it `is_mute`.
fn play(sim: &mut Sim, is_mute: impl Fn(StationId, PhaseKind) -> bool) -> Recording {
    let mut recording = Recording::new();
    while let Some(block) = sim.fleet().timing().block_at(sim.next_block().1)
        && block.first_slot < sim.fleet().timing().cutoff_slot
    {
        sim.step(&mut on_frames(|it, frame| {
            frame[0] ^= u8::from(is_mute(it.speaker, block.kind));
            recording.extend(it.listeners.iter().map(|&id| (id, it.slot, frame.to_vec())));
        }));
    }
    recording
}

fn frames(recording: &Recording, id: StationId, block: &Block) -> Vec<(Slot, Vec<u8>)> {
    let own = recording
        .iter()
        .filter(|it| it.0 == id && (block.first_slot..block.end_slot()).contains(&it.1));
    own.map(|it| (it.1, it.2.clone())).collect()
}

fn replay(host: &mut Host, block: &Block, frames: &[(Slot, Vec<u8>)]) {
    host.advance(at(0, block.first_slot));
    frames.iter().for_each(|it| host.node.hear(it.0, &it.1));
}

/// The tapes of one run with two proposals, and their digests. In the second, the last rover is not heard.
fn two_proposals(setup: &Setup) -> [(Recording, Option<u64>); 2] {
    let plays = [false, true].map(|is_short| {
        let mut sim = Sim::new(setup);
        let recording = play(&mut sim, |id, _| is_short && id == ROVERS - 1);
        (recording, sim[0].node.proposal_digest())
    });
    assert!(plays[0].1.zip(plays[1].1).is_some_and(|(a, b)| a != b));
    plays
}

#[test]
fn of_two_proposals_in_any_order_a_station_keeps_the_first_that_is_whole_and_only_its_quorum() {
    let (setup, mut held) = (setup(), BTreeSet::new());
    let (played, fresh) = (two_proposals(&setup), Sim::new(&setup));
    let last_relay = setup.fleet.class().stations as StationId - 1;
    for (id, seed) in repeat(0).zip(0..60).chain(repeat(last_relay).zip(0..4)) {
        let (mut host, rng) = (fresh[id].clone(), &mut SmallRng::seed_from_u64(seed));
        let (first, is_mixed, counted) = (seed as usize % 2, seed >= 4, seed as usize / 2 % 2);
        for block in blocks(&setup) {
            let mut heard = match block.kind {
                PhaseKind::Launch | PhaseKind::Spread => [first, 1 - first]
                    .map(|it| frames(&played[it].0, id, &block))
                    .concat(),
                _ => frames(&played[counted].0, id, &block),
            };
            if is_mixed {
                heard.shuffle(rng);
            }
            replay(&mut host, &block, &heard);
        }
        // A relay cannot open a proposal, so only the quorum that it takes shows which it holds.
        let proposal = if id == last_relay {
            played[first].1
        } else {
            host.node.proposal_digest()
        };
        assert!(
            is_mixed || proposal == played[first].1,
            "guard: a second proposal"
        );
        let is_decided = host.node.status().decided;
        assert_eq!(
            is_decided,
            proposal == played[counted].1,
            "guard: another proposal's quorum"
        );
        held.insert(proposal);
    }
    assert_eq!(held, BTreeSet::from(played.map(|it| it.1)));
}

#[test]
fn no_proposal_is_sent_until_most_acceptors_have_locked_it() {
    for are_locks_lost in [false, true] {
        let mut sim = Sim::new(&setup());
        play(&mut sim, |_, kind| {
            are_locks_lost && kind == PhaseKind::Locks
        });
        let is_sent = (0..ROVERS).any(|id| sim[id].node.proposal_digest().is_some());
        assert_ne!(is_sent, are_locks_lost, "guard: too few locks");
    }
}

#[test]
fn no_proposal_is_decided_until_a_quorum_has_voted() {
    let setup = setup();
    let quorum = setup.fleet.quorum() as StationId;
    for voters in [quorum - 2, quorum - 1] {
        let mut sim = Sim::new(&setup);
        play(&mut sim, |id, kind| {
            id >= ROOT + voters && kind == PhaseKind::Count
        });
        // One that is mute still hears the others, and counts itself.
        let is_decided = sim[0].node.status().decided;
        assert_eq!(is_decided, voters + 1 == quorum, "guard: too few votes");
    }
}

/// A clock that steps back lets a restarted station hear again what its earlier start answered. Its
/// salt is the same here, as its sign may be by chance.
#[test]
fn a_station_that_started_during_a_run_neither_enters_nor_locks() {
    let setup = setup();
    let (fresh, recording) = (Sim::new(&setup), play(&mut Sim::new(&setup), |_, _| false));
    let stations = setup.fleet.class().stations as StationId;
    for (ids, phase, harm) in [
        (0..ROVERS, PhaseKind::Contest, "a second entry"),
        (ROOT..stations, PhaseKind::Locks, "a second lock"),
    ] {
        let takes_part = [false, true].map(|has_restarted| {
            ids.clone().any(|id| {
                let mut host = match has_restarted {
                    true => restarted(&setup, &fresh[id], 0),
                    false => fresh[id].clone(),
                };
                blocks(&setup).any(|block| {
                    replay(&mut host, &block, &frames(&recording, id, &block));
                    let plan = host.node.plan(block.index).unwrap_or_default();
                    block.kind == phase && !plan.speak.is_empty()
                })
            })
        });
        assert_eq!(takes_part, [true, false], "guard: {harm}");
    }
}

#[test]
fn a_relay_that_has_not_saved_the_proposal_casts_no_vote() {
    for save in [true, false] {
        let (setup, mut sim) = (setup(), Sim::new(&setup()));
        let gather = blocks(&setup).find(|it| it.kind == PhaseKind::Gather);
        sim.play_to(gather.unwrap().first_slot, &mut ());
        for id in (ROOT..setup.fleet.class().stations as StationId).filter(|_| !save) {
            sim[id].disk = Disk::new(u32::MAX, None);
        }
        play(&mut sim, |_, _| false);
        assert!((0..ROVERS).all(|id| sim[id].node.proposal_digest().is_some()));
        let is_decided = sim[ROOT].node.status().decided;
        assert_eq!(is_decided, save, "guard: a vote with nothing saved");
    }
}

#[test]
fn a_relay_that_misses_the_roll_call_is_down_until_it_enters_and_blames_no_other() {
    for wakes in [false, true] {
        let (setup, mut sim) = (setup(), Sim::new(&setup()));
        let sleeper = setup.fleet.class().stations as StationId - 1;
        sim.pause(sleeper);
        let before = blocks(&setup).take_while(|it| it.kind != PhaseKind::Verdicts);
        before.for_each(|_| sim.step(&mut ()));
        if wakes {
            sim.resume(sleeper);
        }
        sim.play_run(&mut ());
        let decision = sim.outcome(0, 0).unwrap().unwrap().decision.unwrap();
        assert_eq!(
            decision.result["relays_down"].to_string(),
            format!("{:?}", Vec::from_iter((!wakes).then_some(sleeper))),
            "guard: the wrong relays are down"
        );
    }
}

/// Each copy hears the other admitted and is never heard itself, so it contends all it may.
#[test]
fn two_copies_that_have_met_never_contend_together() {
    let (setup, mut contests) = (setup(), Vec::new());
    for salts in [[1, 2], [2, 1]] {
        let mut sim = Sim::new(&setup);
        let [other, mut copy] = salts.map(|it| restarted(&setup, &sim[0], it));
        sim[0] = other;
        let mut speaks = BTreeSet::new();
        for run in 0..3 {
            let recording = play(&mut sim, |_, _| false);
            sim.play_run(&mut ());
            for block in blocks(&setup) {
                copy.advance(at(run, block.first_slot));
                let plan = copy.node.plan(block.index).unwrap_or_default();
                if run == 2 && block.kind == PhaseKind::Contest && !plan.speak.is_empty() {
                    speaks.insert(block.index);
                }
                (frames(&recording, 0, &block).iter()).for_each(|it| copy.node.hear(it.0, &it.1));
            }
        }
        contests.push(speaks);
    }
    assert!(contests.iter().all(|it| it.len() > 2), "{contests:?}");
    assert!(
        contests[0].is_disjoint(&contests[1]),
        "guard: copies lead together"
    );
}

struct Agreeable;

impl Drafter for Agreeable {
    fn draft(&self, _: &[VoterEntry], _: &Gather) -> Text {
        Text::Proposal(vec![7; 300])
    }

    fn is_quorum(&self, _: &[u8], _: &[u16]) -> bool {
        true
    }
}

/// Whoever holds a key can lie, so nothing is asked of the results. A panic would silence the radio.
#[test]
fn garbage_that_opens_never_stops_a_relay_or_a_rover() {
    let fleet = setup().fleet;
    let (layout, timetable) = (fleet.fence().unwrap(), fleet.timetable().unwrap());
    let (draws, mut taken) = (Draws::new(&[0; 32]), BTreeSet::new());
    for seed in 0..60 {
        let (rng, index) = (&mut SmallRng::seed_from_u64(seed), seed as u16 % 11);
        let link_estimates = LinkEstimates::new(layout.fence(), index);
        let mut relay = Relay::new(
            layout.clone(),
            timetable.clone(),
            (index, 0),
            0,
            link_estimates,
            false,
        );
        let mut rover = Rover::new(layout.clone(), timetable.clone(), (0, 0), false);
        rover.enter(vec![1]);
        for block in timetable.blocks() {
            relay.begin(block, &Agreeable);
            rover.begin(block);
            assert_eq!(relay.plan(&draws).len(), rover.plan(&draws).len());
            for offset in 0..block.slots {
                // Sparse bits make counts and numbers that are in range.
                let density = [0.02, 0.1, 0.5, 0.95][rng.random_range(0..4)];
                let byte =
                    |_| (0..8).fold(0, |all, _| all << 1 | u8::from(rng.random_bool(density)));
                let mut body = Vec::from_iter((0..block.body_len).map(byte));
                body[0] = rng.random_range(0..ROVERS) as u8;
                taken.extend(relay.hear(offset, &body).ok().and(Some(block.stage)));
                _ = rover.hear(&body);
                relay.frame(offset, &mut body);
                relay.note_sent(offset);
                rover.frame(offset, &mut body);
            }
        }
    }
    let stages = [PhaseKind::Blobs, PhaseKind::Gather, PhaseKind::Spread];
    assert!(stages.iter().all(|it| taken.contains(it)), "{taken:?}");
}

#[test]
fn drawing_ahead_changes_no_plan() {
    use quiet_mesh_core::fence::access::{Act, RoverScheduler, Turns};
    let (fleet, draws) = (setup().fleet, &Draws::new(&[0; 32]));
    let (timetable, colours) = (
        fleet.timetable().unwrap(),
        fleet.fence().unwrap().shape().colours,
    );
    let mut frames = 0;
    for block in timetable
        .blocks()
        .iter()
        .filter(|it| it.stage.opens_cells())
    {
        let turns = match block.stage {
            PhaseKind::Contest if !timetable.is_hail(block) => Turns::Contending,
            _ => Turns::Granted,
        };
        // With the second, the listener has restarted since the draws.
        for salt in [1, 2] {
            let [plain, early] = [false, true].map(|draws_ahead| {
                let mut rover_scheduler = RoverScheduler::new(3, 9, colours);
                rover_scheduler.invite(block, (0, [None; 2]), 0, 1);
                draws_ahead.then(|| rover_scheduler.draw_ahead(timetable, block, draws));
                rover_scheduler.invite(block, (0, [None; 2]), 0, salt);
                rover_scheduler.plan(timetable, block, draws, |_, _| Some(turns))
            });
            assert_eq!(plain, early);
            frames += usize::from(plain.contains(&Act::Frame(())));
        }
    }
    assert!(frames > 2);
}
