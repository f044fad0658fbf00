//! This executable, and where its copies run.

use std::env;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use quiet_mesh_radio::control::Clock;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::settings::ClusterSettings;

/// About as many cores as one channel can keep busy. A station works for microseconds at a time,
/// and waking an idle core for that costs more than the work.
const VIRTUAL_CORES: usize = 16;

/// With this many cores, one that the channel has to itself saves more than the stations lose by it.
const CORES_TO_SPARE_ONE: u32 = 8;

/// How many threads start processes side by side.
const PARENTS: usize = 8;

#[derive(Clone)]
pub(super) struct Program {
    path: PathBuf,
    cores: CpuSet,
    /// Whether a process that wakes should wait its turn, which suits throughput and not deadlines.
    batch: bool,
    parents: OnceLock<Arc<ThreadPool>>,
}

impl Program {
    pub fn new(settings: &ClusterSettings) -> Result<Self> {
        let batch = settings.clock == Clock::Virtual;
        let count = match settings.cores {
            Some(count) => count.get(),
            None if batch => VIRTUAL_CORES,
            None => usize::MAX,
        };
        // From this process's own core on, so that two clusters are unlikely to pick the same ones.
        let (allowed, here) = (sched_getaffinity(None)?, sched_getcpu());
        let mut cores = CpuSet::new();
        let candidates = (here..CpuSet::MAX_CPU).chain(0..here);
        for core in candidates.filter(|&core| allowed.is_set(core)).take(count) {
            cores.set(core);
        }
        let path = env::current_exe().context("finding this program")?;
        Ok(Program {
            path,
            cores,
            batch,
            parents: OnceLock::new(),
        })
    }

    /// The same for stations, which all wait for the channel and so should leave it a core.
    pub fn for_stations(&self) -> Self {
        let mut program = self.clone();
        program.parents.take();
        let first = (0..CpuSet::MAX_CPU).find(|&core| self.cores.is_set(core));
        if let Some(core) = first.filter(|_| self.batch && self.cores.count() >= CORES_TO_SPARE_ONE)
        {
            program.cores.unset(core);
        }
        program
    }

    /// Has `start` start processes, from threads that last as long as this does, and whose placing they
    /// inherit. Code between fork and exec would have each start copy this process's page tables.
    #[allow(unsafe_code)]
    pub fn start<T: Send>(&self, start: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let (cores, batch) = (self.cores, self.batch);
        let place = move |_| {
            // These only save time, so a system that refuses them changes nothing else.
            let _ = sched_setaffinity(None, &cores);
            // With their code at one address, the stations share what the processor has learned of
            // its branches. Their keys come from a seed, so they have nothing to guard.
            // SAFETY: it takes a number, and acts at the next exec.
            unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as _) };
            if batch {
                // SAFETY: all zeros is a valid `sched_param`, and it outlives the call.
                unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
            }
        };
        if self.parents.get().is_none() {
            let _ = self.parents.set(
                ThreadPoolBuilder::new()
                    .num_threads(PARENTS)
                    .start_handler(place)
                    .build()?
                    .into(),
            );
        }
        self.parents.wait().install(start)
    }

    pub fn command(&self) -> Command {
        Command::new(&self.path)
    }
}
