use alloc::sync::Arc;

use super::claim::{Basis, Claim};
use super::dispatches::{Dispatch, Stage};
use super::entry::bid_field;
use super::orders::{Item, Letter};
use super::rows::{Name, RowSalt};
use super::*;
use crate::algorithms::Values;
use crate::wire::mix::mix;
use crate::{Catalog, Class, Decision, Keys, OrderId, Role};

/// Rovers that hand a replica their entries, beside a drafter who reads them all.
struct Table {
    fleet: Arc<Fleet>,
    row_cipher: RowCipher,
    replica: Replica,
    snapshot: Snapshot,
    run: Run,
    /// Each rover's last commit, and its term.
    rovers: Vec<(Option<Run>, u32)>,
    has_lost_stores: bool,
    /// The longest proposal.
    most: usize,
    /// Picks every value and order.
    secret: u64,
    /// All that the replica has been given, or has made.
    seen: Vec<Vec<u8>>,
}

impl Table {
    fn new(rovers: usize, names: &[&str], secret: u64) -> Table {
        let names = Vec::from_iter(names.iter().map(|&name| name.to_owned()));
        let algorithm = Catalog::default().resolve(&names).unwrap();
        let mut class = Class::new(rovers, rovers / 2, 1, 2);
        class.fit(&*algorithm);
        class.period_s = 86_400;
        let fleet = Fleet::new(class, 0, vec![Role::Rover; rovers], algorithm).unwrap();
        Table {
            row_cipher: RowCipher::new(&fleet, &Keys::new(&[1; 32], 0)).unwrap(),
            replica: Replica::new(fleet.clone()),
            snapshot: Snapshot::new(&fleet),
            run: 0,
            most: fleet.class().sealed_lengths().proposal * 5 / 4,
            rovers: vec![(None, 0); rovers],
            has_lost_stores: false,
            seen: Vec::new(),
            fleet,
            secret,
        }
    }

    fn entry(&self, id: StationId) -> (Entry, Option<Bundle>) {
        let ((committed, term), run) = (self.rovers[usize::from(id)], self.run);
        let (draw, mut values) = (mix(mix(self.secret, run), id.into()), Values::default());
        let tally = draw as u32 >> (self.secret * 24);
        values[..3].copy_from_slice(&[tally, 64 + (draw >> 58) as u32, term]);
        if let Some(site) = self.fleet.fields().iter().position(|it| it.name == "site") {
            values[site] = 1 + draw as u32 % 9;
        }
        let letter = Letter {
            id: OrderId::of_key(&format!("{draw}")),
            given: Default::default(),
            last_run: None,
            to: Some((draw % self.rovers.len() as u64) as StationId),
            text: "go".repeat(1 + self.secret as usize),
        };
        let field = bid_field(&self.fleet).filter(|_| Run::from(id) % 20 == run % 20);
        let bundle = field
            .and_then(|_| Bundle::fill(&self.fleet, [(run, Item::Letter(&letter))].into_iter()));
        if let Some((field, bundle)) = field.zip(bundle.as_ref()) {
            values[field] = bundle.bid(&self.fleet, run);
        }
        let claim = (run % 120 == 0 || committed != self.snapshot.run()).then_some(Claim {
            is_early: false,
            gives_way: false,
            salt: mix(run, id.into()) as u16,
            is_newcomer: false,
            basis: Some(Basis {
                owned: 1,
                ..Basis::default()
            }),
        });
        let snapshot = committed.map(|run| Version {
            is_current: true,
            run,
        });
        (
            Entry {
                claim,
                committed,
                snapshot,
                caveat: (self.has_lost_stores && snapshot.is_none()).then_some(Caveat::Behind(0)),
                values,
            },
            bundle,
        )
    }

