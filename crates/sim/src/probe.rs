use crate::air::Reception;
use quiet_mesh_core::{Node, Plan, Run, Slot};
use quiet_mesh_scenario::Mesh;

/// The block about to be played.
pub struct Block<'a> {
    /// Its run.
    pub run: Run,
    /// Its first slot.
    pub first_slot: Slot,
    /// Its phase, and the lengths of its slots and frames.
    pub layout: quiet_mesh_core::Block,
    /// Where the stations and posts are.
    pub mesh: &'a Mesh,
    /// Each station's plan. That of a silent station has empty masks.
    pub plans: &'a mut [Plan],
    /// Whether each station holds a place in the fence.
    pub in_fence: &'a [bool],
    /// Each station's protocol, if it is on the air. [`Node::frame`] gives any frame as of now.
    pub nodes: &'a [Option<&'a Node>],
}

/// Watches the air, and may tamper with it to build a control. `()` does neither.
///
/// A relay that has died since its roll call has a plan and no node, and its frames are filler.
pub trait Probe {
    /// Sees every plan of a block before it is played.
    fn plans(&mut self, block: Block<'_>) {
        let _ = block;
    }

    /// Whether the probe must see this frame. One that it need not see, and that no station would
    /// open, is never built.
    fn needs(&self, delivery: Reception<'_>) -> bool {
        let _ = delivery;
        true
    }

    /// Sees each frame that a station or a post is about to receive.
    fn frame(&mut self, run: Run, delivery: Reception<'_>, frame: &mut [u8]) {
        let _ = (run, delivery, frame);
    }
}

impl Probe for () {
    fn needs(&self, _: Reception<'_>) -> bool {
        false
    }
}

/// A probe that does nothing but [`Probe::frame`].
pub fn on_frames(see: impl FnMut(Reception<'_>, &mut [u8])) -> impl Probe {
    struct OnFrames<F>(F);
    impl<F: FnMut(Reception<'_>, &mut [u8])> Probe for OnFrames<F> {
        fn frame(&mut self, _: Run, delivery: Reception<'_>, frame: &mut [u8]) {
            self.0(delivery, frame);
        }
    }
    OnFrames(see)
}
