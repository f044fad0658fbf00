//! Stations that stay deaf, mute or dead, and the runs that the others are owed all the same.

use quiet_mesh_check::{RecordedEvent, joined_to_quorum, quorum_of};
use quiet_mesh_core::{Run, StationId};
use quiet_mesh_sim::air::Service;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Action, World};
use crate::Drive;

/// The stations that are tried. Each ails unless the others need it.
const MOST_AILING: usize = 6;

impl<D: Drive> World<D> {
    /// Makes a few stations of a healed fleet deaf, mute or dead, and plays so many `runs` that every
    /// other rover is owed. On a fence, each run may also have its own shift of rovers. Returns the last.
    pub fn play_with_lasting_faults(&mut self, runs: usize, rng: &mut impl Rng) -> Run {
        let (mut ailing, mut kinds) = (Vec::new(), [(); 3].map(|()| Vec::new()));
        for _ in 0..rng.random_range(1..=MOST_AILING) {
            let centre = &self.relays[..self.relays.len().min(3)];
            let pool = [&self.rovers[..], &self.relays, centre][rng.random_range(0..3)];
            let station = *(pool.choose(rng).or(self.rovers.choose(rng))).expect("it has a rover");
            if !ailing.contains(&station)
                && self.can_do_without(&[&ailing[..], &[station]].concat())
            {
                ailing.push(station);
                kinds[rng.random_range(0..3)].push(station);
            }
        }
        (self.witness).count("stations with a lasting fault", ailing.len() as u64);
        let [deaf, mute, dead] = kinds;
        self.ether.replays = false;
        self.act_all([Action::Deafen(deaf), Action::Mute(mute)]);
        self.act_all(dead.into_iter().map(Action::Crash));
        let free = without(&self.rovers, &[&ailing[..], &self.relays].concat());
        let has_shifts = self.does_fence_vote() && rng.random();
        let play = |_| {
            let on = [0, 1, free.len() / 2, free.len()][rng.random_range(0..4)];
            let count = (free.len().saturating_sub(on)) * usize::from(has_shifts);
            let off = Vec::from_iter(free.choose_multiple(rng, count).copied());
            self.witness
                .count("owed runs with most rovers off", 2 * count > free.len());
            self.act_all(off.iter().copied().map(Action::Crash));
            let run = self.play_owed_run(&[&ailing[..], &off].concat()).0;
            self.act_all(off.into_iter().map(Action::Start));
            run
        };
        (0..runs).map(play).max().expect("it plays a run")
    }

    /// Plays a whole run that all but the `ailing` are owed. Returns it, and whether each of those
    /// committed it as a member.
    pub(super) fn play_owed_run(&mut self, ailing: &[StationId]) -> (Run, bool) {
        let run = self.play_run();
        let [stations, up] = [&self.rovers, &self.relays].map(|it| without(it, ailing));
        let outcome = |&id| self.sim.outcome(id, run).ok().flatten();
        let is_whole =
            (stations.iter()).all(|id| outcome(id).is_some_and(|it| it.counted.is_some()));
        for &id in stations.iter().filter(|_| !is_whole) {
            let report = self.sim.node(id).and_then(|it| it.status().last_run);
            self.witness.note((id, report));
        }
        let down = Vec::new();
        self.witness.event(RecordedEvent::Joined { run, stations });
        self.witness.event(RecordedEvent::Relays { run, up, down });
        (run, is_whole)
    }

    /// Whether the other voters are a quorum of every roster that may count, and all the others are joined.
    pub(super) fn can_do_without(&self, ailing: &[StationId]) -> bool {
        let (fleet, mesh) = (self.sim.fleet(), &self.first_mesh);
        let rovers = without(&self.rovers, ailing);
        if let Some(layout) = fleet.fence() {
            let is_up = |id| !ailing.contains(&id);
            let piece = Service::new(layout.fence(), mesh).best_piece(&rovers, is_up, |_, _| true);
            let relays = without(&self.relays, ailing).len();
            return piece.rovers == rovers
                && piece.relays.len() == relays
                && relays >= quorum_of(self.relays.len());
        }
        // The judge knows one roster, so it cannot tell when lost disks leave an older one short.
        let may_be_behind = |id: &&StationId| {
            let own = &self.dossiers[usize::from(**id)];
            own.lost_disk_in.is_some() && own.lost_disk_in >= own.counted_in.map(|it| it as i64)
        };
        let mut unsure = ailing.to_vec();
        if rovers != self.rovers {
            unsure.extend(rovers.iter().filter(may_be_behind));
        }
        let sure = without(&self.rovers, &unsure);
        let mut earlier = self
            .epochs
            .iter()
            .rev()
            .skip(1)
            .map(|it| it.1.link().electorate());
        if rovers.len() < fleet.quorum()
            || earlier.any(|it| fleet.link().margin(it, sure.iter().copied()) < 0)
        {
            return false;
        }
        let links = mesh.two_way_links().into_iter();
        let links = links.filter(|it| it.2 <= self.longest_link);
        joined_to_quorum(1, &rovers, links.map(|it| (it.0, it.1))) == rovers
    }
}

fn without(stations: &[StationId], ailing: &[StationId]) -> Vec<StationId> {
    Vec::from_iter(stations.iter().copied().filter(|it| !ailing.contains(it)))
}
