//! What passes from run to run: the season's sum, algorithms' states and orders.

mod strip;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use quiet_mesh_core::{
    Catalog, Change, Decision, Event, Field, Fleet, Input, Member, MemoryStore, Order, OrderFate,
    OrderId, OrderRefusal, Role, Run, Slot, Stateful, StationId,
};
use quiet_mesh_scenario::Link;
use quiet_mesh_sim::air::{Medium, Reception};
use quiet_mesh_sim::{Disk, Power, Probe, Sim, WriteFault};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use strip::{committed, setup};

const ALL: [&str; 3] = ["census", "sites:3", "orders"];

fn fleet_of(stations: usize, catalog: &Catalog, names: &[&str]) -> Sim {
    let names: Vec<String> = names.iter().map(|&name| name.to_owned()).collect();
    Sim::new(&setup(stations, catalog.resolve(&names).unwrap()))
}

fn fleet(names: &[&str]) -> Sim {
    fleet_of(24, &Catalog::default(), names)
}

fn rovers(sim: &Sim) -> Range<StationId> {
    0..sim.fleet().class().stations as StationId
}

/// Plays a run that every rover which is up must commit, but those in `apart`.
#[track_caller]
fn play_without(sim: &mut Sim, apart: Range<StationId>) -> Value {
    sim.medium().set_cuts(&[apart.clone().collect()]);
    let run = sim.play_run(&mut ());
    let is_owed = |&id: &StationId| {
        sim.power(id) == Power::Up && sim.fleet().is_rover(id) && !apart.contains(&id)
    };
    let decisions = rovers(sim)
        .filter(is_owed)
        .map(|id| committed(sim, id, run));
    let decisions: Vec<_> = decisions.collect();
    assert!(decisions.iter().all(|it| *it == decisions[0]), "run {run}");
    decisions[0].clone().expect("a commit").result
}

#[track_caller]
fn play(sim: &mut Sim) -> Value {
    play_without(sim, 0..0)
}

fn sums(result: Value) -> [u64; 2] {
    ["sum", "season_sum"].map(|key| result[key].as_u64().unwrap())
}

fn add_to_all(sim: &mut Sim, amount: u32) {
    for id in rovers(sim) {
        sim.submit(id, 0, &Input::add(amount));
    }
}

fn ask_for_site(sim: &mut Sim, id: StationId, site: u32) {
    let input = Input {
        field: "site".to_owned(),
        change: Change::Set(site),
        ..Input::add(0)
    };
    assert!(sim.submit(id, 0, &input));
}

fn restart_with(sim: &mut Sim, id: StationId, store: MemoryStore) {
    sim.crash(id);
    *sim.store_mut(id) = store;
    sim.restart(id).unwrap();
}

fn order(key: &str, to: Option<StationId>, len: usize) -> Order {
    let text = key.chars().cycle().take(len).collect();
    let id = OrderId::of_key(key);
    Order {
        id,
        to,
        text,
        last_run: None,
    }
}

fn fate(sim: &Sim, id: StationId, key: &str) -> Option<OrderFate> {
    sim.node(id).unwrap().order_fate(OrderId::of_key(key))
}

fn delivered(run: Run, unconfirmed: u16) -> Option<OrderFate> {
    Some(OrderFate::Delivered { run, unconfirmed })
}

/// Plays the next run to just before its guard slot, by when a small fleet has decided.
fn play_until_decided(sim: &mut Sim) {
    let timing = *sim.fleet().timing();
    (1..timing.guard_slot / timing.block_slots).for_each(|_| sim.step(&mut ()));
    let mut nodes = rovers(sim).filter_map(|id| sim.node(id));
    assert!(nodes.all(|node| node.status().decided));
}

