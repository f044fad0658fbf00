use alloc::sync::Arc;

use rand::prelude::*;

use super::claim::{Basis, Claim, draw_salt};
use super::dispatches::{Dispatch, Stage};
use super::entry::bid_field;
use super::orders::{Item, Letter};
use super::rows::{Name, RowSalt};
use super::*;
use crate::algorithms::Values;
use crate::chain::{Disk, Entrant, Membership};
use crate::wire::mix::mix;
use crate::{Catalog, Class, Decision, Keys, OrderId, Role, TableHistory, operator_secret};

const SECRET: [u8; 32] = [1; 32];

/// Rovers that hand a replica their entries, beside a drafter who reads them all.
struct Table {
    fleet: Arc<Fleet>,
    row_cipher: RowCipher,
    replica: Replica,
    snapshot: Snapshot,
    run: Run,
    /// What each rover's last commit left it with, and its term.
    rovers: Vec<(Option<Arc<Snapshot>>, u32)>,
    /// Whether no state reaches the replica.
    loses_states: bool,
    /// Whether each rover sends one order again and again. Those with even ids send it to all.
    repeats_orders: bool,
    /// The length of a proposal.
    len: usize,
    /// Picks every value and order.
    secret: u64,
    /// All that the replica has been given, or has made.
    seen: Vec<Vec<u8>>,
}

/// Station 0 alone has the vote, as a fixed station.
fn fleet(epoch: u32, roles: Vec<Role>, names: &[&str]) -> Arc<Fleet> {
    let names = Vec::from_iter(names.iter().map(|&name| name.to_owned()));
    let algorithm = Catalog::default().resolve(&names).unwrap();
    let mut class = Class::new(roles.len(), roles.len() / 2, 1, 2);
    class.fit(&*algorithm);
    class.period_s = 86_400;
    let fleet = Fleet::new(class, epoch, roles, algorithm).unwrap();
    let link = fleet.link().clone().fenced([0].into_iter());
    fleet.in_epoch(link)
}

fn usual_len(fleet: &Fleet) -> usize {
    crate::fence::timetable::Load::of(fleet.class()).longest_proposal()
}

impl Table {
    fn new(rovers: usize, names: &[&str], secret: u64) -> Table {
        let fleet = fleet(0, vec![Role::Rover; rovers], names);
        Table {
            row_cipher: RowCipher::new(&fleet, &Keys::new(&SECRET, 0)).unwrap(),
            replica: Replica::new(fleet.clone()),
            snapshot: Snapshot::new(&fleet),
            run: 0,
            len: usual_len(&fleet),
            rovers: vec![(None, 0); rovers],
            loses_states: false,
            repeats_orders: false,
            seen: Vec::new(),
            fleet,
            secret,
        }
    }

    /// Begins the next epoch. The replica keeps its bytes, and no rover does anything.
    fn change(&mut self, roles: Vec<Role>, names: &[&str], is_new_season: bool) {
        let (last, operator) = (self.fleet.clone(), operator_secret(&SECRET));
        let next = fleet(last.epoch() + 1, roles, names);
        let mut link = next.link().clone();
        (link.floor, link.season) = (last.link().floor, last.season() + u32::from(is_new_season));
        link.fixed = vec![(0, Membership::default())];
        let next = next.in_epoch(link);
        let history = TableHistory::after(&last, &next, [&operator; 2]);
        let keys = Keys::new(&[next.epoch() as u8 + 1; 32], 0).under(&operator);
        let keys = keys.with_row_key(&operator, &history);
        self.fleet = next.with_table_history(history);
        self.row_cipher = RowCipher::new(&self.fleet, &keys).unwrap();
        self.replica = Replica::from_bytes(self.fleet.clone(), self.replica.bytes()).unwrap();
        let adopted = |it: &Snapshot| it.clone().adopted(last.fields(), &self.fleet);
        self.snapshot = adopted(&self.snapshot);
        (self.rovers.iter_mut().flat_map(|it| &mut it.0)).for_each(|it| *it = adopted(it).into());
        self.rovers.resize(self.fleet.class().stations, (None, 0));
        self.len = self.len.max(usual_len(&self.fleet));
    }

    /// The replica has only what a rover hands in.
    fn hand_in(&mut self) {
        let bytes = self.row_cipher.seal_snapshot(&self.snapshot);
        self.replica = Replica::from_bytes(self.fleet.clone(), &bytes).unwrap();
    }

    fn entry(&self, id: StationId) -> (Entry, Option<Bundle>) {
        let ((own, term), run) = (&self.rovers[usize::from(id)], self.run);
        let committed = own.as_ref().and_then(|it| it.run());
        let draw = mix(mix(self.secret, run), id.into());
        let value = |name: &str| match name {
            "tally" => draw as u32 >> (self.secret % 2 * 24),
            "priority" => 64 + (draw >> 58) as u32,
            "term" => *term,
            "site" | "vote" => 1 + draw as u32 % 9,
            _ => 0,
        };
        let mut values = Values::default();
        (values.iter_mut().zip(self.fleet.fields())).for_each(|(it, of)| *it = value(&of.name));
        let draw_of_order = Some(draw).filter(|_| !self.repeats_orders);
        let letter = Letter {
            id: OrderId::of_key(&format!("{}", draw_of_order.unwrap_or(0))),
            given: Default::default(),
            terms: orders::Terms::Open,
            to: (draw_of_order.or((id % 2 == 1).then_some(u64::from(id) + 3)))
                .map(|it| (it % self.rovers.len() as u64) as StationId),
            text: "go".repeat(1 + self.secret as usize % 2),
        };
        let every = match self.repeats_orders {
            true => 5,
            false => Run::max(20, self.rovers.len() as Run / 2),
        };
        let field = bid_field(&self.fleet).filter(|_| Run::from(id) % every == run % every);
        let bundle = field
            .and_then(|_| Bundle::fill(&self.fleet, [(run, Item::Letter(&letter))].into_iter()));
        if let Some((field, bundle)) = field.zip(bundle.as_ref()) {
            values[field] = bundle.bid(&self.fleet, run);
        }
        let claim = (run % 120 == 0 || committed != self.snapshot.run()).then_some(Claim {
            salt: draw_salt(mix(run, id.into())),
            basis: Some(Basis {
                owned: 1,
                ..Basis::default()
            }),
            ..Claim::default()
        });
        let entry = Entry {
            claim,
            committed,
            snapshot: own.as_ref().and_then(|it| it.version(&self.fleet)),
            caveat: None,
            holds_command: false,
            makeup: (draw >> 40 & 3) as u32,
            values,
        };
        (entry, bundle)
    }

