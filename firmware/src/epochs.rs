//! The epochs that a rover holds. Their papers are saved in the store first, and then their keys in the vault.

use alloc::sync::Arc;
use alloc::vec::Vec;

use quiet_mesh_core::chain::Epoch;
use quiet_mesh_core::change::{Pending, Standing, Successor};
use quiet_mesh_core::fence::timetable::Layout;
use quiet_mesh_core::{
    Catalog, Charter, Enclosure, Fleet, Keys, Outfit, Recipient, Serial, Stated, StationId,
    TableHistory, Terrain, serial_of,
};
use serde::{Deserialize, Serialize};

use crate::store::{AWAITED, CONFIRMED, PAPERS};
use crate::{Error, FlashStore, Nor, Vault};

const SIGNATURE_LEN: usize = 64;

/// What the vault holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: StationId,
    pub has_run: bool,
    /// The one in force, and then any that is pending. Earlier releases held more, which are heard again.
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
    /// Earlier releases end before these.
    rest: u8,
    table_history: TableHistory,
    timetable: Vec<u8>,
    reports: usize,
    rests: Vec<quiet_mesh_core::Rest>,
    has_checked_rows: bool,
}

/// Makes a blank flash that of a rover which has never run.
pub fn provision(flash: impl Nor, outfit: Outfit, catalog: &Catalog) -> Result<(), Error> {
    let store = FlashStore::new(flash, 0);
    store.format()?;
    let papers = Papers {
        table_history: outfit.table_history,
        timetable: Stated::to_bytes(outfit.charter.class.stated),
        reports: outfit.charter.class.reports,
        charter: outfit.charter,
        terrain: Some(outfit.terrain),
        announcement: outfit.announcement,
        rest: outfit.rest,
        rests: outfit.rests,
        has_checked_rows: outfit.has_checked_rows,
    };
    let held = vec![papers.save(&store, Some(outfit.keys), outfit.recipient)?];
    papers.fleet(outfit.id, catalog)?;
    if outfit.is_awaited {
        store.commit([(AWAITED, &held[0].serial.to_le_bytes()[..])].into())?;
    }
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
                rovers: Default::default(),
                ..charter.link()
            },
            serial: serial_of(charter.epoch, charter.issued_ms),
            shift_ns: charter.shift_ns,
            keys,
            recipient,
        })
    }

    pub fn common_text(self) -> Vec<u8> {
        self.charter
            .common_text(&self.announcement, &self.table_history)
    }

    pub fn fleet(self, id: StationId, catalog: &Catalog) -> Result<Arc<Fleet>, Error> {
        const ONLY: &str = "the firmware plays only a rover that roams inside a fence";
        let (it, fence) = (self.charter, self.terrain.and_then(|it| it.fence));
        let (fence, said) = fence.zip(it.class.fence).ok_or(ONLY)?;
        let layout = Layout::of_shape(fence, it.class.radio.turnaround_slots, Some(said.shape));
        let algorithm = catalog.resolve_keeping(&it.algorithms, &it.plain_fields, &it.kept_fields);
        let fleet = it
            .fleet(algorithm?, Some(layout.into()))?
            .with_table_history(self.table_history)
            .with_checked_rows(self.has_checked_rows)
            .resting(self.rest, &self.rests);
        let roams = fleet.is_rover(id) && fleet.index_of(id).is_none();
        Ok(roams.then_some(fleet).ok_or(ONLY)?)
    }
}

impl Held {
    pub fn papers(&self, store: &FlashStore<impl Nor>) -> Result<Papers, Error> {
        let bytes = store.read((PAPERS, self.link.number.into()))?;
        let mut bytes = bytes.ok_or("an epoch is lost")?;
        bytes.reserve_exact(16);
        bytes.extend([0; 16]);
        let mut papers: Papers = postcard::from_bytes(&bytes)?;
        // Earlier releases stated no period, but kept it in the link.
        let period = Stated::period(self.link.start.period_ns / 1_000_000_000);
        papers.charter.class.stated = Stated::from_bytes(&papers.timetable)?.or(Some(period));
        papers.charter.class.reports = papers.reports;
        Ok(papers)
    }
}

impl Identity {
    /// The epoch of an `announcement`, if the operator has signed it.
    pub fn check(&self, announcement: &[u8]) -> Option<Successor> {
        read(self.held[0].recipient.verify(announcement)?)
    }

    /// The pending epoch, and its announcement.
    pub fn pending(&self, store: &FlashStore<impl Nor>) -> Option<(Pending, Vec<u8>)> {
        let held = self.held.get(1)?;
        let announcement = held.papers(store).ok()?.announcement;
        let confirmed = store.read(CONFIRMED).ok().flatten();
        let pending = Pending {
            epoch: read(announcement.split_last_chunk::<SIGNATURE_LEN>()?.0)?,
            standing: match confirmed.is_some_and(|it| it == held.serial.to_le_bytes()) {
                true => Standing::Committed,
                false => Standing::Offered,
            },
            has_keys: held.keys.is_some(),
        };
        Some((pending, announcement))
    }

    /// Makes the epoch of an `announcement` that was [checked](Self::check) the pending one.
    pub fn take(
        &mut self,
        announcement: Vec<u8>,
        (vault, store): (&mut Vault<impl Nor>, &FlashStore<impl Nor>),
        catalog: &Catalog,
    ) -> Result<(), Error> {
        let signed = announcement
            .split_last_chunk::<SIGNATURE_LEN>()
            .map(|it| it.0);
        let (mut charter, enclosure, trailer) = signed
            .and_then(Enclosure::read)
            .ok_or("it is no announcement")?;
        if charter.class.stated.is_none() {
            // An earlier release made it, and stated no period.
            let last = self.held[0].papers(store)?.charter.class;
            let kept = last
                .stated
                .filter(|_| last.period_s == charter.class.period_s);
            charter.class.stated = kept.map(|it| Stated::period(it.period_s));
        }
        let mut recipient = self.held[0].recipient.clone();
        let secrets = recipient.open(charter.epoch, &enclosure, &[]);
        let patched = |it: &Held| enclosure.terrain(&it.papers(store).ok()?.terrain?);
        let papers = Papers {
            charter,
            terrain: self.held.iter().find_map(patched),
            announcement,
            rest: trailer.rest,
            rests: trailer.rests,
            has_checked_rows: trailer.has_checked_rows,
            table_history: trailer.table_history,
            timetable: trailer.timetable,
            reports: trailer.reports,
        };
        // A rival's papers may be in the place of the new ones.
        if self.held.len() > 1 {
            self.keep_only(0, vault, store)?;
        }
        let mut held = papers.save(store, secrets.map(|it| it.0), recipient)?;
        (held.keys).take_if(|_| papers.fleet(self.id, catalog).is_err());
        self.held.push(held);
        vault.save(self)
    }

    /// Saves itself with the epoch at `place` in force, and no other.
    pub fn keep_only(
        &mut self,
        place: usize,
        vault: &mut Vault<impl Nor>,
        store: &FlashStore<impl Nor>,
    ) -> Result<(), Error> {
        let kept = vec![self.held.remove(place)];
        let ended = core::mem::replace(&mut self.held, kept);
        vault.save(self)?;
        let papers = ended
            .iter()
            .map(|it| ((PAPERS, it.link.number.into()), &[][..]));
        // Papers that stay cost only room.
        _ = store.commit(papers.collect());
        Ok(())
    }
}

fn read(signed: &[u8]) -> Option<Successor> {
    Enclosure::read(signed).map(|(charter, _, trailer)| Successor::of(&charter, &trailer))
}