    /// The sealed proposal of the rovers that are up, and the one that they would get with no fence.
    fn draft(&mut self, is_up: impl Fn(StationId) -> bool) -> Result<(Vec<u8>, Proposal), WhyNot> {
        let ids = (0..self.rovers.len() as StationId).filter(|&id| is_up(id));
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
        self.seen
            .extend(rows.iter().chain(&bundles).map(|it| it.1.to_vec()));
        let bytes = self
            .replica
            .draft(self.run, &[], &rows, &bundles, &[], self.most)?;
        self.seen.push(bytes.clone());
        let papers = Papers {
            fixed: &[],
            entries: &Vec::from_iter(own.iter().map(|(id, it)| (*id, it.0))),
            base: &self.snapshot,
            bundles: &Vec::from_iter(own.iter().filter_map(|(id, it)| Some((*id, it.1.clone()?)))),
            relays_down: &[],
        };
        Ok((
            bytes,
            Proposal::draft_granting(&self.fleet, self.run, papers, usize::MAX)?,
        ))
    }

    /// Plays a run that commits, and checks that it opens as the plain one. Returns its length and result.
    fn play(&mut self, is_up: impl Fn(StationId) -> bool) -> (usize, Decision) {
        let state = self.row_cipher.seal_state(&self.snapshot);
        (self.snapshot.version(&self.fleet)).inspect(|&it| self.replica.take_state(it, &state));
        let (bytes, mut plain) = self.draft(&is_up).unwrap();
        let mut opened = (self
            .row_cipher
            .open_proposal(&bytes, &Snapshot::new(&self.fleet)))
        .unwrap();
        // Equal bids draw other lots.
        for proposal in [&mut plain, &mut opened] {
            proposal.letters.sort_by_key(|it| it.0);
        }
        assert_eq!(opened, plain, "run {}", self.run);
        let (snapshot, decision) = opened.settle(&self.fleet);
        let decision = decision.unwrap();
        for (id, rover) in (0..).zip(&mut self.rovers).filter(|it| is_up(it.0)) {
            let term = (self.fleet.algorithm()).memo("term", id, self.run, &decision.result);
            *rover = (Some(self.run), term);
        }
        let mut batch = Batch::default();
        batch.add(&self.fleet, self.run, &decision, 0);
        let result = self.row_cipher.seal_results(&batch);
        let opened = self.row_cipher.open_results(&result).unwrap();
        let opened = Vec::from_iter(opened.decisions(&self.fleet));
        assert_eq!(opened, [(self.run, decision.clone())]);
        self.replica.follow(Some(&bytes), true);
        self.seen
            .extend([state, result, self.row_cipher.seal_snapshot(&snapshot)]);
        (self.snapshot, self.run) = (snapshot, self.run + 1);
        (bytes.len(), decision)
    }

    /// The same, with a twentieth of the rovers down.
    fn play_any(&mut self) -> (usize, Decision) {
        let run = self.run;
        self.play(|id| !mix(!run, id.into()).is_multiple_of(20))
    }
}

#[test]
fn a_sealed_proposal_opens_as_the_plain_one_also_after_relays_lose_the_snapshot() {
    for names in [&["census"][..], &["census", "orders", "sites", "mean"]] {
        let mut table = Table::new(40, names, 0);
        for run in 0..40 {
            if run % 7 == 3 {
                table.replica = Replica::new(table.fleet.clone());
                assert_eq!(table.draft(|_| true).err(), Some(WhyNot::NeedsSnapshot));
                table
                    .replica
                    .take_snapshot(&table.row_cipher.seal_snapshot(&table.snapshot));
            }
            table.play_any();
        }
    }
}

#[test]
fn a_long_season_of_restarts_and_one_of_every_rover_cost_no_member() {
    let mut table = Table::new(800, &["census"], 0);
    let room = table.fleet.class().sealed_lengths().proposal;
    let longest = (0..120).map(|_| table.play_any().0).skip(1).max().unwrap();
    println!("{longest} of {room} bytes");
    assert!(longest <= room);
    // Every rover claims in this run.
    assert_eq!(table.play(|_| true).1.excluded, [0; 0]);
}