    fn voter(&self) -> [Entrant; 1] {
        [Entrant {
            id: 0,
            snapshot: self.replica.version(),
            has_committed: true,
            disk: Disk::Sound,
        }]
    }

    fn draft_of(&self, inputs: Inputs) -> Vec<u8> {
        let header = (self.replica).next_header(self.run, &self.voter(), inputs.rows);
        let bytes = self.replica.draft(header.unwrap(), inputs, self.len);
        assert_eq!(bytes.len(), self.len, "run {}", self.run);
        bytes
    }

    /// The sealed proposal of the rovers that are up, and the one that they would get with no fence.
    fn draft(&mut self, is_up: impl Fn(StationId) -> bool) -> (Vec<u8>, Proposal) {
        let ids = self.fleet.link().ids().filter(|&id| is_up(id));
        let own = Vec::from_iter(ids.map(|id| (id, self.entry(id))));
        let mut sealed = Vec::from_iter(own.iter().map(|(id, (entry, bundle))| {
            let sealed = (self.row_cipher).seal_entry(*id, self.run, entry, bundle.as_ref());
            (self.row_cipher.alias(*id), sealed)
        }));
        sealed.sort();
        let rows = Vec::from_iter(sealed.iter().map(|(alias, it)| (*alias, &it.0[..])));
        let bundles = sealed
            .iter()
            .filter_map(|(alias, it)| Some((*alias, &it.1.as_ref()?.1[..])));
        let bundles = Vec::from_iter(bundles);
        let held = own.iter().flat_map(|it| &self.rovers[usize::from(it.0)].0);
        let newest = held
            .max_by_key(|it| it.run())
            .filter(|_| !self.loses_states);
        let state = newest.and_then(|it| self.row_cipher.seal_state(it));
        let states = Vec::from_iter(state.iter().map(|it| &it.1[..]));
        let bytes = self.draft_of(Inputs {
            rows: &rows,
            bundles: &bundles,
            urgent: &[],
            states: &states,
            relays_down: &[],
        });
        let all = rows.iter().chain(&bundles).map(|it| it.1).chain(states);
        self.seen.extend(all.map(<[u8]>::to_vec));
        let papers = Papers {
            fixed: &self.voter(),
            entries: &Vec::from_iter(own.iter().map(|(id, it)| (*id, it.0))),
            base: &self.snapshot,
            bundles: &Vec::from_iter(own.iter().filter_map(|(id, it)| Some((*id, it.1.clone()?)))),
            relays_down: &[],
        };
        let plain = Proposal::draft_with_every_salt(&self.fleet, self.run, papers);
        (bytes, plain.unwrap())
    }

    /// Plays a run that commits. Returns its decision, and whether that, the rows and the states are the plain one's.
    fn try_play(&mut self, is_up: impl Fn(StationId) -> bool) -> (Decision, bool) {
        let (bytes, plain) = self.draft(&is_up);
        let opened = self.row_cipher.open_proposal(&bytes).unwrap();
        let [(plain, expected), (snapshot, decision)] = [plain, opened].map(|mut it| {
            // Equal bids draw other lots.
            it.letters.sort_by_key(|it| it.0);
            it.settle(&self.fleet)
        });
        let values = |it: &Snapshot| {
            Vec::from_iter(it.ids().map(|id| (it.row(id).values, it.row(id).makeup)))
        };
        let is_plain = (&expected, values(&plain), &plain.states)
            == (&decision, values(&snapshot), &snapshot.states);
        let (decision, held) = (decision.unwrap(), Arc::new(snapshot.clone()));
        for (id, rover) in (0..).zip(&mut self.rovers).filter(|it| is_up(it.0)) {
            let term = (self.fleet.algorithm()).memo("term", id, self.run, &decision.result);
            *rover = (Some(held.clone()), term);
        }
        let mut batch = Batch::default();
        batch.add(&self.fleet, self.run, &decision, 0);
        let result = self.row_cipher.seal_results(&batch);
        let opened = self.row_cipher.open_results(&result).unwrap();
        let opened = Vec::from_iter(opened.decisions(&self.fleet));
        assert_eq!(opened, [(self.run, decision.clone())]);
        self.replica = Replica::from_bytes(self.fleet.clone(), &bytes).unwrap();
        self.seen.push(result);
        (self.snapshot, self.run) = (snapshot, self.run + 1);
        (decision, is_plain)
    }

    fn play(&mut self, is_up: impl Fn(StationId) -> bool) -> Decision {
        let (decision, is_plain) = self.try_play(is_up);
        assert!(is_plain, "run {} is not the plain one", self.run - 1);
        decision
    }

    /// The same, with a twentieth of the rovers down.
    fn play_any(&mut self) -> Decision {
        let run = self.run;
        self.play(|id| !mix(!run, id.into()).is_multiple_of(20))
    }

    /// The bytes of the last proposal before its padding.
    fn used(&self) -> usize {
        let bytes = self.replica.bytes();
        bytes.iter().rposition(|&it| it != 0).unwrap() + 1
    }
}

#[test]
fn a_sealed_proposal_opens_as_the_plain_one_also_after_relays_lose_the_snapshot() {
    for names in [&["census"][..], &["census", "orders", "sites", "mean"]] {
        let mut table = Table::new(40, names, 0);
        for run in 0..40 {
            (run % 7 == 3).then(|| table.hand_in());
            let (bytes, mut plain) = table.draft(|_| true);
            let mut opened = table.row_cipher.open_proposal(&bytes).unwrap();
            _ = [&mut plain, &mut opened].map(|it| it.letters.sort_by_key(|it| it.0));
            assert_eq!(opened.settle(&table.fleet), plain.settle(&table.fleet));
            table.play_any();
        }
    }
}

