//! A cell opens on what it has been promised, and a rover speaks only while that holds.

use std::collections::BTreeSet;
use std::sync::Arc;

use quiet_mesh_core::fence::access::{Act, RelayScheduler, RoverScheduler, Turns};
use quiet_mesh_core::fence::timetable::{Block, Layout};
use quiet_mesh_core::fence::{Design, Fence, Index, LinkEstimates, Station, Step};
use quiet_mesh_core::{Census, Class, Draws, Fleet, PhaseKind, PhaseKind::*, Place, Role};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// A row with no guards, whose first cell opens only if its covers are raised.
pub fn bare_row() -> Fence {
    let listener = |id| {
        let (x_m, y_m) = (150.0 * f64::from(id), 0.0);
        Station::new(id, Place { x_m, y_m }, Some(id as u8 % 13))
    };
    Fence::new(Design::default(), (0..20).map(listener).collect())
}

fn fleet(fence: Fence) -> Arc<Fleet> {
    let roles = [vec![Role::Relay; fence.stations.len()], vec![Role::Rover]].concat();
    let class = Class::new(roles.len(), 1, 1, 1);
    let layout = Layout::new(fence, class.radio.turnaround_slots);
    Fleet::fenced(class, 0, roles, Arc::new(Census), layout.into()).unwrap()
}

/// Plays a run among the relays, in which a frame arrives unless it `is_lost` from one to the other.
/// `watch` sees each block's duties and plans.
fn play(
    fence: Fence,
    is_lost: impl Fn(&Block, [Index; 2]) -> bool,
    mut watch: impl FnMut(&Block, &[RelayScheduler], &[Vec<Act<Step>>]),
) {
    let relays = fence.stations.len() as Index;
    let (fleet, draws) = (fleet(fence), Draws::new(&[0; 32]));
    let (layout, timetable) = (fleet.fence().unwrap(), fleet.timetable().unwrap());
    let ladder = layout.fence().design.ladder();
    let relay_scheduler = |it| {
        RelayScheduler::new(
            layout.clone(),
            (it, 0),
            LinkEstimates::new(layout.fence(), it),
        )
    };
    let mut duties = Vec::from_iter((0..relays).map(relay_scheduler));
    for block in timetable.blocks() {
        duties.iter_mut().for_each(|it| it.begin(block));
        let plans = Vec::from_iter(duties.iter().map(|it| it.plan(timetable, block, &draws)));
        watch(block, &duties, &plans);
        for ((from, speaker), plan) in (0..).zip(duties.clone()).zip(plans) {
            for (offset, act) in plan.into_iter().enumerate() {
                let Act::Frame(step) = act else { continue };
                for (to, relay_scheduler) in (0..).zip(&mut duties) {
                    let reaches = layout.apart_m(from, to) <= ladder.range_m(step);
                    if from != to && reaches && !is_lost(block, [from, to]) {
                        hear(
                            relay_scheduler,
                            layout.fence(),
                            block,
                            offset,
                            [from, to],
                            &speaker,
                        );
                    }
                }
            }
        }
    }
}

fn hear(
    relay_scheduler: &mut RelayScheduler,
    fence: &Fence,
    block: &Block,
    offset: usize,
    [from, to]: [Index; 2],
    speaker: &RelayScheduler,
) {
    match block.stage {
        RollCall => {
            let reply = speaker.roll_call().sending(offset).unwrap();
            relay_scheduler.roll_call_mut().hear(offset, from, reply);
        }
        Verdicts => {
            relay_scheduler.hear_raise(from, speaker.raise());
            if let Some(passes) = speaker.roll_call().verdict() {
                let unused = &mut LinkEstimates::new(fence, to);
                (relay_scheduler.roll_call_mut()).hear_verdict(from, true, &passes, unused);
            }
        }
        Raises => relay_scheduler.hear_promise(from, speaker.promise().to_vec()),
        Acknowledgements => relay_scheduler.hear_acknowledgement(offset, from),
        CallRequests => {
            for (_, request) in speaker.call_requests().unwrap().filter(|it| it.0 == to) {
                relay_scheduler.hear_call_request(request);
            }
        }
        _ => {}
    }
}

/// Whether the first listener invites rovers if every block of a stage is `missed`.
fn invites(missed: PhaseKind) -> bool {
    let mut invites = false;
    play(
        bare_row(),
        |it, _| it.stage == missed,
        |block, _, plans| {
            let speaks = plans[0].iter().any(|it| matches!(it, Act::Frame(_)));
            invites |= block.stage == Invitations && speaks;
        },
    );
    invites
}

#[test]
fn a_listener_invites_nobody_on_a_promise_that_it_has_not_heard() {
    assert_eq!(
        [Silence, Raises, Acknowledgements].map(invites),
        [true, false, false]
    );
}

