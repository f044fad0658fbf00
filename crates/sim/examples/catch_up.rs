//! Measures what it costs a run to carry orders, and to bring back an end of the mesh that was cut
//! off: that end must fetch what the run takes over, and learns the runs that it missed.

use std::path::PathBuf;

use clap::Parser;
use quiet_mesh_core::{
    Catalog, Change, Event, Input, Order, OrderId, Role, ScheduleKind, StationId,
};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_sim::Sim;
use quiet_mesh_sim::player::setup;

#[derive(Parser)]
struct Options {
    scenario: PathBuf,
    #[arg(long, value_delimiter = '+', default_value = "census")]
    algorithms: Vec<String>,
    #[arg(long)]
    one_speaker: bool,
    /// The rovers at the west end that are cut off at first
    #[arg(long, default_value_t = 0)]
    west: usize,
    /// The runs that they miss
    #[arg(long, default_value_t = 1)]
    missed: usize,
    /// The rovers at the east end that are cut off from then on
    #[arg(long, default_value_t = 0)]
    east: usize,
    /// The rovers, from the west end on, that then send an order in each run
    #[arg(long, default_value_t = 0)]
    senders: usize,
    #[arg(long, default_value_t = 512)]
    order_bytes: usize,
    /// The runs to play after the missed ones
    #[arg(long, default_value_t = 3)]
    runs: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let mut scenario = Scenario::load(&options.scenario)?;
    scenario.algorithms = options.algorithms;
    if options.one_speaker {
        scenario.class.schedule = ScheduleKind::OneSpeaker;
    }
    let algorithm = scenario.algorithm(&Catalog::default())?;
    let setup = setup(&scenario, algorithm, options.seed)?;
    let rovers = scenario.west_to_east(Role::Rover);
    let timing = *setup.fleet.timing();
    println!("a run has {} slots", timing.slots_per_run);

    let mut sim = Sim::new(&setup);
    for &id in &rovers {
        sim.submit(id, 0, &Input::add(1_000 + u32::from(id)));
        sim.submit(id, 0, &Input::new("site", Change::Set(1 + u32::from(id))));
    }
    sim.medium().set_cuts(&[rovers[..options.west].to_vec()]);
    (0..options.missed).for_each(|_| _ = sim.play_run(&mut ()));
    let (joined, east) = rovers.split_at(rovers.len() - options.east);
    sim.medium().set_cuts(&[east.to_vec()]);

    for index in 0..options.runs {
        for &sender in &rovers[..options.senders] {
            let id = OrderId::of_key(&index.to_string());
            let text = "x".repeat(options.order_bytes);
            sim.order(
                sender,
                Order {
                    id,
                    to: None,
                    text,
                    last_run: None,
                },
            )?;
        }
        (1..timing.guard_slot / timing.block_slots).for_each(|_| sim.step(&mut ()));
        let is_decided = |&&id: &&StationId| sim.node(id).is_some_and(|it| it.status().decided);
        let decided = joined.iter().filter(is_decided).count();
        let run = sim.play_run(&mut ());
        let (mut committed, mut learned, mut orders) = (0, 0, 0);
        for (_, event) in sim.take_events() {
            match event {
                Event::Outcome(outcome) if outcome.run == run => {
                    if let Some(decision) = outcome.decision {
                        committed += 1;
                        orders = decision.result["orders"].as_array().map_or(0, Vec::len);
                    }
                }
                Event::Learned(_) => learned += 1,
                _ => {}
            }
        }
        println!(
            "run {run}: of {}, {decided} held the decided table and {committed} committed; \
             {orders} orders; {learned} decisions learned",
            joined.len()
        );
    }
    Ok(())
}
