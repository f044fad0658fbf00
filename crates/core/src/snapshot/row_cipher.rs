//! A rover's side of the fence: it seals all that it hands to relays, and opens what they bring.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::dispatches::Dispatch;
use super::enclosed::{Enclosed, Role, mark_of};
use super::entry::{Standing, bid_field, clear};
use super::orders::{self, Brought, Note};
use super::rows::{Rows, makeup_at, makeup_of, rovers};
use super::sealed::{Enclosures, SealedEntry, SealedProposal, Step, words};
use super::settle::{Arrears, Owed, Receipts};
use super::unread::{Absences, Covering, Uncovered, tally_of};
use super::{Batch, Bundle, Entry, Page, Proposal, Snapshot, count, len_of};
use crate::algorithms::{Values, term_field};
use crate::basics::IS_SMALL;
use crate::crypto::rows::RowKey;
use crate::fleet::lengths::room::{MAKEUP_BITS, tallies};
use crate::fleet::lengths::rows::{BITS_A_MAKEUP, CHECK_LEN};
use crate::fleet::lengths::sealed::{BUNDLE_STEP, RECEIPTS_STEP, STATE_HEAD_LEN};
use crate::fleet::table_history::RowLayout;
use crate::wire::bits::{BitReader, BitWriter};
use crate::{FieldKind, Fleet, Keys, RowSize, Run, StationId};

const FIELDS_FIT: &str = "a fleet's class has room for its fields";

/// Ends a full row as it is enciphered. One altered row in 65,536 opens with it.
const CHECK: [u8; CHECK_LEN] = [u8::MAX; CHECK_LEN];

const MAKEUPS_A_BYTE: usize = (u8::BITS / MAKEUP_BITS) as usize;

/// It is the same at every rover of an epoch.
#[derive(Clone)]
pub(crate) struct RowCipher {
    fleet: Arc<Fleet>,
    sealed: Arc<Fleet>,
    own: Arc<Sealing>,
    /// The aliases by id, and the ids by alias.
    tables: Arc<[Vec<StationId>; 2]>,
}

/// How one epoch seals.
struct Sealing {
    key: RowKey,
    layout: RowLayout,
    size: RowSize,
    needs_check: bool,
    /// A bit for each of those that is a tally.
    tallies: u16,
    /// The place of each of the layout's fields among the fleet's present ones.
    places: Vec<Option<usize>>,
}

/// What a sealed message is, so that none opens as another.
#[derive(Clone, Copy)]
enum Kind {
    State,
    Bundle,
    Results,
}

/// The run that left it, which makes each differ from the last, its season, and then what it is for.
type State = (Option<Run>, u32, Vec<Vec<u8>>, Vec<Dispatch>);

impl RowCipher {
    /// None at a relay.
    pub fn new(fleet: &Arc<Fleet>, keys: &Keys) -> Option<RowCipher> {
        let key = RowKey::new(fleet, keys)?;
        Some(RowCipher {
            tables: fleet.shared(&key.id(), || {
                Arc::new(aliases(fleet, &key.of_epoch(fleet, 0)))
            }),
            own: Arc::new(Sealing::new(fleet, key, fleet.epoch())),
            fleet: fleet.clone(),
            sealed: fleet.sealed(),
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
            let bytes = self.seal_bundle(id, run, it, BUNDLE_STEP);
            // A plain bid has bits of the orders' hash.
            (orders::with_lot(entry.values[field], bytes[0]), bytes)
        });
        let values = (self.own).seal_values(
            tweak(self.alias(id), Some(run), false),
            (entry.values, entry.makeup),
        );
        let row = SealedEntry {
            entry: Entry {
                values,
                makeup: 0,
                ..*entry
            },
            bid: bundle.as_ref().map_or(0, |it| it.0),
            joined: self.fleet.joined(id),
        };
        let row = row.to_bytes(&self.fleet, &self.sealed, run);
        let bundle = bundle.map(|(bid, bytes)| (bid, [&bytes[..], &mark_of(&row)].concat()));
        (row, bundle)
    }

