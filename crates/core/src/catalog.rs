use std::sync::Arc;

use crate::{Algorithm, Census};

/// The algorithms that a program can run, by name.
#[derive(Clone)]
pub struct Catalog {
    algorithms: Vec<Arc<dyn Algorithm>>,
}

/// A choice of algorithms that cannot run.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CatalogError(String);

impl Default for Catalog {
    fn default() -> Self {
        Catalog {
            algorithms: vec![Arc::new(Census)],
        }
    }
}

impl Catalog {
    /// The algorithm that runs all of `names` in one run.
    pub fn resolve(&self, names: &[String]) -> Result<Arc<dyn Algorithm>, CatalogError> {
        let found = self
            .algorithms
            .iter()
            .find(|algorithm| names == [algorithm.name()]);
        found
            .cloned()
            .ok_or_else(|| CatalogError(format!("unknown algorithm {names:?}")))
    }
}
