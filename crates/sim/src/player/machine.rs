//! Whether this machine can hold a fleet. One that cannot would fail minutes into the play, and take
//! other programs with it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use procfs::process::{LimitValue, Process};
use procfs::{Current, LoadAverage, Meminfo};
use quiet_mesh_core::Class;

/// The least that was measured of a station's memory: what its process takes beside the code that all share, and
/// what it takes for each rover's row in a process and in the simulator.
const PROCESS_BYTES: u64 = 2 << 20;
const PROCESS_ROW_BYTES: u64 = 200;
const SIMULATED_ROW_BYTES: u64 = 25;

/// The least that a play takes of a machine.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    /// Of memory.
    pub bytes: u64,
    threads: u64,
}

impl Resources {
    /// For a whole fleet in one process.
    pub fn to_simulate(class: &Class) -> Self {
        let bytes = class.stations as u64 * tables_bytes(class, SIMULATED_ROW_BYTES);
        Resources { bytes, threads: 0 }
    }

    /// For a process of so many `threads` for each station.
    pub fn for_processes(class: &Class, threads: u64) -> Self {
        Resources {
            bytes: class.stations as u64 * (PROCESS_BYTES + tables_bytes(class, PROCESS_ROW_BYTES)),
            threads: class.stations as u64 * threads,
        }
    }

    /// Fails unless this machine can give them, and then says what to do `instead`. Other programs may yet
    /// give memory back, so all of it counts.
    pub fn ensure_here(self, instead: &str) -> Result<()> {
        let all = Meminfo::current().map(|it| it.mem_total + it.swap_total);
        let swap = Meminfo::current().map_or(0, |it| it.swap_total);
        let groups = group_limits("memory", &["memory.max", "memory.limit_in_bytes"]);
        let bytes = groups.into_iter().map(|it| it.0.saturating_add(swap));
        let bytes = bytes.chain(all).min().unwrap_or(u64::MAX);
        self.ensure_within(bytes, &thread_limits(), instead)
    }

    fn ensure_within(self, bytes: u64, threads: &[(u64, &str)], instead: &str) -> Result<()> {
        if let Some((free, limit)) = threads.iter().min() {
            ensure!(
                self.threads <= *free,
                "these stations need {} threads, and {limit} leaves {free}: raise that, {instead}",
                self.threads
            );
        }
        let gib = |bytes: u64| bytes as f64 / f64::from(1 << 30);
        ensure!(
            self.bytes <= bytes,
            "each station holds every rover's row and any report, so these need at least {:.1} GiB of memory, \
             and there are {:.1}: use a larger machine, {instead}",
            gib(self.bytes),
            gib(bytes)
        );
        Ok(())
    }
}

/// A station holds every report of a window at once.
fn tables_bytes(class: &Class, row_bytes: u64) -> u64 {
    let report_bytes = class.report_row_len() * usize::from(class.reports > 0);
    class.rovers() as u64 * (row_bytes + report_bytes as u64)
}

/// How many more threads each limit allows, and its name.
fn thread_limits() -> Vec<(u64, &'static str)> {
    let running = LoadAverage::current().map_or(0, |it| it.max.into());
    let kernel = [
        ("/proc/sys/kernel/pid_max", "kernel.pid_max"),
        ("/proc/sys/kernel/threads-max", "kernel.threads-max"),
    ];
    let kernel = (kernel.into_iter())
        .filter_map(|(file, name)| Some((number(file)?.saturating_sub(running), name)));
    let groups = (group_limits("pids", &["pids.max"]).into_iter()).map(|(most, group)| {
        let running = number(group.join("pids.current")).unwrap_or(0);
        (most.saturating_sub(running), "the control group's pids.max")
    });
    // It does not bind root.
    let own = Process::myself().ok().filter(|it| it.uid().ok() != Some(0));
    let user = own.and_then(|it| match it.limits().ok()?.max_processes.soft_limit {
        LimitValue::Value(most) => Some((most, "`ulimit -u`")),
        LimitValue::Unlimited => None,
    });
    kernel.chain(groups).chain(user).collect()
}

/// The numbers in these `files` of this process's control groups, and of those above them, with each one's folder.
fn group_limits(controller: &str, files: &[&str]) -> Vec<(u64, PathBuf)> {
    let (groups, mut found) = (Process::myself().and_then(|it| it.cgroups()), Vec::new());
    for group in groups.into_iter().flatten() {
        let root = match group.controllers.iter().any(|it| it == controller) {
            true => Path::new("/sys/fs/cgroup").join(controller),
            false if group.hierarchy == 0 => PathBuf::from("/sys/fs/cgroup"),
            false => continue,
        };
        for above in Path::new(group.pathname.trim_start_matches('/')).ancestors() {
            let folder = root.join(above);
            let limits = files.iter().filter_map(|it| number(folder.join(it)));
            found.extend(limits.map(|it| (it, folder.clone())));
        }
    }
    found
}

fn number(file: impl AsRef<Path>) -> Option<u64> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}

#[test]
fn a_play_is_refused_by_the_limit_that_it_passes_first() {
    let (bytes, threads) = (3 << 30, 40_000);
    let refusal = |memory, limits: &[_]| {
        let verdict = Resources { bytes, threads }.ensure_within(memory, limits, "or wait");
        verdict.err().map(|it| it.to_string())
    };
    assert_eq!(refusal(bytes, &[(threads, "ample")]), None);
    assert_eq!(
        refusal(bytes, &[(39_000, "loose"), (32_000, "tight")]).unwrap(),
        "these stations need 40000 threads, and tight leaves 32000: raise that, or wait"
    );
    let short = refusal(2 << 30, &[]).unwrap();
    assert!(short.contains("at least 3.0 GiB of memory, and there are 2.0"));
    let (bytes, threads) = (0, 1 << 23);
    assert!(Resources { bytes, threads }.ensure_here("").is_err());
    let (bytes, threads) = (1 << 60, 0);
    assert!(Resources { bytes, threads }.ensure_here("").is_err());
}