/// Shifts of any size come and go, and states are lost. Meanwhile rovers are stolen and added, and algorithms
/// and seasons begin, also while no rover is on.
#[test]
fn it_does_so_through_empty_runs_and_epochs() {
    const NAMES: [&str; 4] = ["sites", "census", "vote", "orders"];
    let (mut mornings, mut links) = (0, 0);
    for seed in 0..60 {
        let (rng, mut first) = (&mut SmallRng::seed_from_u64(seed), 1);
        let mut table = Table::new(12, &NAMES[first..2], seed);
        let (mut shift, mut last, mut was_empty) = (0u64, 2, false);
        table.len = 20_000;
        for _ in 0..60 {
            if rng.random_bool(0.4) {
                shift = [0, 1 << rng.random_range(0..12), rng.random()][rng.random_range(0..3)];
            }
            while rng.random_bool(0.15) {
                let mut roles = table.fleet.roles().to_vec();
                match rng.random_range(0..5) {
                    0 | 1 => roles[rng.random_range(1..12)] = Role::Retired,
                    2 => roles.extend([Role::Rover; 3]),
                    3 => first = 0,
                    _ => last = NAMES.len().min(last + 1),
                }
                table.change(roles, &NAMES[first..last], rng.random_bool(0.2));
            }
            table.loses_states = rng.random_bool(0.3);
            rng.random_bool(0.03).then(|| table.hand_in());
            let count = table.play(|id| shift >> (id % 64) & 1 == 1).result["count"].clone();
            mornings += usize::from(core::mem::replace(&mut was_empty, count == 0) && count != 0);
        }
        links += table.fleet.table_history().links.len();
    }
    assert!(mornings > 200 && links > 100, "{mornings}, {links}");
}

/// Each day has two shifts and a night. A twentieth of each shift are down in each run, and so claim in the next.
#[test]
fn days_of_shifts_cost_no_member_and_no_order() {
    for names in [&["census"][..], &["census", "orders", "sites"]] {
        let (mut table, mut longest) = (Table::new(800, names, 0), 0);
        for run in 0..150 {
            // Some shifts are drawn anew each day.
            let (day, hour) = (run / 30, run % 30 / 10);
            let works = |id: StationId| mix(day % 3, id.into()) % 20 / 9 == hour && hour < 2;
            table.run += 1_000 * Run::from(run % 30 == 29);
            table.play(|id| run == 0 || works(id) && !mix(!run, id.into()).is_multiple_of(20));
            longest = longest.max(table.used());
        }
        println!("{names:?}: {longest} of {} bytes", table.len);
    }
}

/// Each rover comes and goes by itself, and the fence is often off, so rows have every age and term.
#[test]
fn nor_does_a_season_in_which_each_rover_keeps_its_own_hours() {
    let (mut table, rng) = (
        Table::new(800, &["census"], 0),
        &mut SmallRng::seed_from_u64(1),
    );
    let (mut is_on, mut longest) = ([true; 800], 0);
    for run in 0..400 {
        table.play(|id| is_on[usize::from(id)] && !mix(!run, id.into()).is_multiple_of(20));
        (is_on.iter_mut()).for_each(|it| *it ^= rng.random_ratio(1, if *it { 48 } else { 96 }));
        table.run += 700 * Run::from(run % 100 == 99);
        longest = longest.max(table.used());
    }
    let salts = (0..800)
        .filter(|&id| !table.snapshot.row(id).name.salt.is_none())
        .count();
    println!("{longest} of {} bytes, {salts} salts", table.len);
}

#[test]
fn a_long_season_of_restarts_and_one_of_every_rover_cost_no_member() {
    let mut table = Table::new(800, &["census"], 0);
    let room = table.fleet.sealed_lengths().proposal;
    let longest = (0..120)
        .map(|_| (table.play_any(), table.used()).1)
        .skip(1)
        .max()
        .unwrap();
    println!("{longest} of {room} bytes");
    assert!(longest <= room);
    // Every rover claims in this run.
    assert_eq!(table.play(|_| true).excluded, [0; 0]);
}

/// The same `row`, with its values sealed as a rover would seal them, if it has any.
fn with_check(table: &Table, alias: StationId, row: Vec<u8>) -> Vec<u8> {
    let (run, sealed) = (table.run, table.fleet.sealed());
    let read = |row: &[u8]| sealed::SealedEntry::from_bytes(&sealed, run, row);
    let Some(mut it) = read(&row).filter(|_| sealed.is_rover(alias)) else {
        return row;
    };
    let entry = Entry::of_lags(run, [0, 0], None, it.entry.values).unwrap();
    let id = table.row_cipher.id_of(alias);
    let checked = table.row_cipher.seal_entry(id, run, &entry, None).0;
    it.entry.values = read(&checked).unwrap().entry.values;
    it.to_bytes(&table.fleet, &sealed, run)
}

#[test]
fn whatever_rovers_send_there_is_a_proposal_of_one_length_which_opens() {
    let (table, rng) = (
        &mut Table::new(40, &["census", "orders", "sites"], 0),
        &mut SmallRng::seed_from_u64(1),
    );
    for _ in 0..200 {
        let mut junk =
            |most| Vec::from_iter((0..rng.random_range(0..most)).map(|_| rng.random::<u8>() >> 2));
        let raw = Vec::from_iter((0..42).map(|alias| (alias, junk(24))));
        let all = (raw.iter()).map(|it| (it.0, with_check(table, it.0, it.1.clone()), junk(900)));
        let all = Vec::from_iter(all);
        let rows = Vec::from_iter(all.iter().map(|it| (it.0, &it.1[..])));
        let bundles = all
            .iter()
            .map(|it| [&it.2[..], &enclosed::mark_of(&it.1)].concat());
        let bundles = Vec::from_iter(bundles);
        let page = table
            .snapshot
            .last_counted()
            .map(|run| Page { epoch: 0, run });
        let state = [
            postcard::to_allocvec(&page).unwrap().split_off(1),
            junk(3_000),
        ]
        .concat();
        let inputs = Inputs {
            rows: &rows,
            bundles: &Vec::from_iter((0..).zip(bundles.iter().map(Vec::as_slice))),
            urgent: &Vec::from_iter(all.iter().map(|it| (it.0, &it.2[..it.2.len() / 8]))),
            states: &[&state],
            relays_down: &[],
        };
        let header = table
            .replica
            .next_header(table.run, &table.voter(), &[])
            .unwrap();
        let rows = &Vec::from_iter(raw.iter().map(|it| (it.0, &it.1[..])));
        let unchecked = table
            .replica
            .draft(header, Inputs { rows, ..inputs }, table.len);
        assert_eq!(unchecked.len(), table.len);
        drop(table.row_cipher.open_proposal(&unchecked));
        let bytes = table.replica.draft(header, inputs, table.len);
        assert_eq!(bytes.len(), table.len);
        table.snapshot = table
            .row_cipher
            .open_proposal(&bytes)
            .unwrap()
            .settle(&table.fleet)
            .0;
        table.replica = Replica::from_bytes(table.fleet.clone(), &bytes).unwrap();
        table.run += rng.random_range(1..5_000);
    }
}