/// The listeners that open in each half. Ground that their rovers reach must lie under more than `k` of
/// the covers that were promised and are truly sent, and no other listener may be open near it.
fn opened(is_lost: impl Fn(&Block, [Index; 2]) -> bool) -> Vec<Vec<Index>> {
    let (fence, mut open) = (bare_row(), vec![Vec::new(); 26]);
    let (design, ladder) = (fence.design, fence.design.ladder());
    let mut raises = None;
    play(bare_row(), &is_lost, |block, duties, plans| {
        raises = raises.or(Some(*block).filter(|it| it.stage == Raises));
        for (half, open) in (0..)
            .zip(&mut open)
            .filter(|_| (block.stage, block.nth) == (Contest, 0))
        {
            let listens = |&it: &Index| duties[usize::from(it)].calls_for(half) == Some(it);
            *open = Vec::from_iter((0..20).filter(listens));
            assert!(open.windows(2).all(|it| it[1] - it[0] > 4), "{open:?}");
            for listener in open.iter().map(|&it| usize::from(it)) {
                let far_m = duties[listener].opening().unwrap().invitation_m + design.range_m;
                for (north, east) in (0..360).map(|it| f64::from(it).to_radians().sin_cos()) {
                    let (x_m, y_m) = (150.0 * listener as f64 + far_m * east, far_m * north);
                    let covers = (fence.stations.iter().zip(plans)).filter(|(station, plan)| {
                        if is_lost(&raises.unwrap(), [station.id, listener as Index]) {
                            return false;
                        }
                        let apart_m = station.place().distance(Place { x_m, y_m });
                        matches!(plan[half], Act::Noise(step) if apart_m < ladder.range_m(step))
                    });
                    assert!(covers.count() > design.k.into(), "{listener} in {half}");
                }
            }
        }
    });
    open
}

#[test]
fn each_neighbour_of_a_listener_that_is_down_borrows_half_of_its_slots() {
    let sound = opened(|_, _| false);
    assert_eq!(
        [&sound[0], &sound[9], &sound[22]],
        [&vec![0, 13], &vec![9], &vec![9]]
    );
    let open = opened(|_, ends| ends.contains(&9));
    assert_eq!([&open[9], &open[22]], [&[8], &[10]]);
    assert_eq!([&open[8], &open[21]], [&[8], &[8]]);
}

/// Only station 11 hears listener 9, and nobody hears it say so. It would call for that one.
#[test]
fn no_neighbour_borrows_while_a_caller_takes_the_listener_to_be_up() {
    let open =
        opened(|block, [from, to]| from == 9 && to != 11 || from == 11 && block.stage == Verdicts);
    assert!(!open[9].contains(&8) && !open[22].contains(&10), "{open:?}");
}

#[test]
fn stations_that_disagree_on_who_is_down_open_no_cell_without_its_covers() {
    let mut outcomes = BTreeSet::new();
    for (seed, is_wholly) in (0..120).flat_map(|it| [(it, true), (it, false)]) {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (doubted, lost) = (random.random_range(3..17), random.random_range(0.0..1.0));
        // Only one listener hears it answer, so the others' word of it depends on that one's verdict.
        let witness = doubted + random.random_range(1..3);
        let misses = Vec::from_iter((0..20).map(|_| random.random_bool(lost)));
        let mut is_mute = Vec::from_iter(
            (0..20u16).map(|it| it.abs_diff(doubted) > 3 && random.random_bool(0.3)),
        );
        is_mute[usize::from(doubted)] = random.random_bool(0.5);
        let is_missed = |from, to| is_wholly || from != doubted || misses[usize::from(to)];
        let open = opened(|block, [from, to]| match block.stage {
            RollCall => from == doubted && to != witness,
            Verdicts => [doubted, witness].contains(&from) && misses[usize::from(to)],
            Raises => is_mute[usize::from(from)] && is_missed(from, to),
            _ => false,
        });
        let halves = [doubted % 13, doubted % 13 + 13].map(|it| &open[usize::from(it)]);
        let near = halves
            .into_iter()
            .flatten()
            .find(|it| it.abs_diff(doubted) < 2);
        outcomes.insert(near.map(|&it| it == doubted));
    }
    assert_eq!(outcomes.len(), 3, "it opens, a neighbour does, or none");
}

#[test]
fn an_invitation_lasts_for_two_contests() {
    let fleet = fleet(bare_row());
    let timetable = fleet.timetable().unwrap();
    let mut blocks = timetable.blocks().iter();
    let (mut rover_scheduler, mut spoken) = (RoverScheduler::new(0, 0, 13), Vec::new());
    rover_scheduler.invite(
        blocks.find(|it| it.stage == Invitations).unwrap(),
        (0, [None; 2]),
        0,
        0,
    );
    for block in blocks.filter(|it| matches!(it.stage, Contest | Blobs)) {
        let plan = |key| {
            rover_scheduler.plan(timetable, block, &Draws::new(&[key; 32]), |_, _| {
                Some(Turns::Granted)
            })
        };
        if (0..20).flat_map(plan).any(|it| it != Act::Sleep) {
            spoken.push((block.stage, block.nth));
        }
    }
    assert_eq!(spoken, [(Contest, 0), (Contest, 1)]);
}
