use alloc::sync::Arc;

use super::claim::{Basis, Claim, EarlierClaims};
use super::*;
use crate::algorithms::Values;
use crate::fleet::lengths::gossip::claimant_room;
use crate::fleet::lengths::room::entry_room;
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::mix::mix;
use crate::{Catalog, Class, OrderId, Role};

const ROVERS: StationId = 800;

fn fleet(names: &[&str]) -> Arc<Fleet> {
    let names = Vec::from_iter(names.iter().map(|&name| name.to_owned()));
    let algorithm = Catalog::default().resolve(&names).unwrap();
    let mut class = Class::new(ROVERS.into(), 400, 5, 40);
    class.fit(&*algorithm);
    Fleet::new(class, 0, vec![Role::Rover; ROVERS.into()], algorithm).unwrap()
}

fn papers<'a>(base: &'a Snapshot, entries: &'a [(StationId, Entry)]) -> Papers<'a> {
    Papers {
        fixed: &[],
        entries,
        base,
        bundles: &[],
        relays_down: &[],
    }
}

fn header(fleet: &Fleet, epoch: u32, run: Run) -> Option<Header> {
    let (season, voters, joining) = (0, fleet.link().floor, None);
    Some(Header {
        idle_from: None,
        command: None,
        run,
        epoch,
        season,
        voters,
        joining,
    })
}

fn current(run: Run) -> Version {
    Version {
        is_current: true,
        run,
    }
}

fn entry(snapshot: &Snapshot, tally: u32, priority: u32) -> Entry {
    let mut values = Values::default();
    (values[0], values[1]) = (tally, priority);
    Entry {
        claim: None,
        committed: snapshot.run(),
        snapshot: snapshot.run().map(current),
        caveat: None,
        holds_command: false,
        makeup: 0,
        values,
    }
}

/// That of a rover on a sound disk, whose owner entered the run after its last commit.
fn claim(salt: u64) -> Claim {
    Claim {
        is_early: false,
        gives_way: false,
        salt: salt as u32,
        is_newcomer: false,
        basis: Some(Basis {
            owned: 1,
            ..Basis::default()
        }),
    }
}

/// A twentieth of the rovers are down in each run, and so claim in the next.
#[test]
fn a_season_of_proposals_and_snapshots_reads_back() {
    let fleet = fleet(&["census"]);
    let (mut snapshot, mut must_claim) = (Snapshot::new(&fleet), vec![true; ROVERS.into()]);
    for run in 0..60 {
        let draw = |id: StationId| mix(run, id.into());
        let is_up = |&id: &StationId| draw(id) % 20 != 0;
        let entries = (0..ROVERS).filter(is_up).map(|id| {
            let (tally, priority) = (draw(id) >> (32 + run % 30), draw(id) >> 8 & 127);
            let claim = must_claim[usize::from(id)].then_some(claim(draw(id)));
            let entry = entry(&snapshot, tally as u32, priority as u32);
            (id, Entry { claim, ..entry })
        });
        let entries = Vec::from_iter(entries);
        let proposal = Proposal::draft(&fleet, run, papers(&snapshot, &entries)).unwrap();
        let bytes = proposal.to_bytes(&fleet);
        assert_eq!(
            Proposal::from_bytes(&fleet, &bytes).as_ref(),
            Some(&proposal)
        );
        assert_eq!(
            proposal.clone().xor(&fleet, &entries).xor(&fleet, &entries),
            proposal
        );
        for (id, must) in (0..).zip(&mut must_claim) {
            *must = !is_up(&id) || *must && proposal.snapshot.row(id).name.run != Some(run);
        }
        snapshot = proposal.settle(&fleet).0;
        let read = Snapshot::from_bytes(&fleet, &snapshot.to_bytes(&fleet));
        assert_eq!(read.as_ref(), Some(&snapshot));
    }
}

#[test]
fn entries_that_name_a_newer_snapshot_are_left_out_and_do_not_count() {
    let fleet = fleet(&["census"]);
    let base = Snapshot::new(&fleet);
    let draft = |ahead: StationId| {
        let entries = (0..ROVERS).map(|id| {
            let snapshot = (id < ahead).then_some(current(3));
            (
                id,
                Entry {
                    snapshot,
                    ..entry(&base, 1, 0)
                },
            )
        });
        let proposal = Proposal::draft(&fleet, 5, papers(&base, &Vec::from_iter(entries)));
        proposal.map(|proposal| proposal.settle(&fleet).1.unwrap().result["sum"].clone())
    };
    assert_eq!(draft(379), Ok(421.into()));
    assert_eq!(draft(380), Err(WhyNot::NeedsSnapshot));
}