/// The rovers may have begun to vote once the first such proposal has committed.
#[test]
fn only_the_first_run_that_names_the_end_of_the_fence_has_members_and_a_result() {
    let mut table = Table::new(4, &["census"], 0);
    table.play(|_| true);
    let entry = (table.row_cipher).seal_entry(0, 1, &table.entry(0).0, None);
    let inputs = Inputs {
        rows: &[(table.row_cipher.alias(0), &entry.0)],
        bundles: &[],
        urgent: &[],
        states: &[],
        relays_down: &[],
    };
    for (since, ends_fence, counts) in [(1, true, true), (0, false, true), (0, true, false)] {
        let mut header = (table.replica.next_header(1, &table.voter(), inputs.rows)).unwrap();
        header.command = Some(crate::chain::Named {
            is_deferred: false,
            serial: 1,
            since,
            ends_fence,
        });
        let bytes = table.replica.draft(header, inputs, table.len);
        let proposal = table.row_cipher.open_proposal(&bytes).unwrap();
        let (snapshot, decision) = proposal.settle(&table.fleet);
        assert_eq!(decision.is_some(), counts);
        assert_eq!(snapshot.row(0) != table.snapshot.row(0), counts);
    }
}

#[test]
fn no_length_depends_on_a_tally_a_coordinator_or_an_order() {
    let [first, second] = [0, 1].map(|secret| {
        let mut table = Table::new(40, &["census", "orders"], secret);
        let results = Vec::from_iter((0..30).map(|_| table.play_any().result));
        (results, Vec::from_iter(table.seen.iter().map(Vec::len)))
    });
    for key in ["sum", "coordinator", "orders"] {
        assert_ne!(first.0[29][key], second.0[29][key]);
    }
    assert_eq!(first.1, second.1);
}

/// Padding to a step hides nothing where the true length is about to cross one, so every length is tried.
#[test]
fn no_length_of_a_bundle_or_a_state_depends_on_a_true_id() {
    use alloc::collections::BTreeSet;

    use super::dispatches::Stage;
    use super::orders::{Note, Receipt};

    let mut table = Table::new(300, &["census", "orders"], 0);
    table.play(|id| id == 1);
    let (entry, run) = (table.entry(0).0, 9);
    let mut would_differ = [false; 2];
    for size in 1..64 {
        let lens = [
            (3, None),
            (3, Some(5)),
            (3, Some(290)),
            (299, Some(5)),
            (299, Some(290)),
        ]
        .map(|(from, to)| {
            let (id, content, text) = (OrderId::of_key(""), [0; 8], "x".repeat(size));
            let letter = Letter {
                id,
                given: Default::default(),
                terms: orders::Terms::Open,
                to,
                text,
            };
            let receipt = Note::Receipt(Receipt {
                from,
                content,
                run,
                is_for_all: false,
            });
            let bundle = Bundle {
                letters: vec![letter],
                notes: vec![receipt],
                ..Bundle::default()
            };
            let (_, sealed) = table
                .row_cipher
                .seal_entry(from, run, &entry, Some(&bundle));
            let (stage, mut snapshot) =
                (Stage::Arrived { unconfirmed: from }, table.snapshot.clone());
            snapshot.dispatches = vec![
                Dispatch {
                    from,
                    to,
                    content,
                    run,
                    stage
                };
                size
            ];
            let sealed = [
                sealed.unwrap().1.len(),
                table.row_cipher.seal_state(&snapshot).unwrap().1.len(),
            ];
            let plain = [
                postcard::to_allocvec(&(run, from, bundle))
                    .unwrap()
                    .len()
                    .div_ceil(32),
                postcard::to_allocvec(&snapshot.dispatches)
                    .unwrap()
                    .len()
                    .div_ceil(128),
            ];
            (sealed, plain)
        });
        assert_eq!(
            BTreeSet::from_iter(lens.map(|(sealed, _)| sealed)).len(),
            1,
            "{size}: {lens:?}"
        );
        for (kind, differs) in would_differ.iter_mut().enumerate() {
            *differs |= BTreeSet::from_iter(lens.map(|(_, plain)| plain[kind])).len() > 1;
        }
    }
    assert_eq!(
        would_differ, [true; 2],
        "the control: steps alone show the ids"
    );
}

#[test]
fn with_no_state_the_census_counts_all_and_sites_as_many_as_leave_room_for_its_steps() {
    for (names, is_all) in [(&["census", "orders"], true), (&["census", "sites"], false)] {
        let table = &mut Table::new(200, names, 0);
        let coordinator =
            (0..3).map(|_| table.play(|_| true)).last().unwrap().result["coordinator"].clone();
        table.loses_states = true;
        for _ in 0..5 {
            let result = table.try_play(|_| true).0.result;
            assert_eq!(
                result["count"] == 200 && result["coordinator"] == coordinator,
                is_all
            );
        }
        table.loses_states = false;
        assert_eq!(table.play(|_| true).excluded, [0; 0]);
    }
}

