//! When and where frames open for a stolen relay shows no rover's place beyond its stretch.

use std::ops::Range;

use quiet_mesh_core::fence::timetable::Stage;
use quiet_mesh_core::fence::transport::Overhearing;
use quiet_mesh_core::{Place, Slot};
use quiet_mesh_scenario::{Post, Scenario};
use quiet_mesh_sim::on_frames;

use crate::fence::{canyon, fleet};

const STRETCH_M: f64 = 3_300.0;

struct Loot {
    /// The slot and the post of each frame of the decision.
    decision: Vec<(Slot, u16)>,
    /// How often the first of two far rovers' entries to be heard is the nearer one's.
    nearer_first: f64,
}

/// The rovers stand by the listeners in `span`, and the one at `stolen` is robbed, in percent from the west.
fn rob(mut scenario: Scenario, span: Range<usize>, stolen: usize) -> Loot {
    let (layout, rovers) = (scenario.layout().unwrap().unwrap(), scenario.rovers());
    let stations = (0..).zip(&layout.fence().stations);
    let listeners = stations.filter(|it| layout.colour(it.0).is_some());
    let mut listeners = Vec::from_iter(listeners.map(|it| (it.1.id, it.1.place())));
    listeners.sort_by(|a, b| a.1.x_m.total_cmp(&b.1.x_m));
    let at = |part: usize, whole: usize| listeners[listeners.len() * part / whole];
    let beside = |it: Place| Place {
        x_m: it.x_m + 9.0,
        ..it
    };
    scenario.posts = Post::numbered((0..50).map(|it| beside(at(it, 50).1)));
    for (nth, &id) in rovers.iter().enumerate() {
        let listener = at(
            span.start * rovers.len() + nth * span.len(),
            100 * rovers.len(),
        );
        scenario.stations[usize::from(id)].place = beside(listener.1);
    }
    let (mut sim, mut frames) = (fleet(&scenario), Vec::new());
    sim.play_run(&mut on_frames(|it, frame| {
        frames.extend(
            it.posts
                .first()
                .map(|&post| (it.slot, post, frame.to_vec())),
        );
    }));
    frames.sort();

    let (relay, home) = at(stolen, 100);
    let [mut ear, names] =
        [relay, rovers[0]].map(|id| Overhearing::new(sim.fleet(), sim[id].node.keys()).unwrap());
    let (mut decision, mut heard) = (Vec::new(), vec![Slot::MAX; rovers.len()]);
    for (slot, post, frame) in frames {
        let stage = ear.hear(slot, &frame).map(|it| it.0.stage);
        decision.extend((stage == Some(Stage::Decision)).then_some((slot, post)));
        for (number, _) in ear.rows().rows().filter(|_| stage == Some(Stage::Gather)) {
            let first = &mut heard[usize::from(number)];
            *first = slot.min(*first);
        }
    }
    let all = rovers.iter().map(|&id| {
        let apart_m = scenario.stations[usize::from(id)].place.distance(home);
        (apart_m, heard[names.number_of(id).unwrap()])
    });
    let far = Vec::from_iter(all.filter(|it| it.0 > STRETCH_M));
    let pairs = far.iter().flat_map(|a| far.iter().map(move |b| (a, b)));
    let pairs = pairs.filter(|(a, b)| a.0 < b.0);
    let leads = pairs.clone().map(|(a, b)| b.1.cmp(&a.1) as i32);
    let nearer_first = 0.5 + f64::from(leads.sum::<i32>()) / 2.0 / pairs.count() as f64;
    Loot {
        decision,
        nearer_first,
    }
}

#[track_caller]
fn assert_chance(loot: &Loot) {
    let share = loot.nearer_first;
    assert!((share - 0.5).abs() < 0.1, "{share}");
}

#[test]
fn word_of_a_quorum_does_not_show_where_it_formed_nor_an_entry_how_far_it_came() {
    let scenario = canyon(800, 30_000.0, 1);
    let [near, far] = [50..75, 75..100].map(|span| rob(scenario.clone(), span, 50));
    assert_chance(&near);
    assert_chance(&far);
    assert!(!near.decision.is_empty() && near.decision == far.decision);
}

#[test]
fn rows_that_spread_outward_do_not_show_how_far_they_came() {
    assert_chance(&rob(canyon(100, 30_000.0, 1), 0..50, 0));
}
