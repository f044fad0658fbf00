//! Operators who give commands at once, from copies of any age, while those are killed and stations restart.
//! Each exit status is judged by what the fleet then does.

use std::collections::BTreeMap;
use std::ops::Range;

use quiet_mesh_testing::wait_until;
use rand::prelude::*;

use crate::common::process::Process;
use crate::common::run;
use crate::field::in_the_field;
use crate::fleet::{Fleet, ROVERS};

/// No fault strikes it, and no command goes through it.
const WITNESS: usize = 0;
const VIAS: [usize; 4] = [1, 2, ROVERS + 5, ROVERS + 6];
const VICTIMS: Range<usize> = 3..ROVERS + 2;
const STEPS: usize = 40;

#[derive(Clone, Copy, Debug)]
enum Goal {
    /// The first hardware of that id takes part in no later run.
    Out(usize),
    /// The fleet is beyond that season.
    SeasonAfter(u64),
    /// Nothing is in force yet, as far as the command says.
    None,
}

struct Command {
    process: Process,
    line: String,
    log: String,
    goal: Goal,
}

struct Play {
    fleet: Fleet,
    rng: StdRng,
    last_run: u64,
    copies: Vec<String>,
    running: Vec<Command>,
    started: usize,
    seasons_asked: u64,
    /// What each command that has exited 0 has said to hold from then on.
    promised: Vec<(Goal, String)>,
    /// The copies through which each id's theft has been told to be listed.
    listed: BTreeMap<usize, Vec<String>>,
    /// The control takes `--no-wait` for a promise.
    is_credulous: bool,
}

impl Play {
    fn start_command(&mut self) {
        let (copy, id) = (
            self.copies.choose(&mut self.rng).unwrap(),
            self.rng.random_range(VICTIMS),
        );
        let (words, goal) = match self.rng.random_range(0..7) {
            0..2 => (format!("stolen {copy} {id}"), Goal::Out(id)),
            2..4 if self.is_credulous => (format!("stolen {copy} {id} --no-wait"), Goal::Out(id)),
            2..4 => (format!("stolen {copy} {id} --no-wait"), Goal::None),
            4 if id < ROVERS => (format!("retire {copy} {id} --wait"), Goal::Out(id)),
            4 | 5 => (format!("rename {copy} 1 name-{}", self.started), Goal::None),
            _ => {
                self.seasons_asked += 1;
                (
                    format!("season {copy} --wait"),
                    Goal::SeasonAfter(self.season()),
                )
            }
        };
        let via = VIAS.choose(&mut self.rng).unwrap();
        self.start(&format!("fleet {words} --via fleet/station-{via}"), goal);
    }

    fn start(&mut self, line: &str, goal: Goal) {
        self.started += 1;
        println!("after run {}: {line}", self.last_run);
        let log = format!("command-{}.log", self.started);
        let mut process = Process::start(self.fleet.dir(), line, &log);
        // The others race the next run.
        if self.rng.random_bool(0.7) {
            wait_until(|| {
                process.0.try_wait().unwrap().is_some()
                    || self.fleet.dir.read(&log).contains("Waiting")
            });
        }
        let line = line.into();
        self.running.push(Command {
            process,
            line,
            log,
            goal,
        });
    }

    fn season(&self) -> u64 {
        self.fleet.status(WITNESS)["season"].as_u64().unwrap()
    }

    /// Notes what the commands that have ended have said.
    fn collect(&mut self) {
        let has_ended = |it: &mut Command| it.process.0.try_wait().unwrap().is_some();
        for mut command in self.running.extract_if(.., has_ended) {
            let (status, said) = (
                command.process.0.wait().unwrap(),
                self.fleet.dir.read(&command.log),
            );
            println!(
                "after run {}: {} ends with {status}\n{said}",
                self.last_run, command.line
            );
            assert!(matches!(status.code(), Some(0 | 2)), "it has crashed");
            if let ["fleet", "stolen", copy, id, ..] = Vec::from_iter(command.line.split(' '))[..]
                && (status.success() || said.contains("is listed as stolen"))
            {
                self.listed
                    .entry(id.parse().unwrap())
                    .or_default()
                    .push(copy.into());
            }
            self.promised
                .extend(status.success().then_some((command.goal, command.line)));
        }
    }

