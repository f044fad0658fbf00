//! A rover's side of the fence: it seals all that it hands to relays, and opens what they bring.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::dispatches::Dispatch;
use super::entry::{Standing, bid_field, clear};
use super::orders;
use super::rows::{Row, Rows, rovers};
use super::sealed::{SealedEntry, SealedProposal, SealedState, mark_of, voters, words};
use super::{Batch, Bundle, Entry, Proposal, Snapshot, count};
use crate::algorithms::{Values, sealed_widths, term_field};
use crate::crypto::rows::RowKey;
use crate::fleet::lengths::sealed::{BUNDLE_STEP, RECEIPTS_STEP, STATE_HEAD_LEN};
use crate::wire::bits::{BitReader, BitWriter};
use crate::{FieldKind, Fleet, Keys, Run, StationId};

const FIELDS_FIT: &str = "a fleet's class has room for its fields";

/// It is the same at every rover of an epoch.
#[derive(Clone)]
pub(crate) struct RowCipher {
    fleet: Arc<Fleet>,
    sealed: Arc<Fleet>,
    key: Arc<RowKey>,
    /// The bits that each field takes in a sealed block.
    widths: Vec<u32>,
    /// The aliases by id, and the ids by alias.
    tables: Arc<[Vec<StationId>; 2]>,
}

/// What a sealed message is, so that none opens as another.
#[derive(Clone, Copy)]
enum Kind {
    State,
    Bundle,
    Results,
}

/// Follows the run in a sealed state, which makes each differ from the last.
type State = (Vec<Vec<u8>>, Vec<Dispatch>);

impl RowCipher {
    /// None at a relay.
    pub fn new(fleet: &Arc<Fleet>, keys: &Keys) -> Option<RowCipher> {
        let key = Arc::new(RowKey::new(fleet, keys)?);
        Some(RowCipher {
            tables: fleet.shared(&key.id(), || Arc::new(aliases(fleet, &key))),
            widths: sealed_widths(fleet.fields(), fleet.needs()),
            fleet: fleet.clone(),
            sealed: fleet.sealed(),
            key,
        })
    }

    /// The id under which relays know rover `id`. The census's ties go to the lowest id, so with true ids
    /// the list of members would name the coordinator.
    pub fn alias(&self, id: StationId) -> StationId {
        *self.tables[0].get(usize::from(id)).unwrap_or(&id)
    }

    pub fn id_of(&self, alias: StationId) -> StationId {
        *self.tables[1].get(usize::from(alias)).unwrap_or(&alias)
    }

    /// The row that rover `id` sends in `run`, and its bundle after its bid.
    pub fn seal_entry(
        &self,
        id: StationId,
        run: Run,
        entry: &Entry,
        bundle: Option<&Bundle>,
    ) -> (Vec<u8>, Option<(u32, Vec<u8>)>) {
        let bundle = bundle.zip(bid_field(&self.fleet)).map(|(it, field)| {
            let widest = self.widest_id();
            let padded = len_of(&(run, widest, it.with_only(widest))).next_multiple_of(BUNDLE_STEP);
            let bytes = self.seal(Kind::Bundle, &(run, id, it), padded);
            // A plain bid has bits of the orders' hash.
            (orders::with_lot(entry.values[field], bytes[0]), bytes)
        });
        let values = self.seal_values(tweak(id, Some(run), false), entry.values);
        let row = SealedEntry {
            entry: Entry { values, ..*entry },
            bid: bundle.as_ref().map_or(0, |it| it.0),
        };
        let row = row.to_bytes(&self.fleet, &self.sealed, run);
        let bundle = bundle.map(|(bid, bytes)| (bid, [&bytes[..], &mark_of(&row)].concat()));
        (row, bundle)
    }

    /// The whole snapshot, for a fence that lacks it. Every holder makes the same bytes.
    pub fn seal_snapshot(&self, snapshot: &Snapshot) -> Vec<u8> {
        self.shared(&snapshot.to_bytes(&self.fleet), || {
            let seal = |id, row: Row| self.seal_values(tweak(id, snapshot.run(), true), row.values);
            let sealed = translated(snapshot, &self.sealed, |id| self.alias(id), seal);
            let head = (
                snapshot.run(),
                SealedState::Settled(self.seal_state(snapshot)),
            );
            let head = postcard::to_allocvec(&head).expect("plain data");
            [head, sealed.to_bytes(&self.sealed)].concat()
        })
    }