#[test]
fn a_stolen_rover_s_keys_open_no_later_row_and_aliases_last() {
    let (table, mut roles) = (&mut Table::new(40, &["census"], 0), vec![Role::Rover; 40]);
    let aliases = |it: &Table| Vec::from_iter((0..40).map(|id| it.row_cipher.alias(id)));
    let (first, operator) = (aliases(table), operator_secret(&SECRET));
    let mut stolen = Keys::new(&SECRET, 0);
    for (theft, links) in [(Some(7), 1), (None, 1), (Some(8), 2), (Some(9), 3)] {
        theft.inspect(|&id| roles[id] = Role::Retired);
        table.change(roles.clone(), &["census"], false);
        let sum = table.play(|_| true).result["sum"].clone();
        let thief = RowCipher::new(&table.fleet, &stolen).unwrap();
        let read = thief
            .open_proposal(table.replica.bytes())
            .and_then(|it| it.settle(&table.fleet).1);
        // The control: a change that shuts no rover out keeps the key.
        assert_eq!(
            read.is_some_and(|it| it.result["sum"] == sum),
            theft.is_none()
        );
        assert_eq!(
            (aliases(table), table.fleet.table_history().links.len()),
            (first.clone(), links)
        );
        stolen = stolen.with_row_key(&operator, table.fleet.table_history());
    }
}

#[test]
fn a_relay_has_no_row_cipher_and_equal_values_look_unalike() {
    let table = Table::new(40, &["census"], 0);
    assert!(RowCipher::new(&table.fleet, &Keys::new(&[1; 32], 0).of_relay(&[])).is_none());
    let entry = Entry {
        claim: None,
        ..table.entry(0).0
    };
    let row = |(id, run)| {
        let bytes = table.row_cipher.seal_entry(id, run, &entry, None).0;
        let read = sealed::SealedEntry::from_bytes(&table.fleet.sealed(), run, &bytes);
        read.unwrap().entry.values
    };
    let rows = [(0, 0), (0, 1), (1, 0)].map(row);
    assert!(rows[0] != rows[1] && rows[0] != rows[2] && !rows.contains(&entry.values));
    assert!(
        (0..40)
            .filter(|&id| table.row_cipher.alias(id) == id)
            .count()
            < 5
    );
}

/// The proposal of all rovers, if it has so many bytes less than the whole one needs.
fn cut_by(table: &mut Table, bytes: isize) -> Proposal {
    table.len = 1 << 20;
    let whole = table.draft(|_| true).0;
    let used = whole.iter().rposition(|&it| it != 0).unwrap() + 1;
    table.len = (used + replica::HEAD_GROWTH).strict_sub_signed(bytes);
    let bytes = table.draft(|_| true).0;
    table.row_cipher.open_proposal(&bytes).unwrap()
}

#[test]
fn a_first_proposal_has_room_for_every_bit_of_each_salt() {
    let table = &mut Table::new(800, &["census", "orders"], 0);
    let bytes = table.draft(|_| true).0;
    let snapshot = table.row_cipher.open_proposal(&bytes).unwrap().snapshot;
    for id in 0..800 {
        let salt = table.entry(id).0.claim.unwrap().salt;
        assert_eq!(snapshot.row(id).name.salt, RowSalt::of(salt));
    }
}

#[test]
fn a_proposal_that_lacks_room_puts_some_claims_off_and_leaves_their_rows() {
    let table = &mut Table::new(200, &["census"], 0);
    (0..120).for_each(|_| _ = table.play(|_| true));
    table.snapshot.rows.forget_salts((0..200).collect(), 0);
    table.hand_in();
    let snapshot = cut_by(table, 20).snapshot;
    let put_off =
        Vec::from_iter((0..200).filter(|&id| snapshot.row(id).name.run != snapshot.run()));
    assert!((1..200).contains(&put_off.len()));
    assert!(
        put_off
            .iter()
            .all(|&id| snapshot.row(id).values[..2] == table.snapshot.row(id).values[..2])
    );
}

#[test]
fn old_receipts_hold_new_orders_up_for_one_run() {
    let table = &mut Table::new(40, &["census", "orders"], 0);
    (0..2).for_each(|_| _ = table.play(|id| id != 39));
    table
        .snapshot
        .dispatches
        .extend((0..60).map(|nth| Dispatch {
            from: 39,
            to: None,
            content: [nth; 8],
            run: 0,
            stage: Stage::Arrived { unconfirmed: 0 },
        }));
    table.snapshot.rows.forget_salts((0..40).collect(), 0);
    table.hand_in();
    let [whole, cut] = [0, 10].map(|bytes| {
        let proposal = cut_by(table, bytes);
        (proposal.settle(&table.fleet).0, proposal.letters.len())
    });
    assert!(whole.0.dispatches.len() > 60 && whole.1 == 2);
    assert_eq!((cut.0.dispatches.len(), cut.1), (3, 0));
    assert_eq!(cut.0.forgotten_receipts(), Some(0));
}

/// About the run of a radio that counts from GPS time. Every rover of a [`Table`] claims in it.
const GPS_RUN: Run = 2_470_080;

/// Gives the snapshot the longest lists that any release has saved.
fn fill_lists(snapshot: &mut Snapshot) {
    let handover = |epoch| Handover {
        id: 1,
        epoch,
        left: Name {
            epoch: epoch - 1,
            term: GPS_RUN - 9,
            run: Some(GPS_RUN - 8),
            salt: RowSalt::of(7),
        },
        until: Some(GPS_RUN - 7),
    };
    snapshot.handovers = (200..264).map(handover).collect();
    let page = |epoch| Page {
        epoch,
        run: GPS_RUN - 100_000 + Run::from(epoch),
    };
    snapshot.adopted_runs = (200..).take(MOST_ADOPTED - 1).map(page).collect();
    snapshot.adopted_runs.extend(snapshot.page());
}

#[test]
fn the_fullest_lists_keep_no_rover_out_in_any_class() {
    for rovers in [2, 3, 5, 12, 30, 60, 100] {
        let table = &mut Table::new(rovers, &["census"], 0);
        table.run = GPS_RUN;
        table.play(|_| true);
        fill_lists(&mut table.snapshot);
        table.hand_in();
        let bytes = table.draft(|_| true).0;
        let proposal = table.row_cipher.open_proposal(&bytes);
        let decision = proposal.unwrap().settle(&table.fleet).1.unwrap();
        assert_eq!(decision.excluded, [0; 0], "{rovers} rovers");
    }
}

#[test]
fn a_snapshot_that_was_saved_with_too_many_handovers_is_short_enough_to_hand_in() {
    let table = &mut Table::new(12, &["census"], 0);
    table.run = GPS_RUN;
    table.play(|_| true);
    fill_lists(&mut table.snapshot);
    table.snapshot.adopted_runs.clear();
    let newest = table.snapshot.handovers.last().copied();
    let snapshot = (table.snapshot.clone()).adopted(table.fleet.fields(), &table.fleet);
    let lengths = table.fleet.sealed_lengths();
    assert!(
        table.row_cipher.seal_snapshot(&snapshot).len() <= lengths.proposal + lengths.handovers
    );
    assert!(snapshot.handovers.len() >= 7);
    assert_eq!(snapshot.handovers.last().copied(), newest);
}