#[test]
fn the_seasons_sum_keeps_dead_and_retired_rovers_through_restarts_and_lost_disks() {
    let mut sim = fleet(&["census"]);
    add_to_all(&mut sim, 10);
    assert_eq!(sums(play(&mut sim)), [240, 240]);
    add_to_all(&mut sim, 1);
    sim.crash(0);
    assert_eq!(sums(play(&mut sim)), [253, 263]);

    restart_with(&mut sim, 5, MemoryStore::default());
    assert_eq!(sums(play(&mut sim))[1], 263);

    let mut roles = vec![Role::Rover; 24];
    roles[23] = Role::Retired;
    let census = Catalog::default().resolve(&["census".to_owned()]).unwrap();
    let epoch = Fleet::new(sim.fleet().class().clone(), 1, roles, census).unwrap();
    rovers(&sim).for_each(|id| sim.crash(id));
    sim.begin_epoch(epoch);
    (1..23).for_each(|id| sim.restart(id).unwrap());
    assert_eq!(sums(play(&mut sim))[1], 263);
    assert_eq!(sums(play(&mut sim)), [242, 263]);

    sim.restart(0).unwrap();
    play(&mut sim);
    assert_eq!(sums(play(&mut sim)), [253, 264]);
}

#[test]
fn rovers_that_were_cut_off_commit_the_seasons_sum_of_those_that_are_cut_off_now() {
    let mut sim = fleet_of(90, &Catalog::default(), &["census"]);
    add_to_all(&mut sim, 1_000);
    assert_eq!(sums(play_without(&mut sim, 0..35)), [55_000, 55_000]);
    assert_eq!(sums(play_without(&mut sim, 55..90)), [55_000, 90_000]);
}

#[test]
fn a_brief_crash_or_a_lost_disk_costs_no_site_and_a_long_absence_does() {
    let mut sim = fleet(&ALL);
    ask_for_site(&mut sim, 9, 4);
    assert_eq!(play(&mut sim)["sites:3"], json!({ "4": 9 }));
    ask_for_site(&mut sim, 2, 4);
    for store in [sim.store(9).clone(), MemoryStore::default()] {
        sim.crash(9);
        assert_eq!(play(&mut sim)["sites:3"], json!({ "4": 9 }));
        restart_with(&mut sim, 9, store);
        (0..3).for_each(|_| assert_eq!(play(&mut sim)["sites:3"], json!({ "4": 9 })));
    }
    rovers(&sim).for_each(|id| sim.restart(id).unwrap());
    (0..3).for_each(|_| assert_eq!(play(&mut sim)["sites:3"], json!({ "4": 9 })));

    sim.crash(9);
    (0..3).for_each(|_| assert_eq!(play(&mut sim)["sites:3"], json!({ "4": 9 })));
    assert_eq!(play(&mut sim)["sites:3"], json!({ "4": 2 }));
    ask_for_site(&mut sim, 2, 0);
    assert_eq!(play(&mut sim)["sites:3"], json!({}));
}

/// Plays a run that `survivor` alone commits: the others lose power just before its guard slot.
fn commit_alone(sim: &mut Sim, survivor: StationId) -> Value {
    play_until_decided(sim);
    let others = Vec::from_iter(rovers(sim).filter(|&id| sim.power(id) == Power::Up));
    let others = || others.iter().filter(|&&id| id != survivor);
    others().for_each(|&id| sim.crash(id));
    let run = sim.play_run(&mut ());
    others().for_each(|&id| sim.restart(id).unwrap());
    committed(sim, survivor, run).unwrap().result
}

/// Lets station 0 be heard, and hear nothing.
fn deafen_first(sim: &mut Sim) {
    let near =
        |from: StationId| (from.saturating_sub(3)..(from + 4).min(24)).map(move |to| (from, to));
    let pairs = (0..24)
        .flat_map(near)
        .filter(|&(from, to)| from != to && to != 0);
    let mut mesh = sim.medium().mesh().clone();
    mesh.links = Some(
        pairs
            .map(|(a, b)| Link {
                a,
                b,
                loss: 0.0,
                one_way: true,
            })
            .collect(),
    );
    *sim.medium() = Medium::new(mesh, 1);
}

