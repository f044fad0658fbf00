//! A cell opens on what it has been promised, and a rover speaks only while that holds.

use std::sync::Arc;

use quiet_mesh_core::fence::access::{Act, CallRequest, RelayScheduler, RoverScheduler, Turns};
use quiet_mesh_core::fence::timetable::{Block, Layout};
use quiet_mesh_core::fence::{Design, Fence, Index, LinkEstimates, Station, Step};
use quiet_mesh_core::{Census, Class, Draws, Fleet, PhaseKind, PhaseKind::*, Place, Role};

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

/// Plays a run among the relays, in which no frame arrives in a block that `is_lost`.
/// `watch` sees each block's duties and plans.
fn play(
    fence: Fence,
    is_lost: impl Fn(&Block) -> bool,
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
        if is_lost(block) {
            continue;
        }
        for ((from, speaker), plan) in (0..).zip(duties.clone()).zip(plans) {
            for (offset, act) in plan.into_iter().enumerate() {
                let Act::Frame(step) = act else { continue };
                for (to, relay_scheduler) in (0..).zip(&mut duties) {
                    if from != to && layout.apart_m(from, to) <= ladder.range_m(step) {
                        hear(relay_scheduler, block, offset, [from, to], &speaker);
                    }
                }
            }
        }
    }
}

fn hear(
    relay_scheduler: &mut RelayScheduler,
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
        Verdicts => relay_scheduler.hear_raise(from, speaker.raise()),
        Raises => relay_scheduler.hear_added(from, speaker.added().iter().copied()),
        Acknowledgements => relay_scheduler.hear_acknowledgement(offset, from),
        CallRequests => {
            let callers = (1..).zip(speaker.opening().unwrap().callers());
            for (nth, caller) in callers.filter(|it| it.1.station == to) {
                relay_scheduler.hear_call_request(CallRequest {
                    listener: from,
                    salt: 0,
                    nth,
                    call: caller.call,
                });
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
        |it| it.stage == missed,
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

#[test]
fn a_cover_is_as_loud_as_its_answer_and_its_raise_have_promised() {
    let (mut promised, mut raised) = ([None; 20], 0);
    play(
        bare_row(),
        |_| false,
        |block, duties, plans| {
            for (from, ((relay_scheduler, plan), cover)) in
                (0..).zip(duties.iter().zip(plans).zip(&mut promised))
            {
                if block.stage == RollCall {
                    let mut first = duties[0].roll_call().clone();
                    let answer = |at| {
                        relay_scheduler
                            .roll_call()
                            .sending(at)
                            .filter(|&it| first.hear(at, from, it))
                    };
                    *cover = (0..block.slots).find_map(answer).and_then(|it| it.cover);
                } else if let (Contest | Blobs, Some(Act::Noise(step)), Some(cover)) =
                    (block.stage, plan.first(), cover)
                {
                    assert_eq!(step.0, cover.0 + relay_scheduler.added()[0]);
                    raised += usize::from(relay_scheduler.added()[0] > 0);
                }
            }
        },
    );
    assert!(raised > 0);
}

#[test]
fn an_invitation_lasts_for_two_contests() {
    let fleet = fleet(bare_row());
    let timetable = fleet.timetable().unwrap();
    let mut blocks = timetable.blocks().iter();
    let (mut rover_scheduler, mut spoken) = (RoverScheduler::new(0, 0, 13), Vec::new());
    rover_scheduler.invite(blocks.find(|it| it.stage == Invitations).unwrap(), 0, 0, 0);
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
