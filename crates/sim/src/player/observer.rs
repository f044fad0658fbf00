//! Whoever watches a play.

use anyhow::Result;
use quiet_mesh_core::Time;

use super::RunSummary;

/// Is told how a play goes. `()` ignores it all.
pub trait Observer {
    /// The clock has been read.
    fn tick(&self, _time: Time) {}

    /// A run's deadline has passed, and the rovers have been asked. It is told again if later
    /// answers change how the run ended.
    fn run_ended(&self, _summary: &RunSummary) -> Result<()> {
        Ok(())
    }

    /// The play can be watched at this address.
    fn live_page(&self, _url: &str) -> Result<()> {
        Ok(())
    }

    /// A step of the play.
    fn note(&self, _text: &str) {}

    /// Something that the scenario did not ask for.
    fn warn(&self, _text: &str) {}
}

impl Observer for () {}