    /// Each letter and note of an urgent `bundle` that goes with this `row`, so that none waits for another.
    pub fn seal_urgent(
        &self,
        id: StationId,
        run: Run,
        row: &[u8],
        bundle: &Bundle,
    ) -> Vec<Vec<u8>> {
        let letters = bundle
            .letters
            .iter()
            .map(|it| (vec![it.clone()], Vec::new()));
        let notes = bundle.notes.iter().map(|&it| (Vec::new(), vec![it]));
        Vec::from_iter(letters.chain(notes).map(|(letters, notes)| {
            let alone = Bundle {
                letters,
                notes,
                ..Bundle::default()
            };
            [
                &self.seal_bundle(id, run, &alone, BUNDLE_STEP / 2)[..],
                &mark_of(row),
            ]
            .concat()
        }))
    }

    fn seal_bundle(&self, id: StationId, run: Run, it: &Bundle, step: usize) -> Vec<u8> {
        let widest = self.widest_id();
        let len = len_of(&(run, widest, it.with_only(widest), &it.carried));
        let padded = len.next_multiple_of(step);
        (self.own).seal(Kind::Bundle, &(run, id, it, &it.carried), padded)
    }

    /// It comes after its sender.
    fn open_bundle(&self, enclosed: &Enclosed) -> Option<(StationId, Bundle)> {
        let mut bytes =
            (self.sealing(enclosed.epoch).key).open(Kind::Bundle as u64, &enclosed.bytes)?;
        // A stored bundle of repeats may end with the length of its runs.
        bytes.push(0);
        let (run, from, bundle, carried): (Run, _, Bundle, _) =
            postcard::from_bytes(&bytes).ok()?;
        (run == enclosed.run).then_some((from, Bundle { carried, ..bundle }))
    }

    /// The letters in those `bundles` that are from `after` a run, oldest first. It leaves out what is withdrawn, and
    /// what comes from hardware that has since been shut out.
    pub fn open_letters(&self, bundles: &[Enclosed], after: Option<Run>) -> Vec<Brought> {
        let mut heard: Vec<Brought> = Vec::new();
        for enclosed in bundles.iter().filter(|it| Some(it.run) > after) {
            let is_trusted =
                |id| self.fleet.is_rover(id) && self.fleet.joined(id) <= enclosed.epoch;
            let Some((from, bundle)) = self.open_bundle(enclosed).filter(|it| is_trusted(it.0))
            else {
                continue;
            };
            let runs = (bundle.carried.into_iter()).chain(core::iter::repeat(enclosed.run));
            heard.extend(
                (bundle.letters.into_iter().zip(runs)).map(|(letter, run)| Brought {
                    from,
                    letter,
                    offered: enclosed.run,
                    carried: (enclosed.role != Role::Heard).then_some(run),
                }),
            );
            heard.retain(|it| {
                let content = it.letter.content();
                it.from != from || !bundle.notes.contains(&Note::Withdrawal { content })
            });
        }
        heard
    }

    /// The whole snapshot, for a fence that has lost it or never had it. Every holder makes the same bytes.
    pub fn seal_snapshot(&self, snapshot: &Snapshot) -> Vec<u8> {
        self.shared(&snapshot.to_bytes(&self.fleet), || {
            let mut sealed = renamed(snapshot, &self.sealed, |id| self.alias(id));
            for id in snapshot.ids().filter(|&id| has_values(snapshot, id)) {
                let (alias, mut row) = (self.alias(id), snapshot.row(id));
                let plain = (row.values, core::mem::take(&mut row.makeup));
                row.values = (self.own).seal_values(tweak(alias, snapshot.run(), true), plain);
                sealed.rows.set(alias, row);
            }
            sealed.rows.mark_salts(sealed.ids());
            let epoch = self.fleet.epoch();
            let enclosures = Enclosures {
                epoch,
                handed: snapshot.run().map(|run| Page { epoch, run }),
                state: Some((epoch, self.sealed_state(snapshot))),
                ..Enclosures::default()
            };
            let proposal = SealedProposal {
                snapshot: sealed,
                follows: None,
                relays_down: Vec::new(),
                enclosures,
            };
            proposal.to_bytes(&self.sealed)
        })
    }