#[test]
fn no_run_waits_for_a_deaf_rover_that_alone_committed_the_last() {
    let mut sim = fleet(&["census"]);
    add_to_all(&mut sim, 1);
    play(&mut sim);
    sim.crash(23);
    commit_alone(&mut sim, 0);
    deafen_first(&mut sim);
    for run in 2..8 {
        sim.play_run(&mut ());
        for id in 1..23 {
            assert_eq!(committed(&sim, id, run).unwrap().result["season_sum"], 24);
        }
    }
}

#[test]
fn no_run_waits_for_a_deaf_rover_that_alone_saved_the_newest_book() {
    let mut sim = fleet(&ALL);
    play(&mut sim);
    let older = Vec::from_iter(rovers(&sim).map(|id| sim.store(id).clone()));
    play(&mut sim);
    (1..24).for_each(|id| restart_with(&mut sim, id, older[usize::from(id)].clone()));
    deafen_first(&mut sim);
    let run = sim.play_run(&mut ());
    for id in 1..24 {
        assert_eq!(committed(&sim, id, run).unwrap().result["follows"], 0);
    }
}

#[test]
fn after_many_orders_a_rover_that_missed_a_run_commits_the_next() {
    let mut sim = fleet_of(40, &Catalog::default(), &["census", "orders"]);
    for (id, index) in rovers(&sim).flat_map(|id| (0..29).map(move |index| (id, index))) {
        sim.order(id, order(&index.to_string(), Some(0), 2))
            .unwrap();
    }
    let mut carried = 0;
    while carried < 40 * 29 {
        carried += play(&mut sim)["orders"].as_array().unwrap().len();
    }
    assert_eq!(carried, 40 * 29);
    play_without(&mut sim, 0..1);
    play(&mut sim);
    commit_alone(&mut sim, 20);
    assert_eq!(play(&mut sim)["count"], 1);
    assert_eq!(play(&mut sim)["count"], 40);
}

/// Keeps every member's reading, and panics on a 13.
struct Diary;

impl Stateful for Diary {
    type State = Vec<u32>;

    fn name(&self) -> String {
        "diary".to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        vec![Field::optional("site", 16)]
    }

