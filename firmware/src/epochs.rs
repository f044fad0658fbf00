//! The epochs that a rover holds. Their papers are saved in the store first, and then their keys in the vault.

use alloc::sync::Arc;
use alloc::vec::Vec;

use quiet_mesh_core::chain::{Epoch, is_wanted};
use quiet_mesh_core::fence::timetable::Layout;
use quiet_mesh_core::{
    Catalog, Charter, Enclosure, Fleet, Keys, Outfit, Recipient, Serial, StationId, Terrain,
    serial_of, unabridge,
};
use serde::{Deserialize, Serialize};

use crate::store::PAPERS;
use crate::{Error, FlashStore, Nor, Vault};

/// So many fit a page of the vault. The fleet repeats any other until there is room.
const MOST_HELD: usize = 5;

/// What the vault holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: StationId,
    pub has_run: bool,
    /// The one in force, and then those to come, in order.
    pub held: Vec<Held>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Held {
    /// Less its rovers.
    pub link: Epoch,
    pub serial: Serial,
    pub shift_ns: i64,
    /// None if the rover is shut out of it.
    pub keys: Option<Keys>,
    pub recipient: Recipient,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Papers {
    charter: Charter,
    terrain: Option<Terrain>,
    pub announcement: Vec<u8>,
}

/// Makes a blank flash that of a rover which has never run.
pub fn provision(flash: impl Nor, outfit: Outfit, catalog: &Catalog) -> Result<(), Error> {
    let store = FlashStore::new(flash, 0);
    store.format()?;
    let papers = Papers {
        charter: outfit.charter,
        terrain: Some(outfit.terrain),
        announcement: outfit.announcement,
    };
    let held = vec![papers.save(&store, Some(outfit.keys), outfit.recipient)?];
    papers.fleet(outfit.id, catalog)?;
    let (id, has_run) = (outfit.id, false);
    Vault::new(flash).save(&Identity { id, has_run, held })
}

impl Papers {
    fn save(
        &self,
        store: &FlashStore<impl Nor>,
        keys: Option<Keys>,
        recipient: Recipient,
    ) -> Result<Held, Error> {
        let (charter, bytes) = (&self.charter, postcard::to_allocvec(self)?);
        store.commit([((PAPERS, charter.epoch.into()), &bytes[..])].into())?;
        Ok(Held {
            link: Epoch {
                rovers: Vec::new(),
                ..charter.link()
            },
            serial: serial_of(charter.epoch, charter.issued_ms),
            shift_ns: charter.shift_ns,
            keys,
            recipient,
        })
    }

    pub fn common_text(self) -> Vec<u8> {
        self.charter.common_text(&self.announcement)
    }

    pub fn fleet(self, id: StationId, catalog: &Catalog) -> Result<Arc<Fleet>, Error> {
        const ONLY: &str = "the firmware plays only a rover that roams inside a fence";
        let (it, fence) = (self.charter, self.terrain.and_then(|it| it.fence));
        let (fence, said) = fence.zip(it.class.fence).ok_or(ONLY)?;
        let layout = Layout::of_shape(fence, it.class.radio.turnaround_slots, Some(said.shape));
        let algorithm = catalog.resolve_keeping(&it.algorithms, &it.plain_fields, &it.kept_fields);
        let fleet = it.fleet(algorithm?, Some(layout.into()))?;
        let roams = fleet.is_rover(id) && fleet.index_of(id).is_none();
        Ok(roams.then_some(fleet).ok_or(ONLY)?)
    }
}

impl Held {
    pub fn papers(&self, store: &FlashStore<impl Nor>) -> Result<Papers, Error> {
        let bytes = store.read((PAPERS, self.link.number.into()))?;
        Ok(postcard::from_bytes(&bytes.ok_or("an epoch is lost")?)?)
    }
}

impl Identity {
    /// Holds the epoch of an announcement that was `heard`, if the operator has signed it and it is news.
    pub fn take(
        &mut self,
        heard: Vec<u8>,
        store: &FlashStore<impl Nor>,
        catalog: &Catalog,
    ) -> Option<()> {
        let mut recipient = self.held[0].recipient.clone();
        let announcement = unabridge(&heard, &self.held[0].papers(store).ok()?.common_text())?;
        let (charter, enclosure, _) = Enclosure::read(recipient.verify(&announcement)?)?;
        let place = (self.held).binary_search_by_key(&charter.epoch, |it| it.link.number);
        // One whose terrain follows from an epoch that was missed is tried again.
        let places = match place {
            Ok(at) if self.held[at].keys.is_none() => at..at + 1,
            Err(at @ 1..) if self.held.len() < MOST_HELD => at..at,
            _ => return None,
        };
        let earlier = Vec::from_iter(self.held.iter().filter_map(|it| it.keys.clone()));
        let secrets = recipient.open(charter.epoch, &enclosure, &earlier);
        let patched = |it: &Held| enclosure.terrain(&it.papers(store).ok()?.terrain?);
        let papers = Papers {
            charter,
            terrain: self.held.iter().find_map(patched),
            announcement,
        };
        let mut held = (papers.save(store, secrets.map(|it| it.0), recipient)).ok()?;
        (held.keys).take_if(|_| papers.fleet(self.id, catalog).is_err());
        self.held.splice(places, [held]);
        Some(())
    }

    /// Saves itself with the epoch at `place` in force, less those that it would then never play.
    pub fn save_from(
        &mut self,
        place: usize,
        vault: &mut Vault<impl Nor>,
        store: &FlashStore<impl Nor>,
    ) -> Result<(), Error> {
        let links = Vec::from_iter(self.held.iter().map(|it| it.link.clone()));
        let is_kept =
            |it: &Epoch| *it == links[place] || is_wanted(it, &links, links[place].start.ns);
        let mut ended = Vec::from_iter(self.held.extract_if(.., |it| !is_kept(&it.link)));
        // One between two others that shut it out tells nothing, and would take the room of a take-back.
        let is_shut_out = |epochs: &[Held]| epochs.iter().all(|it| it.keys.is_none());
        while let Some(first) = self.held.windows(3).position(is_shut_out) {
            ended.push(self.held.remove(first + 1));
        }
        let ended = Vec::from_iter(
            ended
                .iter()
                .map(|it| ((PAPERS, it.link.number.into()), &[][..])),
        );
        vault.save(self)?;
        if !ended.is_empty() {
            // Papers that stay cost only room.
            _ = store.commit(ended.into_iter().collect());
        }
        Ok(())
    }
}