#[test]
fn no_length_depends_on_a_tally_a_coordinator_or_an_order() {
    let [first, second] = [0, 1].map(|secret| {
        let mut table = Table::new(40, &["census", "orders"], secret);
        let results = Vec::from_iter((0..30).map(|_| table.play_any().1.result));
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

    let table = Table::new(300, &["census", "orders"], 0);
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
                last_run: None,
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
                since: run,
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
                table.row_cipher.seal_state(&snapshot).len(),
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
fn without_its_state_a_proposal_opens_only_for_a_holder_of_its_base() {
    let mut table = Table::new(40, &["census"], 0);
    let older = (table.play_any(), table.snapshot.clone()).1;
    table.play_any();
    let (bytes, plain) = table.draft(|_| true).unwrap();
    assert_eq!(
        table.row_cipher.open_proposal(&bytes, &table.snapshot),
        Some(plain)
    );
    assert_eq!(table.row_cipher.open_proposal(&bytes, &older), None);
}

#[test]
fn a_proposal_that_no_rover_heard_is_passed_over() {
    let mut table = Table::new(40, &["census"], 0);
    table.play_any();
    let version = table.snapshot.version(&table.fleet).unwrap();
    (table.replica).take_state(version, &table.row_cipher.seal_state(&table.snapshot));
    let (unheard, _) = table.draft(|_| true).unwrap();
    table.replica.follow(Some(&unheard), false);
    table.run += 1;
    assert_eq!(table.play_any().1.result["follows"], 0);
}

#[test]
fn a_run_that_every_voter_has_lost_keeps_its_states_however_often_that_happens() {
    for runs in [1, 3] {
        let mut table = Table::new(40, &["census", "sites"], 0);
        let last = (0..runs).map(|_| table.play(|_| true).1.result).last();
        // Rover 0 was a member, and did not hear the proposal.
        (table.has_lost_stores, table.rovers[0].0) = (true, Run::checked_sub(runs, 2));
        table.rovers[1..].fill((None, 0));
        for is_decided in [true, false, true, true] {
            let bytes = table.draft(|_| true).unwrap().0;
            let proposal = table
                .row_cipher
                .open_proposal(&bytes, &Snapshot::new(&table.fleet));
            let result = proposal.unwrap().settle(&table.fleet).1.unwrap().result;
            for key in ["season_sum", "sites"] {
                assert_eq!(result[key], last.as_ref().unwrap()[key]);
            }
            table.replica.follow(Some(&bytes), is_decided);
            table.run += 1;
        }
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

/// The proposal of all rovers, if it must be so many bytes shorter than the whole one.
fn cut_by(table: &mut Table, bytes: usize) -> Proposal {
    table.most = usize::MAX;
    table.most = table.draft(|_| true).unwrap().0.len() - bytes;
    let bytes = table.draft(|_| true).unwrap().0;
    assert!(bytes.len() <= table.most);
    table
        .row_cipher
        .open_proposal(&bytes, &table.snapshot)
        .unwrap()
}

#[test]
fn a_first_proposal_keeps_as_much_of_each_salt_as_it_has_room_for() {
    let table = &mut Table::new(800, &["census"], 0);
    for bits in [16, 12, 7] {
        let snapshot = cut_by(table, 100 * (16 - bits)).snapshot;
        let is_of =
            |id, flipped| (snapshot.row(id).name.salt).is_of(mix(0, id.into()) as u16 ^ flipped);
        assert!((0..800).all(|id| is_of(id, 0) && !is_of(id, 1 << (16 - bits))));
    }
}

#[test]
fn a_proposal_that_lacks_room_puts_some_claims_off_and_leaves_their_rows() {
    let table = &mut Table::new(200, &["census"], 0);
    (0..120).for_each(|_| _ = table.play(|_| true));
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
fn there_is_no_proposal_if_the_rows_alone_are_too_long() {
    let mut table = Table::new(40, &["census"], 0);
    table.most = 40 * 5;
    assert_eq!(table.draft(|_| true).err(), Some(WhyNot::TooLong));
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
    table
        .replica
        .take_snapshot(&table.row_cipher.seal_snapshot(&table.snapshot));
    let [whole, cut] = [0, 10].map(|bytes| cut_by(table, bytes));
    assert!(whole.snapshot.dispatches.len() > 60 && whole.letters.len() == 2);
    assert_eq!((cut.snapshot.dispatches.len(), cut.letters.len()), (3, 0));
    assert_eq!(cut.snapshot.forgotten_receipts(), Some(0));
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
        table.replica = Replica::new(table.fleet.clone());
        table
            .replica
            .take_snapshot(&table.row_cipher.seal_snapshot(&table.snapshot));
        let bytes = table.draft(|_| true).unwrap().0;
        // New hardware has no snapshot.
        let proposal = table
            .row_cipher
            .open_proposal(&bytes, &Snapshot::new(&table.fleet));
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
    let lengths = table.fleet.class().sealed_lengths();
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
        let bytes = (table.replica).draft(
            0,
            &[],
            &rows,
            &[(alias, &bundle.unwrap().1)],
            &[],
            table.most,
        );
        table
            .row_cipher
            .open_proposal(&bytes.unwrap(), &table.snapshot)
            .unwrap()
            .letters
            .len()
    });
    assert_eq!(letters, [1, 0]);
}

/// Every rover loses a committed run whose proposal came without the state.
fn outlives_a_proposal_without_its_state(names: &[&str], comes_late: bool) {
    let mut table = Table::new(40, names, 0);
    table.play(|_| true);
    let (bytes, proposal) = table.draft(|_| true).unwrap();
    let last = proposal.settle(&table.fleet).1.unwrap().result;
    if comes_late {
        let version = table.snapshot.version(&table.fleet).unwrap();
        (table.replica).take_state(version, &table.row_cipher.seal_state(&table.snapshot));
    }
    table.replica.follow(Some(&bytes), true);
    (table.run, table.has_lost_stores) = (2, true);
    table.rovers.fill((None, 0));
    let bytes = table.draft(|_| true).unwrap().0;
    let proposal = table
        .row_cipher
        .open_proposal(&bytes, &Snapshot::new(&table.fleet));
    let result = proposal.unwrap().settle(&table.fleet).1.unwrap().result;
    assert_eq!(result["follows"], 1, "a committed run is undone");
    for key in ["season_sum", "sites"] {
        assert_eq!(result[key], last[key]);
    }
}

#[test]
fn a_run_that_every_voter_has_lost_stands_though_its_proposal_lacked_the_state() {
    outlives_a_proposal_without_its_state(&["census", "orders", "mean"], false);
    outlives_a_proposal_without_its_state(&["census", "sites"], true);
}

#[test]
#[should_panic(expected = "a committed run is undone")]
fn known_issue_so_does_one_whose_sites_never_reached_a_relay() {
    outlives_a_proposal_without_its_state(&["census", "sites"], false);
}

#[test]
#[should_panic(expected = "it opens")]
fn known_issue_a_row_that_a_relay_has_garbled_does_not_open() {
    let table = Table::new(2, &["census"], 0);
    let [a, b] = [0, 1].map(|alias| {
        let (id, fleet) = (table.row_cipher.id_of(alias), table.fleet.sealed());
        let (row, _) = table.row_cipher.seal_entry(id, 0, &table.entry(id).0, None);
        let mut read = sealed::SealedEntry::from_bytes(&fleet, 0, &row).unwrap();
        read.entry.values[0] ^= u32::from(alias);
        read.to_bytes(&fleet, &fleet, 0)
    });
    let bytes = (table.replica)
        .draft(0, &[], &[(0, &a), (1, &b)], &[], &[], table.most)
        .unwrap();
    assert!(
        table
            .row_cipher
            .open_proposal(&bytes, &table.snapshot)
            .is_none(),
        "it opens"
    );
}

#[test]
#[should_panic(expected = "it has no alias")]
fn known_issue_a_rover_whose_votes_count_unlike_any_other_s_has_an_alias() {
    let fleet = Table::new(40, &["census"], 0).fleet;
    let mut link = fleet.link().clone();
    link.rovers[7].as_mut().unwrap().since = 1;
    let fleet = fleet.in_epoch(link);
    let alias = |key| {
        RowCipher::new(&fleet, &Keys::new(&[key; 32], 0))
            .unwrap()
            .alias(7)
    };
    assert!((0..8).any(|key| alias(key) != 7), "it has no alias");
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
    for (room, is_whole) in [(64, false), (80, true)] {
        let mut row = [0; 10];
        entry.write_within(
            &[],
            9,
            room,
            &mut crate::wire::bits::BitWriter::new(&mut row),
        );
        let read = Entry::read(&[], 9, &mut crate::wire::bits::BitReader::new(&row));
        assert_eq!(read == Ok(entry), is_whole);
    }
}