    fn step(&self, members: &[Member<'_>], state: &mut Vec<u32>) -> Value {
        state.extend(members.iter().filter_map(|member| member.reading(0)));
        assert_ne!(state.last(), Some(&13));
        state.resize(state.len() + 100_000 * usize::from(state.contains(&14)), 0);
        json!(state.len())
    }
}

#[test]
fn a_step_that_panics_or_outgrows_the_limit_aborts_and_leaves_the_state_as_it_was() {
    let mut sim = fleet_of(6, &Catalog::default().with_stateful(Diary), &["diary"]);
    ask_for_site(&mut sim, 0, 1);
    assert_eq!(play(&mut sim), json!({ "diary": 1, "follows": null }));
    for bad in [13, 14] {
        ask_for_site(&mut sim, 0, bad);
        let run = sim.play_run(&mut ());
        assert_eq!(committed(&sim, 0, run), None);
        assert!(
            sim.take_events()
                .contains(&(0, Event::AlgorithmFailed(run)))
        );
    }
    ask_for_site(&mut sim, 0, 2);
    assert_eq!(play(&mut sim), json!({ "diary": 2, "follows": 2 }));
}

#[test]
fn an_order_that_fills_the_room_crosses_the_mesh_in_one_run_and_is_told_at_the_deadline() {
    let mut sim = fleet_of(90, &Catalog::default(), &ALL);
    let sent = order("waypoint", Some(89), 512);
    sim.order(0, sent.clone()).unwrap();
    play_until_decided(&mut sim);
    (0..2).for_each(|_| sim.step(&mut ()));
    assert_eq!(fate(&sim, 0, "waypoint"), Some(OrderFate::Waiting));
    let carried = json!([{ "id": sent.id, "from": 0, "to": 89, "text": sent.text, "given": 0, "last_run": null }]);
    assert_eq!(play(&mut sim)["orders"], carried);
    assert_eq!(fate(&sim, 0, "waypoint"), Some(OrderFate::Carried(0)));
    sim.order(0, sent).unwrap();
    assert_eq!(play(&mut sim)["orders"], json!([]));
    assert_eq!(fate(&sim, 0, "waypoint"), delivered(0, 0));
}

#[test]
fn every_order_of_many_senders_is_carried_once_and_in_its_senders_order() {
    let mut sim = fleet(&ALL);
    let key = |id, index| format!("{id}-{index}.");
    for (id, index) in rovers(&sim).flat_map(|id| [0, 1].map(|index| (id, index))) {
        let len = 5 + 11 * usize::from(id);
        sim.order(id, order(&key(id, index), None, len)).unwrap();
    }
    let runs: Vec<Value> = (0..20).map(|_| play(&mut sim)["orders"].take()).collect();
    let carried = (0..).zip(&runs).flat_map(|(run, orders)| {
        let orders = orders.as_array().unwrap().iter();
        orders.map(move |order| (run, order["id"].clone()))
    });
    let carried: Vec<(Run, Value)> = carried.collect();
    assert_eq!(carried.len(), 48);
    for id in rovers(&sim) {
        let places = [0, 1].map(|index| {
            let key = key(id, index);
            let place = carried
                .iter()
                .position(|it| it.1 == json!(OrderId::of_key(&key)));
            let run = carried[place.unwrap()].0;
            assert_eq!(fate(&sim, id, &key), delivered(run, 0));
            place
        });
        assert!(places.is_sorted());
    }
}

#[test]
fn a_sender_that_missed_the_run_is_told_of_it_and_repeats_nothing() {
    for is_wiped in [false, true] {
        let mut sim = fleet(&ALL);
        sim.order(0, order("a", None, 100)).unwrap();
        play_until_decided(&mut sim);
        sim.crash(0);
        assert_eq!(play(&mut sim)["orders"].as_array().unwrap().len(), 1);
        let store = (!is_wiped).then(|| sim.store(0).clone());
        restart_with(&mut sim, 0, store.unwrap_or_default());
        assert_eq!(fate(&sim, 0, "a").is_none(), is_wiped);
        sim.order(0, order("a", None, 100)).unwrap();
        (0..3).for_each(|_| assert_eq!(play(&mut sim)["orders"], json!([])));
        assert_eq!(fate(&sim, 0, "a"), delivered(0, 1));
    }
}

/// Spoils each frame that station 0 sends from this slot of a run on.
struct Fading(Slot);

impl Probe for Fading {
    fn frame(&mut self, _: Run, delivery: Reception<'_>, frame: &mut [u8]) {
        if delivery.speaker == 0 && delivery.slot >= self.0 {
            frame.fill(0);
        }
    }
}

#[test]
fn a_sender_that_falls_silent_at_any_time_costs_the_others_no_commit() {
    let is_out = |fate| {
        matches!(
            fate,
            Some(OrderFate::Carried(_) | OrderFate::Delivered { .. })
        )
    };
    let mut fates = BTreeSet::new();
    for blocks in 1..12 {
        let mut sim = fleet(&ALL);
        let mut fading = Fading(blocks * sim.fleet().timing().block_slots);
        sim.order(0, order("a", None, 512)).unwrap();
        sim.order(20, order("b", None, 100)).unwrap();
        for _ in 0..2 {
            let run = sim.play_run(&mut fading);
            let commits = (1..24).filter_map(|id| committed(&sim, id, run));
            assert_eq!(commits.count(), 23, "silent after {blocks} blocks");
        }
        assert!(is_out(fate(&sim, 20, "b")));
        fates.insert(fate(&sim, 0, "a") == Some(OrderFate::Waiting));
        (0..2).for_each(|_| _ = play(&mut sim));
        assert!(matches!(
            fate(&sim, 0, "a"),
            Some(OrderFate::Delivered { .. })
        ));
    }
    assert_eq!(fates.len(), 2, "some orders were out in time, and some not");
}

/// The texts of the orders in the runs that `id` has committed, with their runs.
fn inbox(sim: &Sim, id: StationId) -> Vec<(Run, String)> {
    let results =
        (0..sim.time().next_run()).filter_map(|run| Some((run, committed(sim, id, run)?)));
    let orders = results.flat_map(|(run, it)| {
        let orders = it.result["orders"].as_array().unwrap().clone().into_iter();
        orders.map(move |order| (run, order["text"].as_str().unwrap().to_owned()))
    });
    orders.collect()
}

#[test]
fn an_order_that_only_its_sender_committed_is_carried_again() {
    for to in [None, Some(9)] {
        let mut sim = fleet(&ALL);
        sim.order(0, order("a", to, 1)).unwrap();
        commit_alone(&mut sim, 0);
        assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Carried(0)));
        (0..3).for_each(|_| _ = play(&mut sim));
        assert_eq!(inbox(&sim, 9), [(2, "a".to_owned())]);
        assert_eq!(fate(&sim, 0, "a"), delivered(2, 0));
    }
}