#[test]
fn a_proposal_has_no_orders_of_a_copy_whose_entry_was_not_kept() {
    let table = Table::new(3, &["census", "orders"], 0);
    let seal = |id, more| {
        let (mut entry, bundle) = table.entry(id);
        entry.values[0] ^= more;
        (
            table.row_cipher.alias(id),
            table.row_cipher.seal_entry(id, 0, &entry, bundle.as_ref()),
        )
    };
    let mut sealed = [0, 1, 2].map(|id| seal(id, 0));
    sealed.sort();
    let rows = sealed.each_ref().map(|(alias, it)| (*alias, &it.0[..]));
    let letters = [0, 1].map(|more| {
        let (alias, (_, bundle)) = seal(0, more);
        let bytes = table.draft_of(Inputs {
            rows: &rows,
            bundles: &[(alias, &bundle.unwrap().1)],
            ..Inputs::default()
        });
        table
            .row_cipher
            .open_proposal(&bytes)
            .unwrap()
            .letters
            .len()
    });
    assert_eq!(letters, [1, 0]);
}

#[test]
fn a_run_that_every_rover_has_lost_stands_though_its_state_never_reached_a_relay() {
    let mut table = Table::new(40, &["census", "sites"], 0);
    let last = (0..2).map(|_| table.play(|_| true).result).last().unwrap();
    table.rovers.fill((None, 0));
    let result = table.play(|_| true).result;
    assert_eq!(result["follows"], 1);
    for key in ["season_sum", "sites"] {
        assert_eq!(result[key], last[key]);
    }
}

/// The proposal of these `bytes`, with the sealed values of `alias` altered.
fn altered(table: &Table, bytes: &[u8], alias: StationId, alter: impl Fn(&mut Values)) -> Vec<u8> {
    let read = sealed::SealedProposal::from_bytes(&table.fleet, bytes).unwrap();
    let (mut read, mut row) = ((*read).clone(), read.snapshot.row(alias));
    alter(&mut row.values);
    read.snapshot.rows.set(alias, row);
    read.to_bytes(&table.fleet.sealed())
}

#[test]
fn a_row_that_a_relay_has_garbled_does_not_open() {
    let table = &mut Table::new(4, &["census"], 0);
    table.play(|_| true);
    let bytes = table.draft(|id| id != 0).0;
    let opens = |id, alter: &dyn Fn(&mut Values)| {
        let bytes = altered(table, &bytes, table.row_cipher.alias(id), alter);
        table.row_cipher.open_proposal(&bytes).is_some()
    };
    // The first is absent, and the second a member.
    for id in [0, 1] {
        assert!(opens(id, &|_| ()), "the control");
        for bit in 0..8 * table.fleet.sealed_lengths().values {
            assert!(!opens(id, &|it| it[bit / 32] ^= 1 << (bit % 32)), "{bit}");
        }
    }
    assert!(!opens(1, &|it| it[1] &= 0xff), "its check is cut off");
}

/// In a season that an earlier release began, it passes for a row of that.
#[test]
fn an_absent_rover_s_row_whose_check_is_cut_off_does_not_open() {
    assert_eq!(
        [true, false].map(opens_with_its_check_cut_off),
        [false, true]
    );
}

fn opens_with_its_check_cut_off(has_checked_rows: bool) -> bool {
    let table = &mut Table::new(4, &["census"], 0);
    let fleet = table.fleet.clone().with_checked_rows(has_checked_rows);
    table.row_cipher = RowCipher::new(&fleet, &Keys::new(&SECRET, 0)).unwrap();
    table.play(|_| true);
    let (bytes, alias) = (table.draft(|id| id != 0).0, table.row_cipher.alias(0));
    assert!(table.row_cipher.open_proposal(&bytes).is_some());
    let bytes = altered(table, &bytes, alias, |it| it[1] &= 0xff);
    table.row_cipher.open_proposal(&bytes).is_some()
}

#[test]
fn each_tally_s_makeup_crosses_the_fence_and_follows_its_field() {
    let more = [
        "max:a_tally",
        "max:b_tally",
        "max:c_tally",
        "max:d_tally",
        "max:e_tally",
    ];
    let table = &mut Table::new(2, &[&["census"], &more[..]].concat(), 0);
    let makeup = |fleet: &Fleet| {
        let part = |place: usize| 1 + u32::from(fleet.fields()[place].name.as_bytes()[0]) % 3;
        let places = crate::fleet::lengths::room::tallies(fleet.fields());
        places.map(|it| rows::makeup_at(part(it), it)).sum::<u32>()
    };
    let entry = Entry {
        makeup: makeup(&table.fleet),
        ..table.entry(0).0
    };
    let row = table.row_cipher.seal_entry(0, 0, &entry, None).0;
    let bytes = table.draft_of(Inputs {
        rows: &[(table.row_cipher.alias(0), &row)],
        ..Inputs::default()
    });
    table.replica = Replica::from_bytes(table.fleet.clone(), &bytes).unwrap();
    table.snapshot = table.row_cipher.open_proposal(&bytes).unwrap().snapshot;
    assert!(entry.makeup > 1 << 14 && table.snapshot.row(0).makeup == entry.makeup);
    assert!((0..2).all(|it| table.replica.snapshot().row(it).makeup == 0));

    table.run += 1;
    table.change(
        vec![Role::Rover; 2],
        &[&["census"], &more[2..]].concat(),
        false,
    );
    let bytes = table.draft(|id| id == 1).0;
    let opened = table.row_cipher.open_proposal(&bytes).unwrap().snapshot;
    for snapshot in [&opened, &table.snapshot] {
        assert_eq!(snapshot.row(0).makeup, makeup(&table.fleet));
    }
}