    /// The part of a snapshot that no relay can work out from its proposal.
    pub fn seal_state(&self, snapshot: &Snapshot) -> Vec<u8> {
        let (class, names) = (self.fleet.class(), &self.fleet.needs().states);
        let state = |name| snapshot.states.get(name).cloned().unwrap_or_default();
        let state: State = (
            names.iter().map(state).collect(),
            snapshot.dispatches.clone(),
        );
        let receipts = (snapshot.dispatches.iter()).map(|it| it.with_only(self.widest_id()));
        let receipts = len_of(&Vec::from_iter(receipts));
        let receipts =
            usize::from(class.order_bytes > 0) * receipts.next_multiple_of(RECEIPTS_STEP);
        let padded = STATE_HEAD_LEN + class.state_bytes + receipts;
        self.seal(Kind::State, &(snapshot.run(), state), padded)
    }

    /// None if the proposal lacks its state, unless the rover's `own` snapshot is its base.
    pub fn open_proposal(&self, bytes: &[u8], own: &Snapshot) -> Option<Proposal> {
        let (fleet, read) = (
            &*self.fleet,
            SealedProposal::from_bytes(&self.fleet, &self.sealed, bytes)?,
        );
        let (enclosed, run) = (&read.enclosures, read.proposal.run());
        let opened = self.shared(bytes, || self.open_rows(&read).map(Arc::new))?;
        let (mut proposal, standings) = (opened.0.clone(), &opened.1);
        let names = || fleet.needs().states.iter().cloned();
        let (state, season, unsettled) = match &enclosed.state {
            SealedState::Missing => (None, enclosed.base_season, &[][..]),
            SealedState::Settled(bytes) => (Some(&bytes[..]), enclosed.base_season, &[][..]),
            SealedState::Unsettled {
                bytes,
                season,
                runs,
            } => (Some(&bytes[..]), *season, &runs[..]),
        };
        let (mut states, dispatches) = match (state, enclosed.base) {
            (Some([]), _) | (_, None) => Default::default(),
            (Some(state), _) => {
                let (_, (states, dispatches)): (Option<Run>, State) =
                    self.open(Kind::State, state)?;
                (names().zip(states).collect(), dispatches)
            }
            (None, base) if own.page() == base => (own.states.clone(), own.dispatches.clone()),
            (None, _) => return None,
        };
        states.retain(|_, _| proposal.snapshot.season() == season);
        let state = |name| states.remove_entry(&name).unwrap_or((name, Vec::new()));
        (proposal.snapshot.states, proposal.snapshot.dispatches) =
            (names().map(state).collect(), dispatches);
        proposal.owe_steps(unsettled);
        if let Some(&last) = unsettled
            .iter()
            .max()
            .filter(|_| bid_field(fleet).is_some())
        {
            proposal.snapshot.forget_withdrawals_of(last);
        }
        (proposal.snapshot).confirm(fleet, proposal.follows, standings);
        for bytes in &enclosed.bundles {
            let opened: Option<(Run, StationId, Bundle)> = self.open(Kind::Bundle, bytes);
            if let Some((_, from, bundle)) = opened.filter(|it| it.0 == run) {
                proposal.carry(from, &bundle);
            }
        }
        if enclosed.is_brief {
            proposal.snapshot.forget_dispatches_but(proposal.follows);
        }
        Some(proposal)
    }

    fn open_rows(&self, read: &SealedProposal) -> Option<(Proposal, Vec<(StationId, Standing)>)> {
        let (fleet, handed, run) = (&*self.fleet, read.enclosures.handed, read.proposal.run());
        let mut standings = Standing::unpack(fleet, run, &read.enclosures.standings)?;
        let mut proposal = read.proposal.clone();
        (standings.iter_mut()).for_each(|it| it.0 = self.id_of(it.0));
        (proposal.claims.iter_mut()).for_each(|it| it.0 = self.id_of(it.0));
        proposal.claims.sort_unstable();
        let term = term_field(fleet.fields(), fleet.needs());
        let open = |alias, row: Row| {
            let (id, written) = (self.id_of(alias), row.name.run);
            let mut values = self.open_values(
                tweak(id, written.max(handed), written <= handed),
                row.values,
            );
            if written != Some(run) {
                clear(&mut values, fleet.fields(), FieldKind::Memo);
            } else if let Some(term) = term.filter(|&it| values[it] != 0) {
                let own = standings.iter().find(|it| it.0 == id);
                values[term] = own.map_or(0, |it| it.1.commits);
            }
            values
        };
        proposal.snapshot = translated(&proposal.snapshot, fleet, |it| self.id_of(it), open);
        Some((proposal, standings))
    }

    /// Results for rovers that missed them. The batch has padded each.
    pub fn seal_results(&self, batch: &Batch) -> Vec<u8> {
        self.seal(Kind::Results, batch, 0)
    }

