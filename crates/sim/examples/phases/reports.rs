//! The window for reports, as base camp would read it at several places along the ground.

use std::collections::BTreeMap;

use quiet_mesh_core::StationId;
use quiet_mesh_core::reports::{CampKey, Condition, Form, Heard, Progress, Reporter};
use quiet_mesh_scenario::Mesh;
use quiet_mesh_sim::Sim;
use rand::Rng;
use rand::rngs::StdRng;

const READERS: usize = 8;

pub struct Window {
    key: CampKey,
    form: Form,
    /// Each reader, with the reports that it has read of rovers that are up.
    read: BTreeMap<StationId, usize>,
    /// Who sealed each report. Opening one takes long, and every reader has the same.
    senders: BTreeMap<Vec<u8>, StationId>,
}

impl Window {
    /// Gives every rover a report. The readers are spread evenly among those that are `up`, from one end to the other.
    pub fn open(sim: &mut Sim, mesh: &Mesh, up: &[StationId], rng: &mut StdRng) -> Window {
        let key = CampKey::from_bytes(&rng.random::<[u8; 32]>()).expect("it has a key's length");
        let mut in_line = up.to_vec();
        let east_m = |id: &StationId| mesh.stations[usize::from(*id)].x_m;
        in_line.sort_by(|a, b| east_m(a).total_cmp(&east_m(b)));
        let reader = |nth| in_line[nth * (in_line.len() - 1) / (READERS - 1)];
        let read = BTreeMap::from_iter((0..READERS).map(|nth| (reader(nth), 0)));
        let (fleet, public) = (sim.fleet().clone(), key.public());
        for id in (0..).take(fleet.roles().len()) {
            let mut reporter = Reporter::new(id, rng.random(), Vec::new(), Progress::default());
            reporter.is_camp = read.contains_key(&id);
            if fleet.index_of(id).is_none() && sim.node(id).is_some() {
                let offer = reporter.offer(&fleet, &public, Condition::default());
                sim[id].node.offer_report(offer.expect("the key is sound"));
            }
        }
        let senders = BTreeMap::new();
        let form = Form::of(&fleet, sim.next_block().0, false);
        Window {
            key,
            form,
            read,
            senders,
        }
    }

    pub fn hear(&mut self, id: StationId, heard: &Heard, up: &[StationId]) {
        let Some(read) = self.read.get_mut(&id) else {
            return;
        };
        let open = |sealed: &Vec<u8>| {
            self.key
                .open(sealed, &self.form)
                .expect("a report is whole")
                .station
        };
        let sender = |sealed| *self.senders.entry(sealed).or_insert_with_key(open);
        let mut senders = Vec::from_iter(heard.reports.iter().cloned().map(sender));
        senders.sort_unstable();
        senders.dedup();
        *read = senders
            .iter()
            .filter(|it| up.binary_search(it).is_ok())
            .count();
    }

    /// What each reader has read.
    pub fn close(self) -> Vec<usize> {
        self.read.into_values().collect()
    }
}