#[test]
fn an_order_reaches_a_rover_that_died_in_its_run_however_long_that_is_away() {
    let mut sim = fleet_of(12, &Catalog::default(), &ALL);
    sim.order(0, order("a", Some(7), 1)).unwrap();
    play_until_decided(&mut sim);
    sim.crash(7);
    (0..40).for_each(|_| _ = play(&mut sim));
    assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Carried(0)));
    assert_eq!(inbox(&sim, 0).len(), 1);
    sim.restart(7).unwrap();
    (0..3).for_each(|_| _ = play(&mut sim));
    assert_eq!(inbox(&sim, 7), [(41, "a".to_owned())]);
    assert_eq!(fate(&sim, 0, "a"), delivered(41, 0));
}

#[test]
fn a_wiped_sender_that_uses_a_key_again_is_not_told_of_the_first_order() {
    let mut sim = fleet(&ALL);
    sim.order(0, order("a", Some(9), 1)).unwrap();
    play(&mut sim);
    restart_with(&mut sim, 0, MemoryStore::default());
    sim.order(0, order("a", Some(9), 2)).unwrap();
    play(&mut sim);
    assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Waiting));
    (0..2).for_each(|_| _ = play(&mut sim));
    assert_eq!(inbox(&sim, 9), [(0, "a".to_owned()), (2, "aa".to_owned())]);
    assert_eq!(fate(&sim, 0, "a"), delivered(2, 0));
}

#[test]
fn an_order_that_waited_shows_its_age_unless_it_has_expired_or_was_withdrawn() {
    let mut sim = fleet(&ALL);
    let until = |run, order| Order {
        last_run: Some(run),
        ..order
    };
    sim.order(0, order("old", Some(3), 1)).unwrap();
    sim.order(0, until(2, order("expired", Some(3), 1)))
        .unwrap();
    sim.order(0, until(4, order("in time", Some(3), 1)))
        .unwrap();
    sim.order(0, order("withdrawn", Some(3), 1)).unwrap();
    (0..4).for_each(|_| _ = play_without(&mut sim, 0..1));
    assert_eq!(fate(&sim, 0, "expired"), Some(OrderFate::Expired));
    let late = sim.order(0, until(3, order("late", None, 1)));
    assert_eq!(late, Err(OrderRefusal::TooLate(4)));
    sim.withdraw(0, OrderId::of_key("withdrawn"));
    let orders = play(&mut sim)["orders"].take();
    let ages = orders.as_array().unwrap().iter();
    let ages = Value::from_iter(ages.map(|it| json!([it["text"], it["given"], it["last_run"]])));
    assert_eq!(ages, json!([["o", 0, null], ["i", 0, 4]]));
    assert_eq!(play(&mut sim)["orders"], json!([]));
    assert_eq!(fate(&sim, 0, "in time"), delivered(4, 0));
    assert_eq!(fate(&sim, 0, "withdrawn"), Some(OrderFate::Withdrawn));
}