    /// The part of a snapshot that no relay can work out, after the last run that changed it. None before any.
    pub fn seal_state(&self, snapshot: &Snapshot) -> Option<(Run, Vec<u8>)> {
        let run = snapshot.last_counted()?;
        let member = snapshot
            .ids()
            .find(|&id| snapshot.rows.run(id) == Some(run))?;
        let epoch = snapshot.row(member).name.epoch;
        let page = postcard::to_allocvec(&Page { epoch, run }).expect("plain data");
        Some((run, [page, self.sealed_state(snapshot)].concat()))
    }

    /// It leaves out the receipts that could never fit a proposal.
    fn sealed_state(&self, snapshot: &Snapshot) -> Vec<u8> {
        let (class, mut snapshot) = (self.fleet.class(), snapshot.clone());
        let (lengths, run) = (self.fleet.sealed_lengths(), snapshot.last_counted());
        let receipts_len = |it: &Snapshot| {
            let receipts = it
                .dispatches
                .iter()
                .map(|it| it.with_only(self.widest_id()));
            let len = len_of(&Vec::from_iter(receipts)).next_multiple_of(RECEIPTS_STEP);
            len * usize::from(class.order_bytes > 0)
        };
        for kept in [run, None] {
            if receipts_len(&snapshot) > lengths.receipts {
                snapshot.forget_dispatches_but(kept);
            }
        }
        let padded = STATE_HEAD_LEN + class.state_bytes + receipts_len(&snapshot);
        let state = |name| snapshot.states.get(name).cloned().unwrap_or_default();
        let states = self.own.layout.states.iter().map(state).collect();
        let state: State = (run, snapshot.season(), states, snapshot.dispatches);
        self.own.seal(Kind::State, &state, padded)
    }

    /// It needs nothing that the rover has held before. None if a row of its season fails its check, until that
    /// row's rover has written it again.
    pub fn open_proposal(&self, bytes: &[u8]) -> Option<Proposal> {
        self.shared(bytes, || {
            let read = SealedProposal::from_bytes(&self.fleet, bytes)?;
            let (enclosed, run) = (&read.enclosures, read.snapshot.run()?);
            let ((mut snapshot, mut is_whole), mut arrears) =
                (self.open_rows(&read)?, Arrears::default());
            if let Some((epoch, bytes)) = &enclosed.state {
                let (sealing, states) = (self.sealing(*epoch), &mut snapshot.states);
                // A state that a relay has garbled would otherwise stop every run.
                let state: State = sealing.open(Kind::State, bytes).unwrap_or_default();
                states.extend(sealing.layout.states.iter().cloned().zip(state.2));
                (arrears.season, snapshot.dispatches) = (state.1, state.3);
            }
            let state = |name: &_| {
                (
                    Clone::clone(name),
                    snapshot.states.remove(name).unwrap_or_default(),
                )
            };
            snapshot.states = self.own.layout.states.iter().map(state).collect();
            let mut proposal = read.proposal(&self.fleet, snapshot);
            let mut unread = Vec::new();
            for step in &enclosed.steps {
                let (receipts, owed) =
                    self.open_step(step, &enclosed.bundles, &mut proposal.snapshot, run)?;
                if step.page.run == run {
                    (proposal.letters, proposal.notes) = (owed.letters, owed.notes);
                    arrears.own = Some(receipts);
                } else {
                    is_whole &= !owed.is_garbled;
                    let absences = self.open_setting(step, enclosed, &owed, &proposal.snapshot);
                    unread.extend(absences.filter(|_| is_whole));
                    arrears.earlier.push((receipts, owed));
                }
            }
            arrears.forgotten = enclosed.forgotten;
            proposal.owe(&self.fleet, arrears, &unread);
            Some(proposal)
        })
    }

