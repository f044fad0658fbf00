//! A channel and its stations as real processes, run by hand, under real signals.

mod common;

use std::collections::HashSet;
use std::time::{Duration, Instant, SystemTime};

use common::Scratch;
use common::process::Process;
use quiet_mesh_station::{Folder, read_history};
use quiet_mesh_testing::wait_until;
use serde_json::Value;

const STATIONS: usize = 16;

struct Shell(Scratch);

impl Shell {
    /// In a new folder with a `mesh` of that shape.
    fn new(shape: &str) -> Self {
        let shell = Shell(Scratch::new());
        shell.run(&format!("generate {shape} --out mesh"));
        shell
    }

    fn spawn(&self, line: &str) -> Process {
        Process::start(&self.0, line, "log")
    }

    #[track_caller]
    fn run(&self, line: &str) -> Value {
        serde_json::from_str(&common::printed(&self.0, line)).unwrap_or_default()
    }

    /// The channel's status, once it passes `test`.
    #[track_caller]
    fn status_when(&self, test: impl Fn(&Value) -> bool) -> Value {
        let started = Instant::now();
        loop {
            let status = self.0.answer("steer air status --json");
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
    let shell = Shell::new(&format!("basin --stations {STATIONS}"));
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
    for file in shell.0.join("air/tap").read_dir().unwrap() {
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
fn a_restored_majority_does_not_play_again_what_one_sound_station_has_committed() {
    let shell = Shell::new(&format!("basin --stations {STATIONS}"));
    shell.run("provision mesh --out fleet --unfenced");
    shell.0.copy("fleet", "image");
    let start = |folders: &dyn Fn(usize) -> &'static str| {
        let station = |id| format!("station {}/station-{id} --channel air", folders(id));
        let lines = (0..STATIONS)
            .map(station)
            .chain(["channel mesh --dir air --clock virtual --hold".into()]);
        let processes = Vec::from_iter(lines.map(|line| shell.spawn(&line)));
        (processes, shell.await_everyone())
    };
    let first = start(&|_| "fleet");
    shell.run("steer air hold 3 --wait");
    shell.run("result fleet/station-0 --run 3");
    drop(first);
    std::fs::remove_dir_all(shell.0.join("air")).unwrap();
    let (_processes, status) = start(&|id| if id == 0 { "fleet" } else { "image" });
    assert_eq!(status["time"]["At"]["run"], 3);
}

/// Plays a fleet to run 2, and puts back images of every station's disk from run 0, with the
/// channel's or with none. Fails if run 2 is then played again.
fn restore_a_whole_fleet(clock: &str, has_channel_image: bool) {
    const ROVERS: usize = 5;
    let shell = Shell::new(&format!("canyon --stations {ROVERS} --length 200"));
    let settings = shell.0.join("mesh/scenario.toml");
    let text = std::fs::read_to_string(&settings).unwrap();
    std::fs::write(settings, text.replace("period_s = 600", "period_s = 3")).unwrap();
    shell.run("provision mesh --out fleet");
    let hold = if clock == "virtual" { " --hold" } else { "" };
    let start = |fleet: &str, options: &str| {
        let folders = (0..).map(|id| format!("{fleet}/station-{id}"));
        let folders = folders.take_while(|it| shell.0.join(it).exists());
        let lines = folders.map(|it| format!("station {it} --channel air"));
        let channel = format!("channel mesh --dir air --clock {clock}{hold}{options}");
        Vec::from_iter(lines.chain([channel]).map(|line| shell.spawn(&line)))
    };
    let run_of = |status: &Value| status["time"]["At"]["run"].as_u64();
    let last_timed = |fleet: &str, id: usize| {
        let folder = Folder::of(&shell.0.join(fleet), id as u16);
        let saved = read_history(&folder, &Default::default(), 0).ok()?.runs;
        (saved.iter().rev()).find_map(|it| Some((it.run, SystemTime::from(it.started_at?))))
    };
    let play = |runs| {
        let processes = start("fleet", "");
        let status = shell.status_when(|it| it["absent"] == serde_json::json!([]));
        let last = run_of(&status).map_or(0, |it| it + 1) + runs;
        if clock == "virtual" {
            shell.run(&format!("steer air hold {last} --wait"));
        }
        for id in 0..ROVERS {
            let line = format!("result fleet/station-{id} --run {last} --json");
            let is_over = |it: &str| it != "pending";
            wait_until(|| {
                shell.0.answer(&line)["status"]
                    .as_str()
                    .is_some_and(is_over)
            });
            // An abort is told before it is saved, and only a saved run shows an image the time.
            wait_until(|| last_timed("fleet", id).is_some());
        }
        drop(processes);
        last
    };
    play(0);
    shell.0.copy("fleet", "image");
    shell.0.copy("air", "air-image");
    let last = play(1);
    std::fs::remove_dir_all(shell.0.join("air")).unwrap();
    if has_channel_image {
        shell.0.copy("air-image", "air");
    }
    // A busy rover times a run late, and nothing but that record can tell the channel that the last has begun.
    for (run, start) in (0..ROVERS).flat_map(|id| last_timed("image", id)) {
        let begun = start + Duration::from_millis(3000 * (last - run) + 100);
        wait_until(|| clock == "virtual" || SystemTime::now() > begun);
    }
    // A station that is slow to start is not to be taken for one that is off.
    let _processes = start("image", " --patience 120");
    let status = shell.status_when(|it| it["absent"] == serde_json::json!([]));
    assert!(run_of(&status) >= Some(last), "run {last} is played again");
    let line = format!("result image/station-0 --run {last} --json");
    wait_until(|| shell.0.answer(&line)["status"] != "pending");
    assert_ne!(shell.0.answer(&line)["status"], "aborted");
}

#[test]
fn on_the_real_clock_a_whole_fleet_that_is_restored_plays_no_run_again() {
    restore_a_whole_fleet("real", true);
}

#[test]
fn on_the_real_clock_a_restored_fleet_tells_a_channel_with_no_folder_the_time() {
    restore_a_whole_fleet("real", false);
}

#[test]
#[should_panic(expected = "is played again")]
fn known_issue_on_the_virtual_clock_a_whole_fleet_that_is_restored_plays_runs_again() {
    restore_a_whole_fleet("virtual", true);
}

/// A fence in the two shards `air` and `far`, after a run that counted an input of each rover.
struct Sharded<'a> {
    shell: Shell,
    options: &'a str,
    /// A rover of each shard.
    rovers: [usize; 2],
    _stations: Vec<Process>,
}

const SHARDS: [&str; 2] = ["air", "far"];

impl<'a> Sharded<'a> {
    fn start(options: &'a str) -> (Self, [Process; 2]) {
        let mut it = Sharded {
            shell: Shell::new("canyon --stations 20 --faults 0"),
            options,
            rovers: [0; 2],
            _stations: Vec::new(),
        };
        it.shell.run("provision mesh --out fleet");
        let [far, near] = [1, 0].map(|shard| it.start_shard(shard));
        let own = it.shell.status_when(Value::is_object)["absent"].clone();
        let own: Vec<usize> = serde_json::from_value(own).unwrap();
        for id in (0..).take_while(|id| it.shell.0.join(format!("fleet/station-{id}")).exists()) {
            let shard = usize::from(!own.contains(&id));
            let line = format!("station fleet/station-{id} --channel {}", SHARDS[shard]);
            it._stations.push(it.shell.spawn(&line));
            it.rovers[shard] = if id < 20 { id } else { it.rovers[shard] };
        }
        it.await_shards();
        (0..20).for_each(|id| {
            drop(
                it.shell
                    .run(&format!("submit fleet/station-{id} --add {id}")),
            )
        });
        assert_eq!(it.play(0, &[0, 1])["result"]["sum"], 190);
        (it, [near, far])
    }

    fn start_shard(&self, shard: usize) -> Process {
        let (name, options) = (SHARDS[shard], self.options);
        let shards = format!("--shards ./air,./far --shard {shard}");
        self.shell.spawn(&format!(
            "channel mesh --dir {name} {options} --hold {shards}"
        ))
    }

    fn await_shards(&self) {
        let is_ready = |name| {
            let status = self.shell.0.answer(&format!("steer {name} status --json"));
            status["held"] == true
                && status["absent"][0].is_null()
                && status["absent_shards"][0].is_null()
        };
        wait_until(|| SHARDS.into_iter().all(is_ready));
    }

    /// Lets `shards` play through `run`. Gives its outcome in the first of them.
    fn play(&self, run: u64, shards: &[usize]) -> Value {
        for wait in ["", " --wait"] {
            for &shard in shards {
                self.shell
                    .run(&format!("steer {} hold {run}{wait}", SHARDS[shard]));
            }
        }
        self.outcome(run, shards[0])
    }

    fn outcome(&self, run: u64, shard: usize) -> Value {
        let rover = self.rovers[shard];
        self.shell
            .0
            .answer(&format!("result fleet/station-{rover} --run {run} --json"))
    }
}

#[test]
fn a_dead_shard_costs_runs_and_no_input() {
    let (fleet, [_near, far]) = Sharded::start("--clock virtual");
    drop(far);
    assert_ne!(fleet.play(2, &[0])["result"]["count"], 20);
    let _far = fleet.start_shard(1);
    fleet.await_shards();
    let result = &fleet.play(8, &[0, 1])["result"];
    assert!(result["sum"] == 190 && result["count"] == 20, "{result}");
}

#[test]
fn shards_that_each_go_on_alone_never_disagree() {
    let (fleet, shards) = Sharded::start("--clock virtual --patience 2");
    // A stopped shard closes no connection, so to the other it is as good as cut off.
    for (shard, last_run) in [(0, 2), (1, 4)] {
        shards[1 - shard].pause();
        shards[shard].resume();
        let rover = fleet.rovers[shard];
        fleet
            .shell
            .run(&format!("submit fleet/station-{rover} --add 100"));
        fleet.play(last_run, &[shard]);
    }
    shards[0].resume();
    fleet.await_shards();
    let result = &fleet.play(10, &[0, 1])["result"];
    assert!(result["sum"] == 390 && result["count"] == 20, "{result}");
    for run in 1..=10 {
        let [near, far] = [0, 1].map(|shard| fleet.outcome(run, shard)["result"].clone());
        assert!(
            near.is_null() || far.is_null() || near == far && run > 4,
            "{near} {far}"
        );
    }
}
