//! A station counts the frames that it makes no use of, by cause.

use quiet_mesh_core::{Discards, Node, PhaseKind, Slot};
use quiet_mesh_sim::{Sim, on_frames};

use crate::fence::{canyon, counted, fleet, play_until, relays};

/// The causes that `frame` adds to at a copy of `node`.
fn causes(node: &Node, slot: Slot, frame: &[u8]) -> Vec<&'static str> {
    let mut copy = node.clone();
    copy.hear(slot, frame);
    let counts = (copy.discards().by_cause().into_iter()).zip(node.discards().by_cause());
    Vec::from_iter(
        counts.filter_map(|((cause, after), (_, before))| (after > before).then_some(cause)),
    )
}

/// Plays the next block of this `kind`, and returns one of its frames with its slot.
fn a_frame_of(sim: &mut Sim, kind: PhaseKind) -> (Slot, Vec<u8>) {
    let mut first = None;
    play_until(sim, kind);
    sim.step(&mut on_frames(|it, frame| {
        first.get_or_insert((it.slot, frame.to_vec()));
    }));
    first.unwrap()
}

#[test]
fn sound_runs_have_no_frame_that_is_malformed_or_out_of_place() {
    let scenario = canyon(40, 3_000.0, 4);
    let (mut sim, rovers) = (fleet(&scenario), scenario.rovers());
    (0..3).for_each(|_| _ = counted(&mut sim, &rovers));
    for id in rovers.into_iter().chain(relays(&scenario)) {
        let counts = sim[id].node.discards();
        let harmless = Discards {
            unopened: counts.unopened,
            unrelated: counts.unrelated,
            ..Discards::default()
        };
        assert_eq!(counts, harmless, "station {id}");
    }
}

#[test]
fn a_frame_that_is_late_cut_short_or_changed_is_counted_as_that() {
    let scenario = canyon(40, 3_000.0, 4);
    let (mut sim, relay) = (fleet(&scenario), relays(&scenario)[3]);
    let (slot, mut frame) = a_frame_of(&mut sim, PhaseKind::Verdicts);
    let node = &sim[relay].node;
    assert_eq!(causes(node, slot, &frame), [""; 0]);
    assert_eq!(causes(node, 1, &frame), ["out_of_block"]);
    assert_eq!(causes(node, slot, &frame[1..]), ["wrong_length"]);
    frame[0] ^= 1;
    assert_eq!(causes(node, slot, &frame), ["unopened"]);

    // A count of what a listener hears in its cell would show its rovers.
    let (slot, mut frame) = a_frame_of(&mut sim, PhaseKind::Contest);
    frame[0] ^= 1;
    assert_eq!(causes(&sim[relay].node, slot, &frame), [""; 0]);
}