#[test]
fn an_order_waits_out_a_cut_and_one_from_an_old_disk_is_never_carried_again() {
    let mut sim = fleet(&ALL);
    sim.order(0, order("a", None, 10)).unwrap();
    let backup = sim.store(0).clone();
    assert_eq!(play_without(&mut sim, 0..3)["orders"], json!([]));
    play(&mut sim);
    assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Carried(1)));
    sim.order(0, order("b", None, 10)).unwrap();
    (0..2).for_each(|_| _ = play(&mut sim));
    restart_with(&mut sim, 0, backup);
    (0..3).for_each(|_| assert_eq!(play(&mut sim)["orders"], json!([])));
    assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Unknown));
}

#[test]
fn an_order_is_acknowledged_only_from_the_disk_and_a_bad_one_is_refused() {
    let mut sim = fleet(&ALL);
    let fault = Some(WriteFault::Lost);
    let sound = Disk::default();
    sim.set_disk(0, Disk { fault, ..sound });
    sim.order(0, order("a", None, 10)).unwrap();
    assert_eq!(fate(&sim, 0, "a"), None);
    sim.set_disk(0, sound);
    sim.step(&mut ());
    assert_eq!(fate(&sim, 0, "a"), Some(OrderFate::Waiting));

    let (len, most) = (513, 512);
    for (bad, refusal) in [
        (order("a", None, 11), OrderRefusal::KeyReused),
        (order("b", Some(24), 1), OrderRefusal::NotARover(24)),
        (order("b", None, len), OrderRefusal::TooLong { len, most }),
    ] {
        assert_eq!(sim.order(0, bad), Err(refusal));
    }
    let answers = (0..64).map(|key| sim.order(0, order(&key.to_string(), None, 1)));
    assert_eq!(
        answers.filter(|it| *it == Err(OrderRefusal::Busy)).count(),
        1
    );
    let plain = fleet(&["census"]).order(0, order("a", None, 1));
    assert_eq!(plain, Err(OrderRefusal::NoRoom));
}

#[test]
fn an_order_changes_nothing_that_a_post_hears() {
    struct Heard(Vec<(Slot, Vec<u16>, usize)>);
    impl Probe for Heard {
        fn frame(&mut self, _: Run, delivery: Reception<'_>, frame: &mut [u8]) {
            if !delivery.posts.is_empty() {
                (self.0).push((delivery.slot, delivery.posts.to_vec(), frame.len()));
            }
        }
    }
    let [quiet, busy] = [0, 1].map(|orders| {
        let (mut sim, mut heard) = (fleet(&ALL), Heard(Vec::new()));
        (0..orders).for_each(|_| sim.order(0, order("a", None, 500)).unwrap());
        sim.play_run(&mut heard);
        let result = committed(&sim, 23, 0).unwrap().result;
        assert_eq!(result["orders"].as_array().unwrap().len(), orders);
        heard.0
    });
    assert!(!quiet.is_empty());
    assert_eq!(quiet, busy);
}

/// Each order that a client sent, with whether a disk that held it has been lost since.
type Sent = Vec<(StationId, Order, bool)>;

/// A run's decision, and how many rovers told it.
type Commits = (Decision, usize);