#[test]
fn a_garbled_row_stops_results_only_until_its_rover_is_back_or_its_season_ends() {
    for is_back in [true, false] {
        let table = &mut Table::new(4, &["census"], 0);
        table.play(|_| true);
        let alias = table.row_cipher.alias(0);
        let bytes = altered(table, table.replica.bytes(), alias, |it| it[0] ^= 1);
        table.replica = Replica::from_bytes(table.fleet.clone(), &bytes).unwrap();
        let bytes = table.draft(|id| id != 0).0;
        assert!(table.row_cipher.open_proposal(&bytes).is_none());
        if !is_back {
            table.change(vec![Role::Rover; 4], &["census"], true);
        }
        let bytes = table.draft(|id| is_back || id != 0).0;
        assert!(table.row_cipher.open_proposal(&bytes).is_some());
    }
}

#[test]
fn a_rover_whose_hardware_was_replaced_alone_has_an_alias_and_a_handover() {
    let table = &mut Table::new(40, &["census"], 0);
    table.play(|_| true);
    let alias = table.row_cipher.alias(7);
    (0..3).for_each(|_| table.change(vec![Role::Rover; 40], &["census"], false));
    let mut link = table.fleet.link().clone();
    link.rovers.set(
        7,
        Some(crate::chain::Membership {
            since: 2,
            ..Default::default()
        }),
    );
    table.fleet = table.fleet.clone().in_epoch(link);
    let keys =
        Keys::new(&SECRET, 0).with_row_key(&operator_secret(&SECRET), table.fleet.table_history());
    table.row_cipher = RowCipher::new(&table.fleet, &keys).unwrap();
    assert!(table.row_cipher.alias(7) == alias && alias != 7);
    let claim = Claim {
        is_newcomer: true,
        ..Claim::default()
    };
    let entry = Entry::of_lags(1, [1, 0], Some(claim), Values::default()).unwrap();
    let bytes = table.draft_of(Inputs {
        rows: &[(alias, &table.row_cipher.seal_entry(7, 1, &entry, None).0)],
        ..Inputs::default()
    });
    let snapshot = table.row_cipher.open_proposal(&bytes).unwrap().snapshot;
    assert_eq!(
        Vec::from_iter(snapshot.handovers(7).map(|it| it.epoch)),
        [2]
    );
}

#[test]
fn a_claim_of_two_earlier_starts_takes_the_longer_row_s_room() {
    let mut basis = Basis::default();
    basis.name_earlier(9, [(1, 8), (2, 7)].into_iter());
    let claim = Claim {
        basis: Some(basis),
        ..Claim::default()
    };
    let entry = Entry::of_lags(9, [2, 0], Some(claim), Default::default()).unwrap();
    for (room, is_whole) in [(96, false), (120, true)] {
        assert_eq!(entry.fitted(&[], 9, room) == entry, is_whole);
    }
}

impl Table {
    /// Plays a run that commits, and that no rover hears to its end. Returns the decision that they would have had.
    fn play_unread(&mut self, is_up: impl Fn(StationId) -> bool) -> Decision {
        let bytes = self.draft(is_up).0;
        let proposal = self.row_cipher.open_proposal(&bytes).unwrap();
        let (snapshot, decision) = proposal.settle(&self.fleet);
        self.replica = Replica::from_bytes(self.fleet.clone(), &bytes).unwrap();
        (self.snapshot, self.run) = (snapshot, self.run + 1);
        decision.unwrap()
    }

    /// The decisions of earlier runs that the next proposal brings to each rover, whatever snapshot that holds.
    fn brought(&mut self, is_up: impl Fn(StationId) -> bool) -> Vec<(Run, Decision)> {
        self.brought_to_each(is_up).swap_remove(0)
    }

    /// Those that it brings to any rover that is up.
    fn brought_to_some(&mut self, is_up: impl Fn(StationId) -> bool) -> Vec<(Run, Decision)> {
        let mut brought = BTreeMap::new();
        for (run, it) in self.brought_to_each(is_up).concat() {
            assert_eq!(brought.entry(run).or_insert(it.clone()), &it);
        }
        brought.into_iter().collect()
    }

    /// Those for a rover with no snapshot, and then for each snapshot that a rover which is up holds.
    fn brought_to_each(&mut self, is_up: impl Fn(StationId) -> bool) -> Vec<Vec<(Run, Decision)>> {
        let bytes = self.draft(&is_up).0;
        let proposal = self.row_cipher.open_proposal(&bytes).unwrap();
        let up = (0..).zip(&self.rovers).filter(|it| is_up(it.0));
        let mut held = Vec::from_iter(up.map(|it| it.1.0.as_deref()).chain([None]));
        held.sort_by_key(|it| it.map(Snapshot::run));
        held.dedup_by_key(|it| it.map(Snapshot::run));
        let bare = proposal.settlement(&self.fleet, None);
        let brought = |held| {
            let settlement = proposal.settlement(&self.fleet, held);
            assert_eq!(settlement.snapshot.states, bare.snapshot.states);
            assert!((bare.earlier.iter()).all(|it| settlement.earlier.contains(it)));
            Vec::from_iter((settlement.earlier.into_iter()).map(|(page, it)| (page.run, it)))
        };
        held.into_iter().map(brought).collect()
    }
}

#[test]
fn a_later_proposal_gives_exactly_the_results_that_no_rover_has_read() {
    let (mut owed, mut brought) = (0, 0);
    for seed in 0..60 {
        let names =
            [&["census"][..], &["census", "orders"], &["census", "sites"]][seed as usize % 3];
        let (table, rng) = (
            &mut Table::new(12, names, seed),
            &mut SmallRng::seed_from_u64(seed),
        );
        let mut roles = vec![Role::Rover; 12];
        let mut unread = BTreeMap::new();
        for _ in 0..16 {
            if rng.random_bool(0.2) {
                roles[rng.random_range(6..12)] = Role::Retired;
                table.change(roles.clone(), names, rng.random());
            }
            let up = rng.random::<u16>() | 1 << rng.random_range(0..6);
            let is_up = |id| up >> id & 1 == 1;
            for (run, decision) in table.brought(is_up) {
                assert_eq!(
                    Some(&decision),
                    unread.get(&run).map(|it: &(_, _)| &it.0),
                    "seed {seed}"
                );
                unread.entry(run).and_modify(|it| it.1 = true);
            }
            let (run, is_read) = (table.run, rng.random_bool(0.6));
            let decision = match is_read {
                true => table.try_play(is_up).0,
                false => table.play_unread(is_up),
            };
            let is_last_unread = !is_read && !table.brought(|id| id < 6).is_empty();
            assert!(
                is_read
                    || is_last_unread
                    || names.contains(&"orders")
                    || decision.excluded.len() == table.fleet.rovers(),
                "seed {seed}"
            );
            owed += usize::from(!is_read);
            unread.insert(run, (decision, false));
        }
        brought += unread.values().filter(|it| it.1).count();
    }
    println!("{brought} of {owed}");
    assert!(brought > 300);
}

