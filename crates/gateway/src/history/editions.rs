//! What has been written since a reader last looked, so that it need not read a whole season for one new run.

use anyhow::Result;
use quiet_mesh_client::Run;

use super::database::History;

/// A random note, which is drawn with each new fact.
const EDITION: &str = "edition";

/// The note of the last editions, oldest first, each with the first run of which it may have changed anything.
const TRAIL: &str = "trail";

/// A gateway looks twice a second. One that has missed more writes than this reads everything.
const TRAIL_LEN: usize = 64;

/// What a write returns that adds nothing of any run. SQLite's integers end here.
pub(crate) const NO_RUN: Run = i64::MAX as Run;

type Trail = Vec<(String, Run)>;

impl History {
    /// Changes with each [`Self::write`].
    pub(crate) fn edition(&self) -> Result<Option<String>> {
        self.note(EDITION)
    }

    /// Makes all the changes of `work` or none.
    pub(crate) fn write(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        self.write_from(|| work().map(|()| 0))
    }

    /// The same for `work` that returns the first run of which it has added any report, rows, window or record. If that
    /// is not 0, it has removed nothing, and its only messages are those of its gateway's archive.
    pub(crate) fn write_from(&self, work: impl FnOnce() -> Result<Run>) -> Result<()> {
        self.write_aside(|| {
            let (from, edition) = (work()?, uuid::Uuid::new_v4().to_string());
            let mut trail = self.trail();
            if trail.last().map(|it| &it.0) != self.edition().ok().flatten().as_ref() {
                trail.clear();
            }
            trail.push((edition.clone(), from));
            self.set_note(TRAIL, &&trail[trail.len().saturating_sub(TRAIL_LEN)..])?;
            self.set_note(EDITION, &edition)
        })
    }

    /// The first run of which the `later` edition may differ from the `earlier`. It is 0 if that is not known, as of
    /// a file that has been put back.
    pub(super) fn first_change(&self, [earlier, later]: [Option<&String>; 2]) -> Run {
        let trail = self.trail();
        let place = |edition| trail.iter().position(|it| Some(&it.0) == edition);
        let between = place(earlier).zip(place(later));
        let between = between.and_then(|(earlier, later)| trail.get(earlier + 1..=later));
        let first = between.and_then(|it| it.iter().map(|it| it.1).min());
        first.unwrap_or(0)
    }

    /// It only saves time, so a damaged one is as none.
    fn trail(&self) -> Trail {
        self.note(TRAIL).ok().flatten().unwrap_or_default()
    }
}
