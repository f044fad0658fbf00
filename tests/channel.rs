//! A channel and its stations as real processes, run by hand, under real signals.

mod common;

use std::collections::HashSet;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use common::process::Process;
use serde_json::Value;

const STATIONS: usize = 16;

struct Shell<'a>(&'a Path);

impl Shell<'_> {
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_quiet-mesh"));
        command.args(line.split(' ')).current_dir(self.0);
        command
    }

    fn spawn(&self, line: &str) -> Process {
        Process(self.command(line).stderr(Stdio::null()).spawn().unwrap())
    }

    #[track_caller]
    fn run(&self, line: &str) -> Value {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    /// The channel's status, once it passes `test`.
    #[track_caller]
    fn status_when(&self, test: impl Fn(&Value) -> bool) -> Value {
        let started = Instant::now();
        loop {
            let output = self.command("steer air status --json").output().unwrap();
            let status = serde_json::from_slice(&output.stdout).unwrap_or_default();
            if test(&status) {
                return status;
            }
            assert!(started.elapsed() < Duration::from_secs(120), "{status}");
        }
    }

    fn await_everyone(&self) -> Value {
        self.status_when(|status| {
            status["attached"] == STATIONS
                && status["held"] == true
                && status["unresponsive"][0].is_null()
        })
    }
}

#[test]
fn signals_cost_time_and_nothing_else() {
    let dir = tempfile::tempdir().unwrap();
    let shell = Shell(dir.path());
    shell.run(&format!("generate basin --stations {STATIONS} --out mesh"));
    shell.run("provision mesh --out fleet --unfenced");
    // With this patience, only seeing the signal can get the clock past a stopped station.
    let start_channel =
        || shell.spawn("channel mesh --dir air --clock virtual --hold --tap csv --patience 100000");
    let mut channel = start_channel();
    let start_station = |id| shell.spawn(&format!("station fleet/station-{id} --channel air"));
    let stations: Vec<Process> = (0..STATIONS).map(start_station).collect();
    shell.await_everyone();
    shell.run("submit fleet/station-2 --add 5");

    stations[7].pause();
    shell.run("steer air hold 0");
    let status = shell.status_when(|it| it["held"] == true && it["time"]["At"]["run"] == 0);
    assert_eq!(status["unresponsive"][0], 7, "{status}");
    let outcome = shell.run("result fleet/station-0 --run 0 --json");
    assert_eq!(
        (&outcome["result"]["sum"], &outcome["excluded"][0]),
        (&5.into(), &7.into())
    );
    stations[7].resume();
    shell.await_everyone();

    let reading = |status: &Value| ["run", "slot"].map(|key| status["time"]["At"][key].as_u64());
    let mut latest = reading(&status);
    for _ in 0..8 {
        shell.run("steer air release");
        latest = reading(&shell.status_when(|status| reading(status) > latest));
        drop(channel);
        channel = start_channel();
        let resumed = reading(&shell.status_when(Value::is_object));
        assert!(resumed >= latest);
        latest = reading(&shell.await_everyone());
    }

    let last = latest[0].unwrap() + 3;
    shell.run(&format!("steer air hold {last} --wait"));
    let outcome = shell.run(&format!("result fleet/station-7 --run {last} --json"));
    assert_eq!(outcome["result"]["sum"], 5);
    assert_eq!(outcome["result"]["count"], STATIONS);
    shell.run("steer air stop");
    assert!(channel.0.wait().unwrap().success());

    let mut frames = HashSet::new();
    for file in dir.path().join("air/tap").read_dir().unwrap() {
        let tap = std::fs::read_to_string(file.unwrap().path()).unwrap();
        let rows = tap
            .lines()
            .skip(1)
            .map(|row| row.split(',').collect::<Vec<_>>());
        let rows: Vec<_> = rows.filter(|row| row[1] == "0").collect();
        let slots = rows.iter().map(|row| row[0].parse::<u64>().unwrap());
        assert!(slots.is_sorted_by(|a, b| a < b), "a slot was played twice");
        assert!(rows.iter().all(|row| frames.insert(row[3].to_owned())));
    }
    assert!(frames.len() > 100);
}

#[test]
fn a_dead_shard_costs_runs_and_no_input() {
    let dir = tempfile::tempdir().unwrap();
    let shell = Shell(dir.path());
    shell.run("generate canyon --stations 20 --faults 0 --out mesh");
    shell.run("provision mesh --out fleet");
    let start_shard = |n, name| {
        let shards = format!("--shards ./air,./far --shard {n}");
        shell.spawn(&format!(
            "channel mesh --dir {name} --clock virtual --hold {shards}"
        ))
    };
    let far = start_shard(1, "far");
    let _near = start_shard(0, "air");
    let near = shell.status_when(Value::is_object)["absent"].clone();
    let near: Vec<usize> = serde_json::from_value(near).unwrap();
    let is_station = |id: &usize| dir.path().join(format!("fleet/station-{id}")).exists();
    let start = |id| {
        let shard = if near.contains(&id) { "air" } else { "far" };
        shell.spawn(&format!("station fleet/station-{id} --channel {shard}"))
    };
    let _stations: Vec<Process> = (0..).take_while(is_station).map(start).collect();
    let await_shard = |name: &str| {
        let status = format!("steer {name} status --json");
        quiet_mesh_testing::wait_until(|| {
            let output = shell.command(&status).output().unwrap().stdout;
            let status: Value = serde_json::from_slice(&output).unwrap_or_default();
            status["held"] == true
                && status["absent"][0].is_null()
                && status["absent_shards"][0].is_null()
        });
    };
    ["air", "far"].into_iter().for_each(await_shard);
    (0..20).for_each(|id| drop(shell.run(&format!("submit fleet/station-{id} --add {id}"))));
    let outcome = |run, shards: &[&str]| {
        shards
            .iter()
            .for_each(|it| drop(shell.run(&format!("steer {it} hold {run}"))));
        shell.run(&format!("steer air hold {run} --wait"));
        let result = format!("result fleet/station-{} --run {run} --json", near[0]);
        serde_json::from_slice::<Value>(&shell.command(&result).output().unwrap().stdout).unwrap()
    };
    assert_eq!(outcome(0, &["far"])["result"]["sum"], 190);

    drop(far);
    assert_ne!(outcome(2, &[])["result"]["count"], 20);
    let _far = start_shard(1, "far");
    await_shard("far");
    let result = &outcome(8, &["far"])["result"];
    assert!(result["sum"] == 190 && result["count"] == 20, "{result}");
}
