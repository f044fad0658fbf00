use anyhow::Result;
use quiet_mesh_core::Place;
use quiet_mesh_scenario::Scenario;
use rand::prelude::*;

use super::{Conditions, Deployment, POSTS, Population, Subject, draws};

/// The grounds, meshes and posts of an audit that makes its own.
#[derive(Clone)]
pub struct Arena<'a> {
    /// The scenarios whose ground, class, fence and radio the meshes have, each in turn.
    pub templates: &'a [Scenario],
    pub population: Population,
    /// Whether the first mesh of each pair is the template's own.
    pub own_mesh: bool,
    pub deployments: Vec<Deployment>,
    /// The distance between neighbouring posts, if not each deployment's own.
    pub gap_m: Option<f64>,
    pub conditions: Conditions,
    pub seed: u64,
}

impl<'a> Arena<'a> {
    /// Canyons under the usual conditions.
    pub fn new(templates: &'a [Scenario], deployments: &[Deployment], seed: u64) -> Self {
        Arena {
            templates,
            population: Population::Canyons,
            own_mesh: false,
            deployments: deployments.to_vec(),
            gap_m: None,
            conditions: Conditions::default(),
            seed,
        }
    }

    /// The `nth` template in turn, under keys and a ground secret of its own, and draws to go on with.
    pub(crate) fn ground(&self, purpose: &str, nth: usize) -> Result<(Subject, SmallRng)> {
        Deployment::check(&self.deployments, self.templates)?;
        let template = self.templates[nth % self.templates.len()].clone();
        let mut rng = draws(purpose, &[self.seed, nth as u64]);
        let subject = Subject::new(template, self.conditions.clone(), rng.random(), 0)?;
        Ok((subject, rng))
    }

    pub(crate) fn places(
        &self,
        deployment: Deployment,
        meshes: &[&Subject],
        seed: u64,
    ) -> Vec<Place> {
        deployment.places(meshes, POSTS, self.gap_m, seed)
    }
}
