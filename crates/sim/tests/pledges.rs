//! Only a loss of power changes what a fixed station has promised to play, and nothing that a rover
//! or a disk does changes its plans at all.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use quiet_mesh_core::fence::LinkEstimates;
use quiet_mesh_core::fence::access::Act;
use quiet_mesh_core::{Census, Input, PhaseKind, Plan, Record, Run, StationId};
use quiet_mesh_scenario::generate;
use quiet_mesh_sim::player::setup;
use quiet_mesh_sim::{Block, Disk, Probe, Setup, Sim, WriteFault};

const ROVERS: StationId = 20;

static SETUP: LazyLock<Setup> = LazyLock::new(|| {
    setup(
        &generate::fenced_canyon(ROVERS.into(), 1_000.0, 1),
        Arc::new(Census),
        1,
    )
    .unwrap()
});

/// The relays' plans, by run and block.
#[derive(Default, PartialEq)]
struct Plans(BTreeMap<(Run, u64), Vec<Plan>>);

impl Probe for Plans {
    fn plans(&mut self, block: Block<'_>) {
        (self.0).insert(
            (block.run, block.layout.index),
            block.plans[ROVERS.into()..].to_vec(),
        );
    }
}

fn relays() -> impl Iterator<Item = StationId> {
    ROVERS..SETUP.fleet.class().stations as StationId
}

/// Plays so many runs, and calls `before` with the index of each block.
fn play(runs: Run, mut before: impl FnMut(&mut Sim, u64)) -> Plans {
    let (mut sim, mut plans) = (Sim::new(&SETUP), Plans::default());
    for index in (0..runs).flat_map(|_| 0..SETUP.fleet.timing().blocks_per_run()) {
        before(&mut sim, index);
        sim.step(&mut plans);
    }
    plans
}

fn blocks_of(kind: PhaseKind) -> impl Iterator<Item = u64> {
    let timing = SETUP.fleet.timing();
    (0..timing.blocks_per_run()).filter(move |&it| timing.block(it).kind == kind)
}

/// Strikes every relay before the block `at`.
fn play_with(fault: fn(&mut Sim, StationId), at: u64) -> Plans {
    play(1, |sim, index| {
        relays()
            .filter(|_| index == at)
            .for_each(|id| fault(sim, id))
    })
}

fn restart(sim: &mut Sim, id: StationId) {
    sim.restart(id).unwrap();
}

#[test]
fn once_rovers_are_invited_only_a_loss_of_power_changes_a_cover_or_a_call() {
    let sound = play(1, |_, _| {});
    for invitations in blocks_of(PhaseKind::Invitations) {
        let pledge = SETUP.fleet.timing().pledge(invitations);
        let is_kept = |fault| {
            let struck = play_with(fault, invitations + 1);
            pledge
                .clone()
                .all(|it| struck.0[&(0, it)] == sound.0[&(0, it)])
        };
        assert_eq!(
            [Sim::crash, Sim::pause, restart, Sim::cut_power].map(is_kept),
            [true, true, true, false]
        );
    }
}

#[test]
fn a_relay_that_dies_with_its_answer_still_covers_and_one_that_starts_too_late_does_not() {
    let sound = play(1, |_, _| {});
    let fence = SETUP.fleet.fence().unwrap().fence();
    let answered = |index, slot: u32| {
        let open = fence.listeners((slot % u32::from(fence.colours())) as u8);
        let cover = LinkEstimates::new(fence, index)
            .cover(&open, |_| 0)
            .unwrap();
        Plan::of_relay(&[Act::Noise(cover)], &SETUP.fleet).ranges[0]
    };
    let roll_call = blocks_of(PhaseKind::RollCall).next().unwrap();
    for promise in [roll_call].into_iter().chain(blocks_of(PhaseKind::Raises)) {
        let open = (0, SETUP.fleet.timing().pledge(roll_call).start);
        let mut covers = 0;
        let dead = play_with(Sim::crash, promise + 1);
        for (index, (sound, dead)) in (0..).zip(sound.0[&open].iter().zip(&dead.0[&open])) {
            let slots = (0..).zip(&sound.ranges);
            for (slot, range) in slots.filter(|it| *it.1 > 0 && !sound.speak.contains(&it.0)) {
                let promised = if promise == roll_call {
                    answered(index, slot)
                } else {
                    *range
                };
                assert_eq!(dead.ranges[slot as usize], promised);
                covers += 1;
            }
        }
        assert!(covers > 100);
        let late = play_with(restart, roll_call);
        assert!(
            late.0
                .range((0, roll_call)..=open)
                .flat_map(|it| it.1)
                .all(|it| *it == Plan::default())
        );
    }
}

#[test]
fn no_relays_plan_follows_from_a_rover_or_a_disk() {
    let sound = play(3, |_, _| {});
    let upsets: [fn(&mut Sim, StationId); 5] = [
        |sim, id| sim.cut_power(id % ROVERS),
        |sim, id| {
            sim.medium()
                .move_station(id % ROVERS, SETUP.mesh.stations[0])
        },
        |sim, id| _ = sim.submit(id % ROVERS, 0, &Input::add(1 << 20)),
        |sim, id| sim[id].disk = Disk::new(1_000, None),
        |sim, id| sim[id].disk = Disk::new(0, Some(WriteFault::Lost)),
    ];
    for (nth, upset) in upsets.into_iter().enumerate() {
        let all = || (0..ROVERS).chain(relays());
        let upset = play(3, |sim, index| {
            all().filter(|_| index == 0).for_each(|id| upset(sim, id))
        });
        assert!(upset == sound, "{nth}");
    }
    let contest = blocks_of(PhaseKind::Contest).next().unwrap();
    assert!(
        sound.0[&(1, contest)] != sound.0[&(2, contest)],
        "the control: other draws"
    );
}

#[test]
fn a_restarted_relay_goes_on_from_what_it_has_measured() {
    let roll_call = (3, blocks_of(PhaseKind::RollCall).next().unwrap());
    let answers = |between_runs: fn(&mut Sim, StationId)| {
        let mut place = SETUP.mesh.stations[usize::from(ROVERS)];
        place.x_m += 100.0;
        let plans = play(4, |sim, index| {
            if index == 0 {
                sim.medium().move_station(ROVERS, place);
                between_runs(sim, ROVERS);
            }
        });
        plans.0[&roll_call][0].clone()
    };
    let steady = answers(|_, _| {});
    assert!(answers(restart) == steady);
    let wiped = answers(|sim, id| {
        sim[id].store.0.clear();
        restart(sim, id);
    });
    assert!(wiped == steady);
    let damaged = answers(|sim, id| {
        sim[id].store.0.insert(Record::LinkEstimates, vec![1]);
        sim[id].link_estimates = None;
        restart(sim, id);
    });
    assert!(damaged != steady && !damaged.speak.is_empty());
}