    /// The bundles at the end of a proposal, and the run of its first step.
    pub fn enclosed_in(&self, bytes: &[u8]) -> Option<(Vec<Enclosed>, Option<Run>)> {
        let enclosures = &SealedProposal::from_bytes(&self.fleet, bytes)?.enclosures;
        let first_step = enclosures.steps.first().map(|it| it.page.run);
        Some((enclosures.bundles.clone(), first_step))
    }

    /// The rows that a step has written still have their memos. They come with whether all have passed their checks.
    fn open_rows(&self, read: &SealedProposal) -> Option<(Snapshot, bool)> {
        let (sealed, enclosed) = (&read.snapshot, &read.enclosures);
        let mut snapshot = renamed(sealed, &self.fleet, |alias| self.id_of(alias));
        let handed = |alias| (enclosed.handed).filter(|it| sealed.rows.run(alias) <= Some(it.run));
        let epoch =
            |alias| handed(alias).map_or_else(|| sealed.row(alias).name.epoch, |it| it.epoch);
        let mut is_whole = true;
        let aliases = || sealed.ids().filter(|&it| has_values(sealed, it));
        for sealed_in in BTreeSet::from_iter(aliases().map(epoch)) {
            let sealing = self.sealing(sealed_in);
            for alias in aliases().filter(|&it| epoch(it) == sealed_in) {
                let (mut row, handed) = (sealed.row(alias), handed(alias).map(|it| it.run));
                let tweak = tweak(alias, handed.or(row.name.run), handed.is_some());
                // Only an earlier run can have sealed a row with no check.
                if row.name.run == sealed.run() && sealing.lacks_due_check(row.values) {
                    return None;
                }
                let is_closed = row.name.run < sealed.season_from();
                let values = match is_closed {
                    true => sealing.open_any_values(tweak, row.values),
                    false => sealing.open_values(tweak, row.values),
                };
                is_whole &= values.is_some();
                (row.values, row.makeup) = values.or(is_closed.then(Plain::default))?;
                row.claim_salt = snapshot.row(self.id_of(alias)).claim_salt;
                if !(enclosed.steps.iter()).any(|it| Some(it.page.run) == row.name.run) {
                    clear(&mut row.values, self.fleet.fields(), FieldKind::Memo);
                }
                snapshot.rows.set(self.id_of(alias), row);
            }
        }
        Some((snapshot, is_whole))
    }

