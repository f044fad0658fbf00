//! What is kept of each run, and of the mesh that it was heard from.

use quiet_mesh_core::{Slot, Timing};
use quiet_mesh_scenario::Scenario;
use serde::{Deserialize, Serialize};

use crate::features::{Extractor, Layout, Row};

/// How many of a run's first frames the report draws.
const GLIMPSE_FRAMES: usize = 1000;

/// One run as the posts heard it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heard {
    /// All that the rival is given.
    pub row: Row,
    /// The first (slot, post) of the tap, if they were kept.
    pub glimpse: Vec<(Slot, usize)>,
    /// Whether any station committed, where that is known. For the report alone.
    pub committed: Option<bool>,
}

impl Heard {
    /// Whether no post heard a frame.
    pub fn is_silent(&self) -> bool {
        self.row[0] == 0
    }

    /// The features of several runs added up.
    pub fn sum(runs: &[Heard]) -> Heard {
        let total = |column: usize| runs.iter().map(|run| run.row[column]).sum();
        Heard {
            row: (0..runs[0].row.len()).map(total).collect(),
            ..Heard::default()
        }
    }
}

/// Makes a [`Heard`] of a tap.
pub struct Recorder {
    pub extractor: Extractor,
    glimpse: Vec<(Slot, usize)>,
}

impl Recorder {
    pub fn new(scenario: &Scenario) -> Self {
        Recorder {
            extractor: Extractor::new(layout(scenario)),
            glimpse: Vec::new(),
        }
    }

    /// As [`Extractor::hear`].
    pub fn hear(&mut self, slot: Slot, post: usize, len: usize, frame: &[u8]) {
        self.extractor.hear(slot, post, len, frame);
        if self.glimpse.len() < GLIMPSE_FRAMES {
            self.glimpse.push((slot, post));
        }
    }

    pub fn finish(self, committed: Option<bool>) -> Heard {
        Heard {
            row: self.extractor.finish(),
            glimpse: self.glimpse,
            committed,
        }
    }
}

/// The features that a scenario's runs have.
pub fn layout(scenario: &Scenario) -> Layout {
    Layout {
        posts: scenario.posts.len(),
        timing: Timing::of(&scenario.class),
    }
}

/// Many runs of one mesh.
pub struct Recording {
    /// What the report calls it.
    pub name: String,
    pub scenario: Scenario,
    pub runs: Vec<Heard>,
}

impl Recording {
    pub fn post_ids(&self) -> Vec<u32> {
        self.scenario.posts.iter().map(|post| post.id).collect()
    }
}