#[test]
fn two_orders_with_one_bid_make_proposals_with_different_digests() {
    let fleet = fleet(&["census", "orders"]);
    let base = Snapshot::new(&fleet);
    let bundle = |number: u32| {
        let letters = vec![orders::Letter {
            id: OrderId::of_key("a"),
            given: Default::default(),
            terms: orders::Terms::Open,
            to: None,
            text: format!("go to {number:05}"),
        }];
        Bundle {
            letters,
            ..Bundle::default()
        }
    };
    let bid = bundle(0).bid(&fleet, 0);
    let twin = (1..).map(bundle).find(|it| it.bid(&fleet, 0) == bid);
    let mut entries = Vec::from_iter((0..ROVERS).map(|id| (id, entry(&base, 1, 0))));
    entries[7].1.values[entry::bid_field(&fleet).unwrap()] = bid;
    let [first, second] = [bundle(0), twin.unwrap()].map(|bundle| {
        let papers = Papers {
            bundles: &[(7, bundle)],
            ..papers(&base, &entries)
        };
        let proposal = Proposal::draft(&fleet, 0, papers).unwrap();
        assert_eq!(proposal.letters.len(), 1);
        proposal.digest(&fleet)
    });
    assert_ne!(first, second);
}

#[test]
fn any_entry_reads_back_within_its_bound() {
    let (fleet, run) = (fleet(&["census"]), u32::MAX.into());
    let fields = fleet.fields();
    for seed in 0..5_000 {
        let number = |index, bits: u32| (mix(seed, index) >> (64 - bits) >> (seed % 33)) as u32;
        let runs = |index| number(index, 6) as u8;
        let earlier = (runs(20) > 0).then(|| EarlierClaims {
            salt: number(21, 31),
            age: runs(20),
        });
        let older = earlier.filter(|it| it.age < 16 && seed % 2 == 0);
        let basis = (seed % 3 > 0).then(|| Basis {
            is_owner: seed % 7 == 0,
            owned: runs(23),
            claimed: runs(24),
            earlier: [earlier, older, older.filter(|_| seed % 4 == 0)],
        });
        let claim = (seed % 5 < 2).then_some(Claim {
            is_early: seed % 11 == 0,
            gives_way: seed % 6 == 0,
            salt: number(0, 31),
            is_newcomer: seed % 11 == 0,
            basis,
        });
        assert_eq!(
            Claim::from_words(claim.map(Claim::to_words).unwrap_or_default()),
            claim
        );
        let mut values = Values::default();
        for ((index, value), field) in (3..).zip(&mut values).zip(fields) {
            *value = number(index, field.bits);
        }
        let lags = [
            number(1, 31) * (seed % 2) as u32,
            number(2, 8) * (seed % 2) as u32,
        ];
        let mut entry = Entry::of_lags(run, lags, claim, values).unwrap();
        entry.makeup = (seed % 4) as u32;
        entry.make_room_for_claim(fields, run, entry_room(fields));
        // A first claim, or one after a single restart, always has room for its values.
        let is_usual = lags == [0; 2] && basis.is_some_and(|it| it.earlier[0].is_none());
        assert!(!is_usual || entry.values[..2] == values[..2]);
        let mut bytes = vec![0; entry_room(fields)];
        let bits = &mut BitWriter::new(&mut bytes);
        let room = bits.room();
        entry.write(fields, run, bits);
        assert!(room - bits.room() <= entry_room(fields));
        let read = Entry::read(fields, run, &mut BitReader::new(&bytes)).unwrap();
        // Only long lags cost an entry its values, and it then says so.
        let cramped = Entry {
            committed: None,
            caveat: entry.caveat.or(Some(Caveat::Cramped)),
            values: Values::default(),
            makeup: 0,
            ..entry
        };
        // One that fits without its memo must still do so.
        let is_excused = lags[0] > 1 && values[2] != 0 && read == cramped;
        assert!(read == entry || is_excused, "seed {seed}");
    }
}

#[test]
fn too_few_entries_are_no_quorum_whatever_snapshots_they_name() {
    let fleet = fleet(&["census"]);
    let base = Snapshot::new(&fleet);
    let snapshot = Some(current(3));
    let entries = Vec::from_iter((0..420).map(|id| {
        (
            id,
            Entry {
                snapshot,
                ..entry(&base, 1, 0)
            },
        )
    }));
    assert_eq!(base.admit(&fleet, 5, &entries, &[]), Err(WhyNot::NoQuorum));
}

#[test]
fn a_snapshot_of_an_epoch_that_went_on_by_itself_is_older_than_any_of_a_later_one() {
    let first = fleet(&["census"]);
    let (class, roles) = (first.class().clone(), first.roles().to_vec());
    let fleet = Fleet::new(class, 2, roles, Arc::new(crate::Census)).unwrap();
    let mut link = fleet.link().clone();
    link.floor.epoch = 1;
    let fleet = fleet.in_epoch(link);
    let [astray, sound] = [(0, 24), (1, 23)].map(|(epoch, run)| {
        let mut snapshot = Snapshot::new(&fleet);
        snapshot.head.header = header(&fleet, epoch, run);
        snapshot
    });
    let entries = Vec::from_iter((0..ROVERS).map(|id| {
        let own = if id < 400 { &astray } else { &sound };
        let sent = Entry {
            snapshot: own.version(&fleet),
            ..entry(own, 1, 0)
        };
        (
            id,
            Entry::of_lags(25, sent.lags(25), None, sent.values).unwrap(),
        )
    }));
    let follows = |base| Proposal::draft(&fleet, 25, papers(base, &entries)).map(|it| it.follows);
    assert_eq!(follows(&astray), Err(WhyNot::NeedsSnapshot));
    assert_eq!(follows(&sound), Ok(Some(23)));
}