    /// Completes the terms of its members. If it is from before `now`, it takes their memos out of the `snapshot`.
    fn open_step(
        &self,
        step: &Step,
        bundles: &[Enclosed],
        snapshot: &mut Snapshot,
        now: Run,
    ) -> Option<(Receipts, Owed)> {
        let (fleet, run, sealing) = (&*self.fleet, step.page.run, self.sealing(step.page.epoch));
        let entrants = Standing::unpack(run, &step.standings)?;
        // Only orders need the list, and a microcontroller has little room.
        let (has_orders, mut standings) = (bid_field(fleet).is_some(), Vec::new());
        let mut owed = Owed {
            run,
            season: step.season,
            states: sealing.layout.states.clone(),
            ..Owed::default()
        };
        let term = term_field(fleet.fields(), fleet.needs());
        for (alias, standing) in entrants {
            let id = self.id_of(alias);
            let mut row = snapshot.ids().contains(&id).then(|| snapshot.row(id))?;
            let displaced = step.displaced.get(alias);
            standings.extend(has_orders.then_some((id, standing)));
            let values = match displaced {
                Some(it) => sealing
                    .open_values(tweak(alias, Some(run), false), words(it))
                    .map(|it| it.0),
                None => (row.name.run == Some(run)).then_some(row.values),
            };
            let Some(mut values) = values else {
                owed.is_garbled |= displaced.is_some();
                continue;
            };
            if let Some(term) = term.filter(|&it| values[it] != 0) {
                values[term] = standing.commits;
            }
            if run < now {
                owed.members.push(id);
                owed.inputs.extend(&values[..fleet.fields().len()]);
                clear(&mut values, fleet.fields(), FieldKind::Memo);
            }
            if displaced.is_none() && values != row.values {
                row.values = values;
                snapshot.rows.set(id, row);
            }
        }
        let own = (bundles.iter()).filter(|it| it.run == run && it.role != Role::Heard);
        for (from, mut bundle) in own.filter_map(|it| self.open_bundle(it)) {
            let is_heard = |to| standings.iter().any(|it| Some(it.0) == to);
            (bundle.letters).retain(|it| bundle.carried.is_empty() || is_heard(it.to));
            (owed.letters).extend(bundle.letters.into_iter().map(|it| (from, it)));
            (owed.notes).extend(bundle.notes.into_iter().map(|it| (from, it)));
        }
        let receipts = Receipts {
            follows: step.follows,
            after: step.after,
            standings,
            is_brief: step.is_brief,
        };
        Some((receipts, owed))
    }

    /// That of an earlier `step`, if it has kept one whose rows open.
    fn open_setting(
        &self,
        step: &Step,
        enclosed: &Enclosures,
        owed: &Owed,
        snapshot: &Snapshot,
    ) -> Option<Absences> {
        let setting = step.setting.as_ref()?;
        let rows = snapshot.ids().map(|id| snapshot.row(id));
        let absent = rows.filter(|it| setting.has_absent(step.page.run, it));
        let mut members = owed.members.clone();
        members.sort_unstable();
        let (covered, uncovered) = match &setting.covering {
            Covering::Rows(rows) => (&rows[..], None),
            // It leaves that to the other rovers.
            Covering::Names(_) if IS_SMALL => return None,
            &Covering::Names(names) => {
                let is_later = |id: &StationId| snapshot.rows.run(*id) > Some(step.page.run);
                let was_absent = |id: &StationId| members.binary_search(id).is_err();
                let uncovered = Uncovered {
                    names,
                    ids: snapshot.ids().filter(is_later).filter(was_absent).collect(),
                    season_from: setting.season_from,
                };
                (&[][..], Some(uncovered))
            }
        };
        let covered = covered.iter().map(|it| {
            let handed = enclosed.handed.filter(|handed| it.page.run <= handed.run);
            let Page { epoch, run } = handed.unwrap_or(it.page);
            let tweak = tweak(it.alias, Some(run), handed.is_some());
            Some(self.sealing(epoch).open_values(tweak, words(&it.block))?.0)
        });
        let tallies = (absent.map(|it| Some(it.values)).chain(covered))
            .map(|it| it.map(|values| tally_of(&self.fleet, values)));
        setting.opened(
            &self.fleet,
            step.page,
            &members,
            (tallies.sum::<Option<_>>()?, uncovered),
        )
    }

    /// Results for rovers that missed them. The batch has padded each.
    pub fn seal_results(&self, batch: &Batch) -> Vec<u8> {
        self.own.seal(Kind::Results, batch, 0)
    }

    pub fn open_results(&self, bytes: &[u8]) -> Option<Batch> {
        self.own.open(Kind::Results, bytes)
    }

    fn sealing(&self, epoch: u32) -> Arc<Sealing> {
        match epoch == self.fleet.epoch() {
            true => self.own.clone(),
            false => Sealing::new(
                &self.fleet,
                self.own.key.of_epoch(&self.fleet, epoch),
                epoch,
            )
            .into(),
        }
    }