/// Plays faults and orders at random blocks, then calm runs. Returns every run's result, on which
/// all who committed it agree.
fn play_storm(sim: &mut Sim, rng: &mut SmallRng) -> (Sent, BTreeMap<Run, Commits>) {
    let (mut sent, mut results) = (Sent::new(), BTreeMap::new());
    let mut backup = MemoryStore::default();
    let blocks = sim.fleet().timing().blocks_per_run();
    for step in 0..40 * blocks {
        let id = rng.random_range(rovers(sim));
        match rng.random_range(0..2 * blocks) {
            _ if step > 16 * blocks => {}
            _ if step == 16 * blocks => {
                sim.medium().set_cuts(&[]);
                rovers(sim).for_each(|id| sim.restart(id).unwrap());
            }
            0..=2 => {
                let order = order(&format!("{step}."), None, rng.random_range(0..300));
                if sim.order(id, order.clone()).is_ok() {
                    sent.push((id, order, false));
                }
            }
            3 => sim.crash(id),
            4..=7 => sim.restart(id).unwrap(),
            8 => sim.medium().set_cuts(&[(0..id).collect()]),
            9 => sim.medium().set_cuts(&[]),
            10 => backup = sim.store(0).clone(),
            11 => {
                restart_with(sim, 0, backup.clone());
                sent.iter_mut().for_each(|it| it.2 |= it.0 == 0);
            }
            12 if sim.power(id) == Power::Up => ask_for_site(sim, id, rng.random_range(0..4)),
            _ => {}
        }
        sim.step(&mut ());
        for (_, event) in sim.take_events() {
            if let Event::Outcome(outcome) = event
                && let Some(decision) = outcome.decision
            {
                let first = results.entry(outcome.run).or_insert((decision.clone(), 0));
                assert_eq!(first.0, decision);
                first.1 += 1;
            }
        }
    }
    (sent, results)
}

#[test]
fn under_random_faults_no_run_is_undone_and_every_order_arrives_or_is_said_not_to_have() {
    let (mut arrived, mut missing) = (0, 0);
    for seed in 0..60 {
        let mut sim = fleet_of(9, &Catalog::default(), &ALL);
        let (sent, results) = play_storm(&mut sim, &mut SmallRng::seed_from_u64(seed));
        for (&earlier, (decision, _)) in results.keys().zip(results.values().skip(1)) {
            assert!(
                decision.result["follows"].as_u64() >= Some(earlier),
                "{seed}"
            );
        }
        for (sender, order, lost_disk) in &sent {
            let has_it = |(_, (decision, _)): &(&Run, &Commits)| {
                let mut orders = decision.result["orders"].as_array().unwrap().iter();
                orders.any(|it| it["id"] == json!(order.id) && it["text"] == order.text)
            };
            let carriers = Vec::from_iter(results.iter().filter(has_it));
            // It is carried again only if the next run did not hear a quorum say that they had it.
            for &(run, (_, commits)) in carriers.iter().rev().skip(1) {
                let next = results.get(&(run + 1)).map(|it| it.0.excluded.len());
                let confirmed = commits.saturating_sub(next.unwrap_or(9));
                assert!(confirmed < sim.fleet().quorum() || *lost_disk, "{seed}");
            }
            match sim.node(*sender).unwrap().order_fate(order.id) {
                Some(OrderFate::Delivered { run, .. }) => {
                    assert!(carriers.iter().any(|it| *it.0 == run), "{seed}");
                    let holders =
                        rovers(&sim).filter(|&id| id == 0 || committed(&sim, id, run).is_some());
                    assert!(holders.count() >= sim.fleet().quorum(), "{seed}");
                    arrived += 1;
                }
                Some(OrderFate::Unknown) | None => {
                    assert!(lost_disk, "{seed}");
                    missing += 1;
                }
                open => panic!("seed {seed}: {order:?} is {open:?}"),
            }
        }
    }
    assert!(arrived > 500 && missing > 10, "{arrived}, {missing}");
}
