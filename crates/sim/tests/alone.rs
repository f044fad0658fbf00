//! Rovers alone have room for whatever their class allows: the widest entry and the largest state.

use std::sync::Arc;

use quiet_mesh_core::{
    Algorithm, Catalog, Census, Change, Field, Input, Member, Order, OrderId, Place, Planner, Role,
    ScheduleKind, Stateful, StationId,
};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_scenario::generate::{self, CanyonRecipe};
use quiet_mesh_sim::{Block, Probe, Sim, player};
use rand::prelude::*;
use serde_json::{Value, json};

const SCHEDULES: [ScheduleKind; 3] = [
    ScheduleKind::OneSpeaker,
    ScheduleKind::Apertures,
    ScheduleKind::Aloha,
];

/// Has readings of these widths, and a state of this length.
struct Bulk(Vec<u32>, usize);

impl Stateful for Bulk {
    type State = Vec<u8>;

    fn name(&self) -> String {
        "bulk".to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        let field = |(at, &bits)| Field::optional(&format!("f{at}"), bits);
        self.0.iter().enumerate().map(field).collect()
    }

    fn max_state_len(&self, _: usize) -> usize {
        self.1 + 8
    }

    fn step(&self, members: &[Member<'_>], state: &mut Vec<u8>) -> Value {
        state.resize(self.1, 7);
        json!(members.len())
    }
}

fn canyon(rovers: usize, schedule: ScheduleKind, seed: u64) -> Scenario {
    let mut scenario = CanyonRecipe::new(rovers).generate(seed).unwrap().scenario;
    scenario.class.schedule = schedule;
    scenario
}

fn fleet(mut scenario: Scenario, bulk: Bulk, seed: u64) -> Sim {
    let catalog = Catalog::default().with_stateful(bulk);
    let algorithm: Arc<dyn Algorithm> = catalog.resolve(&["bulk".to_owned()]).unwrap();
    scenario.class.fit(&*algorithm);
    Sim::new(&player::setup(&scenario, algorithm, seed).unwrap())
}

/// Plays a run, and returns the rovers that commit it as members.
fn members_under(sim: &mut Sim, probe: &mut impl Probe) -> Vec<StationId> {
    let (run, all) = (
        sim.play_run(probe),
        0..sim.fleet().roles().len() as StationId,
    );
    let is_member = |&id: &_| (sim[id].decision(run)).is_some_and(|it| !it.excluded.contains(&id));
    all.filter(is_member).collect()
}

fn members(sim: &mut Sim) -> usize {
    members_under(sim, &mut ()).len()
}

#[test]
fn everyone_is_counted_with_every_field_at_its_largest() {
    for seed in 0..30 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (rovers, narrowest) = (rng.random_range(6..30), *[2, 24, 32].choose(rng).unwrap());
        let widths = (0..rng.random_range(11..=16)).map(|_| rng.random_range(narrowest..=32));
        let bulk = Bulk(widths.collect(), 0);
        let scenario = canyon(rovers, SCHEDULES[seed as usize % 3], seed);
        let mut sim = fleet(scenario, bulk, seed);
        for field in sim.fleet().fields().to_vec() {
            for id in 0..rovers as StationId {
                let value = rng.random_range(field.max() / 2..=field.max());
                assert!(sim.submit(id, 0, &Input::new(&field.name, Change::Set(value))));
            }
        }
        assert_eq!(members(&mut sim), rovers, "seed {seed}");
    }
}

#[test]
fn rovers_that_missed_a_run_fetch_the_largest_state_in_the_next() {
    for (seed, schedule) in (0..).zip(SCHEDULES) {
        for (rovers, state_len) in [(8, 65_000), (24, 16_000)] {
            let scenario = canyon(rovers, schedule, seed);
            // Those at one end, so that the state has several hops to go.
            let mut away = scenario.rovers();
            let east_m = |id: StationId| scenario.stations[usize::from(id)].place.x_m;
            away.sort_by(|&a, &b| east_m(a).total_cmp(&east_m(b)));
            away.truncate(rovers / 4);
            let mut sim = fleet(scenario, Bulk(vec![8], state_len), seed);
            for cut_off in [vec![], away, vec![]] {
                let joined = rovers - cut_off.len();
                sim.medium().set_cuts(&[cut_off]);
                assert_eq!(members(&mut sim), joined, "{schedule}, {rovers}");
            }
        }
    }
}

/// Plans for one rover by a fix that is not its place.
struct StaleFix(StationId, Planner, Place);