    /// A low id takes fewer bytes than a high one. Relays see every length, so each is worked out with this id for all.
    fn widest_id(&self) -> StationId {
        self.fleet.class().stations as StationId
    }

    /// `read` must depend on nothing but the fleet, the key and `bytes`.
    fn shared<T: Clone + Send + Sync + 'static>(&self, bytes: &[u8], read: impl Fn() -> T) -> T {
        match self.fleet.commons {
            Some(_) => (self.fleet).shared(&[&self.own.key.id(), bytes].concat(), read),
            None => read(),
        }
    }
}

impl Sealing {
    fn new(fleet: &Fleet, key: RowKey, epoch: u32) -> Sealing {
        let layout = fleet.row_layout(epoch);
        let place = |(name, _): &_| fleet.fields().iter().position(|it| it.name == *name);
        let places = layout.fields.iter().map(place).collect();
        Sealing {
            key,
            layout,
            size: fleet.row_size(),
            needs_check: fleet.has_checked_rows,
            tallies: tallies(fleet.fields()).map(|it| 1 << it).sum(),
            places,
        }
    }

    fn seal_values(&self, tweak: Tweak, (values, makeup): Plain) -> Values {
        let mut block = vec![0; self.layout.len];
        let mut bits = BitWriter::new(&mut block);
        for (value, &(_, width)) in values.into_iter().zip(&self.layout.fields) {
            bits.put(u64::from(value).min((1 << width) - 1), width);
        }
        bits.finish().expect(FIELDS_FIT);
        let len = self.layout.len;
        block.resize(self.size.sealed_len(len), 0);
        if let Some((packed, check)) = block[len..].split_last_chunk_mut() {
            for (at, place) in self.tallies() {
                packed[at / MAKEUPS_A_BYTE] |=
                    makeup_at(makeup_of(makeup, place), at % MAKEUPS_A_BYTE) as u8;
            }
            *check = CHECK;
        }
        words(&walk(block, len, |it| self.key.encipher(&tweak, it)))
    }

    /// Each tally's place in the makeup of a row's tail, and among the fleet's fields. Narrow tallies may share
    /// the first, and each then has the bits of both.
    fn tallies(&self) -> impl Iterator<Item = (usize, usize)> {
        let mut end = 0;
        let fields = self.layout.fields.iter().zip(&self.places);
        fields.filter_map(move |(&(_, width), place)| {
            end += width;
            let place = place.filter(|it| self.tallies >> it & 1 == 1)?;
            Some((((end - width) / BITS_A_MAKEUP) as usize, place))
        })
    }

    /// The sealed block in a row's `words`. One with a tail never has only zeros in its place.
    fn block_in(&self, words: Values) -> Vec<u8> {
        let (len, mut block) = (self.layout.len, words.map(u32::to_le_bytes).concat());
        block.truncate(RowSize::Full.sealed_len(len));
        if block[len..].iter().all(|&it| it == 0) {
            block.truncate(len);
        }
        block
    }

    fn lacks_due_check(&self, words: Values) -> bool {
        self.block_in(words).len() < self.size.sealed_len(self.layout.len)
    }

    /// None if they fail their check, or lack one that every row of this season has.
    fn open_values(&self, tweak: Tweak, words: Values) -> Option<Plain> {
        let is_cut = self.needs_check && self.lacks_due_check(words);
        self.open_any_values(tweak, words).filter(|_| !is_cut)
    }

    /// The same for a row of any season.
    fn open_any_values(&self, tweak: Tweak, words: Values) -> Option<Plain> {
        let len = self.layout.len;
        let block = walk(self.block_in(words), len, |it| {
            self.key.decipher(&tweak, it)
        });
        let mut makeup = 0;
        if let Some((packed, &check)) = block[len..].split_last_chunk() {
            (check == CHECK).then_some(())?;
            for (at, place) in self.tallies() {
                makeup |= makeup_at(
                    makeup_of(packed[at / MAKEUPS_A_BYTE].into(), at % MAKEUPS_A_BYTE),
                    place,
                );
            }
        }
        let (mut bits, mut values) = (BitReader::new(&block), Values::default());
        for (&(_, width), place) in self.layout.fields.iter().zip(&self.places) {
            let value = bits.take(width).expect(FIELDS_FIT) as u32;
            place.inspect(|&it| values[it] = value);
        }
        Some((values, makeup))
    }