#[test]
fn where_room_is_short_the_whole_fleet_s_unread_result_goes_before_the_members_of_the_next_run() {
    let table = &mut Table::new(800, &["census"], 0);
    table.play(|_| true);
    let decision = table.play_unread(|id| id % 10 > 0);
    assert_eq!(table.brought(|_| true), [(1, decision)]);
    assert!((1..800).contains(&table.try_play(|_| true).0.excluded.len()));
    assert_eq!(table.brought(|_| true), []);
    assert_eq!(table.try_play(|_| true).0.excluded, [0; 0]);
}

#[test]
fn another_large_shift_gets_the_result_that_the_first_has_missed() {
    for names in [&["census"][..], &["census", "orders"], &["census", "sites"]] {
        for (first, is_new_season) in [(400, false), (400, true), (50, false)] {
            let table = &mut Table::new(800, names, 0);
            table.play(|_| true);
            table.play(|id| id >= 600);
            table.play(|id| id < first);
            let decision = table.play_unread(|id| id < first);
            if is_new_season {
                table.change(vec![Role::Rover; 800], names, true);
            }
            let brought = table.brought_to_some(|id| id >= first);
            assert_eq!(brought, [(3, decision)], "{names:?} after {first}");
            let excluded = table.try_play(|id| id >= first).0.excluded;
            assert_eq!(excluded, Vec::from_iter(0..first), "{names:?}");
        }
    }
}

#[test]
fn a_rover_whose_snapshot_lacks_a_row_of_that_shift_tells_no_result() {
    let table = &mut Table::new(800, &["census"], 0);
    table.play(|_| true);
    let old = table.rovers[400].clone();
    table.play(|id| id == 799);
    table.play_unread(|id| id < 400);
    let is_told = |table: &mut Table| {
        table
            .brought_to_some(|id| id >= 400)
            .iter()
            .any(|it| it.0 == 2)
    };
    assert!(is_told(table));
    table.rovers[799] = old;
    assert!(!is_told(table));
}

#[test]
fn an_unread_run_that_repeated_an_order_has_a_result_also_at_the_end_of_a_season() {
    for is_last_of_season in [false, true] {
        let (names, is_up) = (&["census", "orders"], |id| id == 0);
        let table = &mut Table::new(12, names, 0);
        table.repeats_orders = true;
        (0..20).for_each(|_| _ = table.try_play(is_up));
        let decision = table.play_unread(is_up);
        assert_eq!(Letter::all_in(&decision).len(), 1);
        if is_last_of_season {
            table.change(vec![Role::Rover; 12], names, true);
        }
        assert_eq!(table.brought(is_up), [(20, decision)]);
    }
}

#[test]
fn the_result_of_a_run_with_repeats_is_exact_or_is_not_told() {
    let (mut owed, mut told) = (0, 0);
    for seed in 0..100 {
        let (names, rng) = (&["census", "orders"], &mut SmallRng::seed_from_u64(seed));
        let (table, mut roles) = (&mut Table::new(8, names, seed), vec![Role::Rover; 8]);
        table.repeats_orders = true;
        let mut unread = BTreeMap::new();
        for _ in 0..60 {
            if rng.random_bool(0.1) {
                roles[rng.random_range(5..8)] = Role::Retired;
                table.change(roles.clone(), names, rng.random());
            }
            let up = rng.random::<u8>() & rng.random::<u8>() | 1 << rng.random_range(0..4);
            let is_up = |id| up >> id & 1 == 1;
            table.loses_states = rng.random_bool(0.1);
            for (run, decision) in table.brought(is_up) {
                if let Some((own, is_told)) = unread.get_mut(&run) {
                    assert_eq!(decision, *own, "seed {seed}, run {run}");
                    *is_told = true;
                }
            }
            match rng.random_bool(0.7) {
                true => _ = table.try_play(is_up),
                false => _ = unread.insert(table.run, (table.play_unread(is_up), false)),
            }
        }
        unread.retain(|_, it| !Letter::all_in(&it.0).is_empty());
        owed += unread.len();
        told += unread.values().filter(|it| it.1).count();
    }
    println!("{told} of {owed}");
    assert!(2 * told > owed, "{told} of {owed}");
}

/// The state of the run before arrives only with the next, so the receipts are no longer those that the run had.
#[test]
#[should_panic(expected = "it is given up")]
fn known_issue_an_unread_run_with_orders_has_a_result_though_its_receipts_come_late() {
    let (table, is_up) = (&mut Table::new(12, &["census", "orders"], 0), |id| id == 0);
    (0..20).for_each(|_| _ = table.try_play(is_up));
    table.loses_states = true;
    table.play_unread(is_up);
    table.loses_states = false;
    assert_eq!(table.brought(is_up).len(), 1, "it is given up");
}

/// Each step waits for its rover's next turn, since only that can hand its state in.
#[test]
fn rovers_that_wake_in_turn_are_counted_with_a_state() {
    for (rovers, shift) in [(100, 1), (120, 3), (240, 12)] {
        let table = &mut Table::new(rovers, &["census", "sites"], 0);
        let shifts = (rovers / shift) as StationId;
        for run in 0..3 * shifts {
            let (decision, is_plain) = table.try_play(|id| id % shifts == run % shifts);
            let count = &decision.result["count"];
            assert!(run < shifts || *count == shift, "{count} in run {run}");
            assert!(is_plain, "{rovers} rovers, run {run}");
        }
    }
}

#[test]
fn no_rover_is_left_out_for_the_result_of_a_run_that_it_was_not_in() {
    let table = &mut Table::new(200, &["census"], 0);
    table.play(|_| true);
    table.play_unread(|id| id == 0);
    assert_eq!(table.try_play(|_| true).0.excluded, [0; 0]);
}