/// An earlier release could take back the epoch that had added a rover.
#[test]
fn the_tally_of_a_rover_that_the_roster_has_lost_is_kept() {
    let (larger, last) = (fleet(&["census"]), ROVERS - 1);
    let mut rows = super::rows::Rows::new(&larger, &[]);
    let mut row = rows.get(last);
    (row.name.run, row.values[0]) = (Some(3), 1000);
    rows.set(last, row);
    let class = Class::new(last.into(), 400, 5, 40);
    let smaller = Fleet::new(
        class,
        1,
        vec![Role::Rover; last.into()],
        Arc::new(crate::Census),
    );
    let kept = rows.adopted(larger.fields(), &smaller.unwrap());
    assert!(kept.ids().contains(&last) && kept.get(last).values[0] == 1000);
}

#[test]
fn a_run_whose_number_does_not_fit_a_row_has_no_proposal() {
    let fleet = fleet(&["census"]);
    let base = Snapshot::new(&fleet);
    let entries = Vec::from_iter((0..ROVERS).map(|id| (id, entry(&base, 1, 0))));
    let entrants = |run: u32| {
        let proposal = Proposal::draft(&fleet, run.into(), papers(&base, &entries));
        proposal.map(|it| it.entrants(&fleet))
    };
    assert_eq!(entrants(u32::MAX - 1), Ok(ROVERS.into()));
    assert_eq!(entrants(u32::MAX), Err(WhyNot::TooLong));
}

#[test]
fn the_longer_wait_has_the_greater_bid() {
    let (fleet, run) = (fleet(&["census", "orders"]), 5_000);
    let bid = |wait: Run| {
        let letter = orders::Letter {
            id: OrderId::of_key(&format!("{wait}")),
            given: Default::default(),
            terms: orders::Terms::Open,
            to: None,
            text: "go".into(),
        };
        let bundle = Bundle::fill(
            &fleet,
            [(run - wait, orders::Item::Letter(&letter))].into_iter(),
        );
        bundle.unwrap().bid(&fleet, run)
    };
    assert!((0..127).all(|wait| bid(wait) < bid(wait + 1)));
    assert!((127..2_000).all(|wait| bid(wait) < bid(wait + 16)));
}

#[test]
fn the_state_of_sites_fits_whatever_ids_the_rovers_have() {
    let algorithm = Catalog::default().resolve(&["sites".to_owned()]).unwrap();
    let sites = [[u32::from(u16::MAX)], [u32::from(u16::MAX) - 1]];
    let ids = (0..2).map(|it| (crate::MAX_STATIONS - 2 + it) as StationId);
    let members = ids
        .zip(&sites)
        .map(|(station, input)| crate::Member { station, input });
    let mut context = crate::RunContext {
        rovers: 2,
        ..Default::default()
    };
    algorithm.evaluate_in(&Vec::from_iter(members), &mut context);
    assert!(!context.has_failed);
}

#[test]
fn an_entry_with_no_room_for_its_memo_is_no_member_and_counts_toward_the_quorum() {
    let (fleet, run) = (fleet(&["census"]), 70);
    let (fields, base) = (fleet.fields(), Snapshot::new(&fleet));
    let mut wide = entry(&base, u32::MAX, 127);
    wide.values[2] = u32::MAX;
    let mut bytes = vec![0; entry_room(fields).div_ceil(8)];
    wide.write(fields, run, &mut BitWriter::new(&mut bytes));
    let mut entries = Vec::from_iter((0..421).map(|id| (id, entry(&base, 1, 0))));
    entries[0].1 = Entry::read(fields, run, &mut BitReader::new(&bytes)).unwrap();
    let proposal = Proposal::draft(&fleet, run, papers(&base, &entries)).unwrap();
    assert_eq!(proposal.settle(&fleet).1.unwrap().excluded[0], 0);
}

#[test]
fn in_gossip_the_census_s_widest_entry_keeps_its_term_beside_the_longest_claim() {
    let (fields, run) = (crate::Algorithm::fields(&crate::Census), 300_000_000);
    let mut basis = Basis {
        is_owner: true,
        owned: 63,
        claimed: 63,
        ..Basis::default()
    };
    basis.name_earlier(run, [63, 78, 93].into_iter().map(|age| (1, run - age)));
    let claim = Claim {
        basis: Some(basis),
        is_early: true,
        ..Claim::default()
    };
    let mut values = Values::default();
    values[..3].copy_from_slice(&[u32::MAX, 127, run as u32]);
    let entry = Entry::of_lags(run, [100, 100], Some(claim), values).unwrap();
    let least = crate::Timing::of(&crate::Class::new(2, 1, 1, 1)).frame_len;
    let is_whole = |room| { entry }.make_room_for_claim(&fields, run, room);
    assert!(is_whole(claimant_room(least, fields.len())) && !is_whole(entry_room(&fields)));
}