    fn seal(&self, kind: Kind, value: &impl Serialize, padded: usize) -> Vec<u8> {
        let mut bytes = postcard::to_allocvec(value).expect("plain data");
        bytes.resize(bytes.len().max(padded), 0);
        self.key.seal(kind as u64, bytes)
    }

    fn open<T: DeserializeOwned>(&self, kind: Kind, bytes: &[u8]) -> Option<T> {
        postcard::from_bytes(&self.key.open(kind as u64, bytes)?).ok()
    }
}

/// Applies a permutation of blocks until what follows the first `len` bytes, if anything does, is not all zeros.
/// That is a permutation of such blocks, known as cycle walking, and nearly always takes one step.
fn walk(mut block: Vec<u8>, len: usize, step: impl Fn(&[u8]) -> Vec<u8>) -> Vec<u8> {
    loop {
        block = step(&block);
        if block.len() == len || block[len..].iter().any(|&it| it != 0) {
            return block;
        }
    }
}

/// A row's values, and its [makeup](super::rows::Row::makeup).
type Plain = (Values, u32);

type Tweak = [u8; 7];

/// A row of a snapshot that is handed in gets another tweak than its entry had. Otherwise the one row that had
/// changed since would show whose memo was cleared.
fn tweak(alias: StationId, run: Option<Run>, is_handed: bool) -> Tweak {
    let ([a, b], [c, d, e, f]) = (alias.to_le_bytes(), (count(run) as u32).to_le_bytes());
    [a, b, c, d, e, f, is_handed.into()]
}

/// A shuffle of each of the fleet's groups, by the `first` of its keys.
fn aliases(fleet: &Fleet, first: &RowKey) -> [Vec<StationId>; 2] {
    let mut tables = [(); 2].map(|()| Vec::from_iter(0..fleet.class().stations as StationId));
    for group in fleet.table_history().groups(fleet.link()) {
        let ids = || group.iter().cloned().flatten();
        // A microcontroller has no room for every rover's whole lot.
        let mut shuffled =
            Vec::from_iter(ids().map(|id| (id, first.lot(id).first_chunk::<3>().copied())));
        shuffled.sort_unstable_by(|a, b| {
            a.1.cmp(&b.1)
                .then_with(|| first.lot(a.0).cmp(&first.lot(b.0)))
        });
        for (id, (alias, _)) in ids().zip(shuffled) {
            (tables[0][usize::from(id)], tables[1][usize::from(alias)]) = (alias, id);
        }
    }
    tables
}

fn has_values(snapshot: &Snapshot, id: StationId) -> bool {
    snapshot.rows.run(id).is_some() || snapshot.row(id).values != Values::default()
}

/// `snapshot` with no state and no values, and with the rows of `fleet`, each under another id.
fn renamed(snapshot: &Snapshot, fleet: &Fleet, name: impl Fn(StationId) -> StationId) -> Snapshot {
    let (strays, mut copy) = (snapshot.rows.strays(fleet), snapshot.clone());
    (copy.states, copy.dispatches) = Default::default();
    (copy.handovers.iter_mut()).for_each(|it| it.id = name(it.id));
    copy.rows = Rows::new(fleet, &strays);
    for id in rovers(fleet).chain(strays) {
        let mut row = snapshot.row(id);
        (row.values, row.makeup) = Plain::default();
        row.claim_salt = row.claimed.map_or(0, |_| row.claim_salt);
        copy.rows.set(name(id), row);
    }
    copy
}
