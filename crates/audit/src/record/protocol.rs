//! One run of the real protocol in the simulator, with real frames.

use anyhow::{Context, Result};
use quiet_mesh_core::{Catalog, Change, Field, FieldKind, Place, Run};
use quiet_mesh_scenario::{Move, Post, Scenario, ScriptedInput};
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::player::{rehearse, setup};
use quiet_mesh_sim::{Block, Probe, Setup};
use rand::prelude::*;

use super::controls::Planted;
use super::taps::TapReader;
use super::{Posts, failures};
use crate::features::Heard;
use crate::world::{Inputs, Subject, Trial};

/// The subject's `run` as the first of a new fleet, with these posts. [`rehearse`] plays it.
pub(crate) fn staged(
    subject: &Subject,
    posts: &[Place],
    run: Run,
    catalog: &Catalog,
) -> Result<(Scenario, Setup)> {
    let Trial { mesh, faults } = subject.trial(run);
    let mut scenario = Scenario {
        runs: 1,
        faults,
        moves: Vec::new(),
        posts: Post::numbered(posts.iter().copied()),
        ..subject.scenario.clone()
    };
    // Fixes are drawn afresh, unless the seed that they come from also lays the terrain.
    if mesh.impairments.shadowing == 0.0 {
        scenario.ground_seed = mesh.seed.wrapping_add(run);
    }
    for ((station, it), place) in (0..).zip(&mut scenario.stations).zip(mesh.stations) {
        if !it.is_in_fence() {
            it.place = place;
        } else if it.place != place {
            scenario.moves.push(Move::new(0, station, place));
        }
    }
    let algorithm = scenario.algorithm(catalog)?;
    let mut setup = setup(&scenario, algorithm, subject.key_seeds(run)[0])?;
    setup.site = subject.apertures(run).map(|it| it.0);
    scenario.inputs = inputs(subject, setup.fleet.fields(), run);
    Ok((scenario, setup))
}

pub(super) fn play(subject: &Subject, posts: &Posts, run: Run, catalog: &Catalog) -> Result<Heard> {
    let (scenario, setup) = staged(subject, &posts.places, run, catalog)?;
    let earshots = scenario.mesh_at(0).post_paths();
    let failures = failures(subject, 0, &scenario.faults, &earshots);
    let (top, rng) = (subject.conditions.top, subject.draws("control", run));
    let plant = |control| Planted::new(control, top, &scenario, rng);
    let mut rival = Rival {
        planted: subject.conditions.control.map(plant),
        tap: TapReader::new(&posts.groups, subject),
    };
    rehearse(scenario, setup, &mut rival).with_context(|| format!("playing run {run}"))?;
    Ok(rival.tap.finish(failures))
}

struct Rival<'a> {
    planted: Option<Planted>,
    tap: TapReader<'a>,
}

impl Probe for Rival<'_> {
    fn plans(&mut self, mut block: Block<'_>) {
        if let Some(planted) = &mut self.planted {
            planted.rewrite(&mut block);
        }
    }

    fn needs(&self, delivery: Reception<'_>) -> bool {
        !delivery.posts.is_empty()
    }

    fn frame(&mut self, _run: Run, delivery: Reception<'_>, frame: &mut [u8]) {
        // The stations get the frame as it was sealed, so that the run goes on as usual.
        let mut seen = frame.to_vec();
        (self.planted.iter()).for_each(|it| it.spoil(delivery.speaker, &mut seen));
        for &post in delivery.posts {
            self.tap.hear(delivery.slot, post.into(), seen.len(), &seen);
        }
    }
}

/// What the script has entered by its own run, and a fresh draw on top.
fn inputs(subject: &Subject, fields: &[Field], run: Run) -> Vec<ScriptedInput> {
    let (rng, conditions) = (&mut subject.draws("inputs", run), &subject.conditions);
    let entered = ScriptedInput::totals(&subject.scenario.inputs, subject.scripted(run));
    let mut inputs = Vec::new();
    let is_entered = |it: &&Field| matches!(it.kind, FieldKind::Tally | FieldKind::Reading);
    for field in fields.iter().filter(is_entered) {
        let is_tally = field.kind == FieldKind::Tally;
        for station in subject.scenario.rovers() {
            let fresh = match conditions.inputs {
                // Heavy-tailed, and small enough to leave the script's ranking mostly as it is.
                Inputs::Random => {
                    rng.random_range(0..=field.max().min(255)) >> rng.random_range(0..8)
                }
                Inputs::Zero => 0,
                Inputs::Huge => rng.random_range(field.max() / 2..=field.max()),
            };
            let value = match entered.get(&(station, field.name.as_str())) {
                Some(&Change::Add(total)) => total.saturating_add(fresh),
                Some(&Change::Set(reading)) => reading,
                _ => fresh,
            };
            let value = match conditions.top {
                Some(top) if top == station => field.max(),
                top => value.min(field.max() - u32::from(top.is_some())),
            };
            let change = if is_tally { Change::Add } else { Change::Set }(value);
            inputs.push(ScriptedInput::new(0, station, &field.name, change));
        }
    }
    inputs
}
