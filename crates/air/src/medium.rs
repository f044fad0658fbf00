use quiet_mesh_core::{Place, Plan, Run, Slot, StationId};

use crate::reach::{Hearer, Reach};
use crate::{Mesh, Receptions};

/// The air between the stations of one mesh.
///
/// A listening station or a post receives a frame when exactly one transmitter in its range is
/// on and that one is speaking.
#[derive(Clone, Debug)]
pub struct Medium {
    mesh: Mesh,
    cuts: Vec<Vec<StationId>>,
    loss_key: [u8; 32],
    /// Dropped by a move or a cut, so that many changes cost one rebuild.
    reach: Option<Reach>,
    receptions: Receptions,
}

impl Medium {
    /// The air of `mesh`. The seed decides which frames its lossy links lose.
    pub fn new(mesh: Mesh, seed: u64) -> Self {
        Medium {
            mesh,
            cuts: Vec::new(),
            loss_key: blake3::derive_key("quiet-mesh link loss", &seed.to_le_bytes()),
            reach: None,
            receptions: Receptions::default(),
        }
    }

    /// The mesh as it stands after any moves.
    pub fn mesh(&self) -> &Mesh {
        &self.mesh
    }

    /// Where a station is.
    pub fn place(&self, id: StationId) -> Place {
        self.mesh.stations[usize::from(id)]
    }

    /// Moves a station. Where the mesh lists its links, only the posts notice.
    pub fn move_station(&mut self, id: StationId, place: Place) {
        self.mesh.stations[usize::from(id)] = place;
        self.reach = None;
    }

    /// Replaces the cuts. Each removes the links between its stations and the rest. Posts hear
    /// across a cut.
    pub fn set_cuts(&mut self, cuts: &[Vec<StationId>]) {
        if self.cuts != cuts {
            self.cuts = cuts.to_vec();
            self.reach = None;
        }
    }

    /// Plays the block that starts at `first_slot`, given one plan for each station. A station
    /// with no plan is silent and deaf.
    pub fn resolve(&mut self, run: Run, first_slot: Slot, plans: &[Option<&Plan>]) -> &Receptions {
        let stations = self.mesh.stations.len();
        assert_eq!(plans.len(), stations, "one plan for each station");
        let reach = &*self
            .reach
            .get_or_insert_with(|| Reach::of(&self.mesh, &self.cuts));
        let transmit: Vec<&[u64]> = plans
            .iter()
            .map(|plan| plan.map_or(&[][..], |plan| &plan.transmit))
            .collect();
        // Only the slots with a speaker matter, and only within two hops of it. Bit `i` of these
        // words is about the speaker's `i`th speech.
        let mut on_air = vec![0u64; stations];
        let mut clean: Vec<(usize, u64)> = Vec::new();
        let mut receivers = Vec::new();
        self.receptions.clear();
        for (from, plan) in plans.iter().enumerate() {
            for offsets in plan.iter().flat_map(|plan| plan.speak.chunks(64)) {
                for &other in &reach.rivals[from] {
                    on_air[usize::from(other)] = gather(transmit[usize::from(other)], offsets);
                }
                on_air[from] = 0;
                clean.clear();
                for (index, hearer) in reach.hearers[from].iter().enumerate() {
                    let noise = reach.noise[hearer.receiver].iter();
                    let noise = noise.fold(0, |any, &other| any | on_air[usize::from(other)]);
                    let speeches = !noise & u64::MAX >> (64 - offsets.len());
                    if speeches != 0 {
                        clean.push((index, speeches));
                    }
                }
                let mut any_clean = clean.iter().fold(0, |any, (_, speeches)| any | speeches);
                while any_clean != 0 {
                    let speech = any_clean.trailing_zeros();
                    any_clean &= any_clean - 1;
                    let offset = offsets[speech as usize];
                    let slot = first_slot + Slot::from(offset);
                    let mut listeners = 0;
                    receivers.clear();
                    for &(index, _) in clean.iter().filter(|(_, bits)| bits >> speech & 1 == 1) {
                        let Hearer { receiver, loss } = reach.hearers[from][index];
                        let Some(plan) = plans.get(receiver) else {
                            receivers.push((receiver - stations) as u16);
                            continue;
                        };
                        let link = [run, slot, from as u64, receiver as u64];
                        if plan.is_some_and(|plan| gather(&plan.listen, &[offset]) == 1)
                            && (loss == 0.0 || link_draw(&self.loss_key, link) >= loss)
                        {
                            receivers.push(receiver as u16);
                            listeners += 1;
                        }
                    }
                    if !receivers.is_empty() {
                        self.receptions
                            .push(slot, from as StationId, &receivers, listeners);
                    }
                }
            }
        }
        self.receptions.sort();
        &self.receptions
    }
}

/// The bits of `mask` at up to 64 offsets, packed in their order.
#[inline]
fn gather(mask: &[u64], offsets: &[u32]) -> u64 {
    offsets.iter().rev().fold(0, |bits, &offset| {
        let word = mask.get(offset as usize / 64).copied().unwrap_or(0);
        bits << 1 | word >> (offset % 64) & 1
    })
}

/// A draw in [0, 1) for one run, slot, speaker and hearer, which no other draw affects.
fn link_draw(key: &[u8; 32], position: [u64; 4]) -> f64 {
    let hash = blake3::keyed_hash(key, position.map(u64::to_le_bytes).as_flattened());
    let (words, _) = hash.as_bytes().as_chunks();
    f64::from(u32::from_le_bytes(words[0])) / 2f64.powi(32)
}