impl Probe for StaleFix {
    fn plans(&mut self, block: Block<'_>) {
        let (StaleFix(id, planner, fix), layout) = (self, block.layout);
        if layout.index == 0 {
            let keys = block.nodes[usize::from(*id)].unwrap().keys();
            planner.start_run(&keys.schedule_key(block.run).unwrap());
        }
        planner.plan(layout.index, Some(*fix), &mut block.plans[usize::from(*id)]);
    }
}

/// How many of the others are members of a run, when a rover in the middle has a fix so far behind it.
fn members_beside_a_stale_fix(error_m: f64) -> usize {
    let scenario = canyon(60, ScheduleKind::Apertures, 1);
    let setup = player::setup(&scenario, Arc::new(Census), 1).unwrap();
    let id = scenario.west_to_east(Role::Rover)[30];
    let (class, site) = (setup.fleet.class(), setup.site.as_ref().unwrap());
    let planner = Planner::apertures(class, id, Role::Rover, site);
    let mut fix = setup.mesh.fix(id, 0);
    fix.x_m -= error_m;
    let members = members_under(&mut Sim::new(&setup), &mut StaleFix(id, planner, fix));
    members.into_iter().filter(|&it| it != id).count()
}

#[test]
fn a_fix_that_is_100_m_off_costs_the_others_nothing() {
    assert_eq!(members_beside_a_stale_fix(100.0), 59);
}

#[test]
#[should_panic(expected = "it jams the others")]
fn known_issue_a_fix_that_is_300_m_off_costs_the_others_nothing() {
    assert!(
        members_beside_a_stale_fix(300.0) == 59,
        "it jams the others"
    );
}

#[test]
fn everyone_is_counted_and_orders_go_when_every_rover_of_a_ladder_sends_a_long_one() {
    let (mut scenario, names) = (generate::ladder(200, 0), ["census", "orders:1024"]);
    let algorithm = Catalog::default()
        .resolve(&names.map(str::to_owned))
        .unwrap();
    scenario.class.fit(&*algorithm);
    let mut sim = Sim::new(&player::setup(&scenario, algorithm, 0).unwrap());
    for id in scenario.rovers() {
        let order = Order {
            id: OrderId::of_key("long"),
            to: None,
            text: "x".repeat(1024 - usize::from(id) % 4 * 256),
            last_run: None,
            given: None,
            place: None,
            is_urgent: false,
        };
        sim.order(id, order).unwrap();
    }
    for run in 0..2 {
        assert_eq!(members(&mut sim), 200);
        let decision = sim.outcome(0, run).unwrap().unwrap().decision.unwrap();
        assert_ne!(decision.result["orders"], json!([]));
    }
}

/// The row of `tests/epochs`, whose real stations play one draw of keys, with the same two rovers gone.
/// Returns the runs, of three, that some rover aborts or that leave one out.
fn short_runs_of_a_row(seed: u64) -> usize {
    let folder = tempfile::tempdir().unwrap();
    let settings = "range_m = 250\nruns = 1\n[class]\nschedule = \"apertures\"\nstations = 8\n\
                    max_diameter = 7\nmin_degree = 1\nmax_degree = 5\nperiod_s = 1\n";
    let rows = String::from_iter((0..8).map(|id| format!("{id},{},0\n", 90 * id)));
    for (name, text) in [
        ("scenario.toml", settings),
        ("stations.csv", &format!("id,x_m,y_m\n{rows}")),
        ("ground.csv", "line,x_m,y_m,width_m\n0,0,0,50\n0,650,0,50\n"),
    ] {
        std::fs::write(folder.path().join(name), text).unwrap();
    }
    let mut scenario = Scenario::load(folder.path()).unwrap();
    scenario.ground_seed = seed;
    let mut sim = Sim::new(&player::setup(&scenario, Arc::new(Census), seed).unwrap());
    let gone = [3, 6];
    gone.into_iter().for_each(|id| sim.crash(id));
    let is_short = |_: &u8| {
        let run = sim.play_run(&mut ());
        let excluded = |id| Some(sim.outcome(id, run).unwrap()?.decision?.excluded.len());
        (0..8).any(|id| !gone.contains(&id) && excluded(id) != Some(gone.len()))
    };
    (0..3).filter(is_short).count()
}

#[test]
fn a_row_that_hangs_on_two_long_links_misses_at_most_one_run_in_100_over_many_keys() {
    let short: usize = (0..100).map(short_runs_of_a_row).sum();
    assert!(short <= 3, "{short} of 300");
}
