use quiet_mesh_core::{Place, Plan, Run, Slot, StationId};
use quiet_mesh_scenario::Mesh;

use super::Receptions;
use super::collisions::{Clean, Ranges, TILE_SLOTS};
use super::reach::Reach;
use super::sinr::Sum;

/// The air between the stations of one mesh.
///
/// A listening station or a post receives a frame when exactly one transmission reaches it,
/// and that one is not a cover. A muffled receiver is reached only by a share of each range.
/// On the channel `sinr` it receives a frame that stands out of the sum of all powers.
#[derive(Clone, Debug)]
pub struct Medium {
    mesh: Mesh,
    cuts: Vec<Vec<StationId>>,
    loss_key: [u8; 32],
    /// Dropped by a move or a cut, so that many changes cost one rebuild.
    reach: Option<Reach>,
    ranges: Vec<Ranges>,
    receptions: Receptions,
}

impl Medium {
    /// The air of `mesh`. The seed decides which frames its lossy links lose.
    pub fn new(mesh: Mesh, seed: u64) -> Self {
        Self::with_loss_key(mesh, Self::loss_key(seed))
    }

    /// All that the air needs of a seed. The keys that come from the same seed do not follow from it.
    pub fn loss_key(seed: u64) -> [u8; 32] {
        blake3::derive_key("quiet-mesh link loss", &seed.to_le_bytes())
    }

    /// [`Self::new`], for a process that must not know the seed.
    pub fn with_loss_key(mesh: Mesh, loss_key: [u8; 32]) -> Self {
        Medium {
            mesh,
            cuts: Vec::new(),
            loss_key,
            reach: None,
            ranges: Vec::new(),
            receptions: Receptions::default(),
        }
    }

    /// The mesh as it stands after any moves.
    pub fn mesh(&self) -> &Mesh {
        &self.mesh
    }

    /// Where a station believes itself to be in `run`.
    pub fn fix(&self, id: StationId, run: Run) -> Place {
        self.mesh.fix(id, run)
    }

    /// Moves a station. Links that the mesh lists stay.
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
        self.resolve_keeping(run, first_slot, plans, |_| false)
    }

    /// The stations, and the posts, that a station reaches with its `longest` range.
    pub fn reached(
        &mut self,
        id: StationId,
        longest: u16,
    ) -> (impl Iterator<Item = usize>, impl Iterator<Item = usize>) {
        let reach = (self.reach).get_or_insert_with(|| Reach::of(&self.mesh, &self.cuts));
        let (from, count) = (usize::from(id), reach.hearers.len());
        let ends = [
            (&reach.hearers, 0..count),
            (&reach.posts, count..reach.sources.len()),
        ];
        let [stations, posts] = ends.map(|(hops, all)| {
            let hops = hops[from].iter().filter(|hop| hop.needs <= longest);
            let reached: Vec<usize> = match reach.strengths.as_ref().filter(|_| longest > 0) {
                Some(it) => (0..all.len())
                    .filter(|nth| it.at(from, all.start + nth) > 0.0)
                    .collect(),
                None => hops.map(|hop| hop.end.into()).collect(),
            };
            reached.into_iter()
        });
        (stations, posts)
    }

    /// As [`Self::resolve`], and lists the frames of the `kept` speakers even if nobody receives them.
    pub fn resolve_keeping(
        &mut self,
        run: Run,
        first_slot: Slot,
        plans: &[Option<&Plan>],
        kept: impl Fn(StationId) -> bool,
    ) -> &Receptions {
        let stations = self.mesh.stations.len();
        assert_eq!(plans.len(), stations, "one plan for each station");
        let reach = &*self
            .reach
            .get_or_insert_with(|| Reach::of(&self.mesh, &self.cuts));
        self.receptions.clear();
        let loses = |slot, speaker: StationId, hearer: StationId| {
            let (lossy, key) = (&reach.lossy[usize::from(speaker)], &self.loss_key);
            let position = [run, slot, speaker.into(), hearer.into()];
            (lossy.binary_search_by_key(&hearer, |it| it.0))
                .is_ok_and(|at| link_draw(key, position) < lossy[at].1)
        };
        if let Some(mut sum) = Sum::new(reach, plans) {
            let (mut receivers, mut all) = (Vec::new(), speeches(plans).into_iter().peekable());
            while let Some((offset, speaker)) = all.next() {
                let is_last = all.peek().is_none_or(|next| next.0 != offset);
                let (slot, from) = (first_slot + Slot::from(offset), usize::from(speaker));
                let loses = |hearer| loses(slot, speaker, hearer);
                let listeners =
                    sum.receivers((offset as usize, from), is_last, loses, &mut receivers);
                if !receivers.is_empty() || kept(speaker) {
                    self.receptions.push(slot, speaker, &receivers, listeners);
                }
            }
            return &self.receptions;
        }
        let mut clean = Clean::new(reach, stations, &mut self.ranges);
        let mut receivers = vec![0; reach.sources.len()];
        let tile_of = |offset: u32| offset as usize / TILE_SLOTS;
        for speeches in speeches(plans).chunk_by(|a, b| tile_of(a.0) == tile_of(b.0)) {
            clean.find(plans, tile_of(speeches[0].0));
            for &(offset, speaker) in speeches {
                let (slot, from) = (first_slot + Slot::from(offset), usize::from(speaker));
                let mut listeners = clean.listeners(from, offset, &mut receivers);
                if !reach.lossy[from].is_empty() {
                    for at in 0..std::mem::take(&mut listeners) {
                        let hearer = receivers[at];
                        receivers[listeners] = hearer;
                        listeners += usize::from(!loses(slot, speaker, hearer));
                    }
                }
                let posts = clean.posts(from, offset, &mut receivers[listeners..]);
                if listeners + posts > 0 || kept(speaker) {
                    let receivers = &receivers[..listeners + posts];
                    self.receptions.push(slot, speaker, receivers, listeners);
                }
            }
        }
        &self.receptions
    }
}

/// Every (offset, speaker) of a block, in order.
fn speeches(plans: &[Option<&Plan>]) -> Vec<(u32, StationId)> {
    let spoken = || {
        let playing = (0..)
            .zip(plans)
            .filter_map(|(id, plan)| Some((id, (*plan)?)));
        playing.flat_map(|(id, plan)| plan.speak.iter().map(move |&offset| (offset, id)))
    };
    // A counting sort, since there are about as many speeches as slots.
    let slots = plans.iter().flatten().map(|plan| 64 * plan.transmit.len());
    let mut next = vec![0u32; slots.max().unwrap_or(0) + 1];
    spoken().for_each(|(offset, _)| next[offset as usize + 1] += 1);
    for offset in 1..next.len() {
        next[offset] += next[offset - 1];
    }
    let mut sorted = vec![(0, 0); next[next.len() - 1] as usize];
    spoken().for_each(|(offset, id)| {
        sorted[next[offset as usize] as usize] = (offset, id);
        next[offset as usize] += 1;
    });
    sorted
}

/// A draw in [0, 1) for one run, slot, speaker and hearer, which no other draw affects.
fn link_draw(key: &[u8; 32], position: [u64; 4]) -> f64 {
    let hash = blake3::keyed_hash(key, position.map(u64::to_le_bytes).as_flattened());
    let (words, _) = hash.as_bytes().as_chunks();
    f64::from(u32::from_le_bytes(words[0])) / 2f64.powi(32)
}