    /// Whether the first hardware of `id`, which stays switched on, has committed the last run.
    fn is_in(&self, id: usize) -> bool {
        wait_until(|| {
            let report = self.fleet.client(id).run(self.last_run).unwrap();
            report.status != quiet_mesh_client::RunStatus::Pending
                || self.fleet.status(id)["silent"] == true
        });
        self.fleet.status(id)["last_commit"]["run"] == self.last_run
    }

    fn play_run(&mut self) {
        self.collect();
        self.last_run += 1;
        self.fleet.play_through(self.last_run);
        let has_committed = !self.fleet.result(WITNESS, self.last_run).is_null();
        for (goal, line) in &self.promised {
            let is_kept = match *goal {
                Goal::Out(id) => !self.is_in(id),
                Goal::SeasonAfter(season) => !has_committed || self.season() > season,
                Goal::None => true,
            };
            assert!(is_kept, "a false exit 0, in run {}: {line}", self.last_run);
        }
        assert!(
            self.season() <= self.seasons_asked,
            "a season was closed twice"
        );
    }

    fn strike(&mut self) {
        let via = *VIAS.choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..4) {
            0 if !self.running.is_empty() => {
                let killed = self
                    .running
                    .remove(self.rng.random_range(0..self.running.len()));
                println!("killed: {}", killed.line);
            }
            0 | 1 => self.fleet.restart(via),
            2 => (VICTIMS.end..self.fleet.stations.len()).for_each(|id| self.fleet.restart(id)),
            _ => {
                self.fleet.run(&format!("steer air cut {via}"));
                self.play_run();
                self.fleet.run("steer air heal");
            }
        }
    }

    fn finish_commands(&mut self) {
        wait_until(|| {
            self.play_run();
            self.running.is_empty()
        });
    }

    /// `fleet status` must fail for each copy that has listed a thief who is still in, and any change must mend that.
    fn settle(&mut self) {
        self.finish_commands();
        (0..6).for_each(|_| self.play_run());
        for copy in self.copies.clone() {
            let own = (self.listed.iter()).filter(|it| it.1.contains(&copy));
            let own = Vec::from_iter(own.map(|it| *it.0));
            let (via, last_run) = (format!("--via fleet/station-{WITNESS}"), self.last_run);
            let status = run(self.fleet.dir(), &format!("fleet status {copy} {via}"));
            let is_safe = own.iter().all(|&id| !self.is_in(id));
            assert!(
                is_safe || status.status.code() == Some(1),
                "{copy} hides a thief in run {last_run}"
            );
            let line = format!(
                "rename {copy} 2 last-{} --wait",
                self.started + last_run as usize
            );
            self.last_run = self.fleet.change_while_playing(last_run + 1, &line).1;
            self.promised
                .extend(own.iter().map(|&id| (Goal::Out(id), line.clone())));
            self.play_run();
        }
    }
}

/// Returns how many promises were judged.
fn play_seed(seed: u64, is_credulous: bool) -> usize {
    println!("seed {seed}");
    let mut play = Play {
        fleet: in_the_field(),
        rng: StdRng::seed_from_u64(seed),
        last_run: 1,
        copies: vec!["fleet".into()],
        running: Vec::new(),
        started: 0,
        seasons_asked: 0,
        promised: Vec::new(),
        listed: BTreeMap::new(),
        is_credulous,
    };
    for step in 0..STEPS {
        // A copy that is made while a command writes may be torn, which `interrupted` covers.
        if step == 0
            || play.running.is_empty() && play.copies.len() < 3 && play.rng.random_bool(0.2)
        {
            let copy = format!("copy-{}/fleet", play.copies.len());
            play.fleet.back_up(&copy);
            play.copies.push(copy);
        }
        match play.rng.random_range(0..10) {
            0..4 => play.start_command(),
            4..6 => play.strike(),
            _ => play.play_run(),
        }
    }
    play.settle();
    (play
        .promised
        .iter()
        .filter(|it| !matches!(it.0, Goal::None)))
    .count()
}

#[test]
fn no_command_exits_0_unless_the_fleet_does_what_it_said() {
    let judged: usize = (0..3).map(|seed| play_seed(seed, false)).sum();
    assert!(judged > 0);
}

#[test]
#[should_panic(expected = "a false exit 0")]
fn control_a_theft_that_is_only_handed_over_is_not_in_force() {
    (0..10).for_each(|seed| _ = play_seed(seed, true));
}

#[test]
#[ignore = "it takes minutes"]
fn nor_with_many_more_seeds() {
    use rayon::prelude::*;
    (3..60)
        .into_par_iter()
        .for_each(|seed| _ = play_seed(seed, false));
}