    pub fn open_results(&self, bytes: &[u8]) -> Option<Batch> {
        self.open(Kind::Results, bytes)
    }

    fn seal_values(&self, tweak: Tweak, values: Values) -> Values {
        let mut block = vec![0; self.fleet.class().sealed_lengths().values];
        let mut bits = BitWriter::new(&mut block);
        for (value, &width) in values.into_iter().zip(&self.widths) {
            bits.put(u64::from(value).min((1 << width) - 1), width);
        }
        bits.finish().expect(FIELDS_FIT);
        words(&self.key.encipher(&tweak, &block))
    }

    fn open_values(&self, tweak: Tweak, words: Values) -> Values {
        let (words, len) = (
            words.map(u32::to_le_bytes),
            self.fleet.class().sealed_lengths().values,
        );
        let block = self.key.decipher(&tweak, &words.as_flattened()[..len]);
        let mut bits = BitReader::new(&block);
        let mut take = |&width| bits.take(width).expect(FIELDS_FIT) as u32;
        core::array::from_fn(|field| self.widths.get(field).map_or(0, &mut take))
    }

    /// A low id takes fewer bytes than a high one. Relays see every length, so each is worked out with this id for all.
    fn widest_id(&self) -> StationId {
        self.fleet.class().stations as StationId
    }

    fn seal(&self, kind: Kind, value: &impl Serialize, padded: usize) -> Vec<u8> {
        let mut bytes = postcard::to_allocvec(value).expect("plain data");
        bytes.resize(bytes.len().max(padded), 0);
        self.key.seal(kind as u64, bytes)
    }

    fn open<T: DeserializeOwned>(&self, kind: Kind, bytes: &[u8]) -> Option<T> {
        postcard::from_bytes(&self.key.open(kind as u64, bytes)?).ok()
    }

    /// `read` must depend on nothing but the fleet, the key and `bytes`.
    fn shared<T: Clone + Send + Sync + 'static>(&self, bytes: &[u8], read: impl Fn() -> T) -> T {
        self.fleet.shared(&[&self.key.id(), bytes].concat(), read)
    }
}

fn len_of(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("plain data")
}

type Tweak = [u8; 7];

/// A row of a snapshot that is handed in gets another tweak than its entry had. Otherwise the one row that had
/// changed since would show whose memo was cleared.
fn tweak(id: StationId, run: Option<Run>, is_handed: bool) -> Tweak {
    let ([a, b], [c, d, e, f]) = (id.to_le_bytes(), (count(run) as u32).to_le_bytes());
    [a, b, c, d, e, f, is_handed.into()]
}

/// A keyed shuffle of each group of rovers whose votes count alike, so a quorum of aliases is one of ids.
fn aliases(fleet: &Fleet, key: &RowKey) -> [Vec<StationId>; 2] {
    let mut ids = Vec::from_iter(voters(fleet));
    let membership = |id: StationId| {
        fleet.link().rovers[usize::from(id)]
            .as_ref()
            .map(|it| (it.since, it.gap))
    };
    ids.sort_by_key(|&id| membership(id));
    // A microcontroller has no room for every rover's whole lot.
    let start = |id| key.lot(id).first_chunk::<3>().copied();
    let mut shuffled = Vec::from_iter(ids.iter().map(|&id| (id, start(id))));
    shuffled.sort_unstable_by(|a, b| {
        let order = (membership(a.0), a.1).cmp(&(membership(b.0), b.1));
        order.then_with(|| key.lot(a.0).cmp(&key.lot(b.0)))
    });
    let mut tables = [(); 2].map(|()| Vec::from_iter(0..fleet.class().stations as StationId));
    for (id, (alias, _)) in ids.into_iter().zip(shuffled) {
        (tables[0][usize::from(id)], tables[1][usize::from(alias)]) = (alias, id);
    }
    tables
}

/// `snapshot` with no state, and with the rows of `fleet`: each under another id, and with other `values`.
fn translated(
    snapshot: &Snapshot,
    fleet: &Fleet,
    renamed: impl Fn(StationId) -> StationId,
    values: impl Fn(StationId, Row) -> Values,
) -> Snapshot {
    let (strays, mut copy) = (snapshot.rows.strays(fleet), snapshot.clone());
    (copy.states, copy.dispatches) = Default::default();
    (copy.handovers.iter_mut()).for_each(|it| it.id = renamed(it.id));
    copy.rows = Rows::new(fleet, &strays);
    for id in rovers(fleet).chain(strays) {
        let mut row = snapshot.row(id);
        if row.name.run.is_some() || row.values != Values::default() {
            row.values = values(id, row);
        }
        copy.rows.set(renamed(id), row);
    }
    copy
}
