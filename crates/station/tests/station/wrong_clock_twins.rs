//! Two fleets play one random history. In the first, rover 3 spends its absences on wrong clocks. In
//! the second it takes the same requests on the right clock, and is then simply off.

use std::collections::BTreeSet;
use std::fs;
use std::thread;
use std::time::Duration;

use quiet_mesh_client::{Delivery, Fate, NewOrder, OrderId, RunReport, RunStatus, Submission};
use quiet_mesh_core::Run;
use quiet_mesh_station::read_history;
use rand::prelude::*;
use serde_json::Value;

use crate::events::Stream;
use crate::fixture::*;
use crate::identity::holds_keys_of;
use crate::orders::with_orders;
use crate::wrong_clock::{link_to, start_linked, wrong_air};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Input,
    /// With this last run.
    Order(Option<Run>),
    Withdraw,
    BackUp,
    /// Each of these three stops the rover.
    PutBack,
    LoseStore,
    Stop,
    /// The rover sees this run end on a wrong clock. It restarts only if it was stopped.
    Stray(Run),
    /// It is on the right clock again.
    Return,
    /// The fleet plays the next run.
    Play,
}

/// Two absences, each with one or two wrong clocks. The right one passes some of those later.
fn history(rng: &mut StdRng) -> Vec<Step> {
    use Step::*;
    let (mut steps, mut next_run) = (vec![Return, Input, Play, Play, BackUp], 2);
    for _ in 0..2 {
        let (left_at, runs_away) = (steps.len(), rng.random_range(0..4));
        let ahead = [rng.random_range(4..8), 100, 400].map(|it| next_run + runs_away + it);
        for &run in Vec::from_iter(ahead.choose_multiple(rng, 2)).split_off(rng.random_range(0..2))
        {
            steps.extend(rng.random_bool(0.6).then_some(Stop));
            steps.push(Stray(run));
            let acts = [Input, Input, Order(None), Withdraw, BackUp];
            steps.extend(acts.into_iter().filter(|_| rng.random_bool(0.5)));
        }
        // The channel would take a process that it has not met for an old copy.
        if steps[left_at..].contains(&Stop) || rng.random_bool(0.3) {
            steps.push(*[Stop, Stop, LoseStore].choose(rng).unwrap());
        }
        steps.extend((0..runs_away).map(|_| Play));
        steps.push(Return);
        next_run += runs_away;
        for played in 0..rng.random_range(3..9) {
            let acts = [Input, Order(Some(next_run + 50)), Withdraw, BackUp];
            steps.extend(acts.into_iter().filter(|_| rng.random_bool(0.15)));
            if rng.random_bool(0.2) {
                // Going back is a write, so until the twin has made one, only its backup is not old.
                let stop = *[Stop, PutBack].choose(rng).unwrap();
                steps.extend([if played > 0 { stop } else { Stop }, Return]);
            }
            steps.push(Play);
            next_run += 1;
        }
    }
    steps.extend([PutBack, Return]);
    steps.extend([Play; 6]);
    steps
}

struct Twin {
    site: Site,
    strays: bool,
    wrong_air: Option<Air>,
    next_run: Run,
    inputs: Vec<Delivery>,
    orders: Vec<OrderId>,
    /// The runs that the fleet played without the rover.
    missed: BTreeSet<Run>,
    is_away: bool,
    /// The bit of each input that a lost store could take with it, and so delay.
    at_risk: u64,
}

impl Twin {
    fn new(strays: bool) -> Self {
        let mut site = Site::start(&with_orders(rovers(4)));
        site.stop(3);
        Twin {
            site,
            strays,
            wrong_air: None,
            next_run: 0,
            inputs: Vec::new(),
            orders: Vec::new(),
            missed: BTreeSet::new(),
            is_away: false,
            at_risk: 0,
        }
    }

    fn take(&mut self, step: Step) {
        let (client, folder) = (self.site.client(3), self.site.folder(3));
        match step {
            Step::Input => {
                let mut input = Submission::add(1 << self.inputs.len());
                input.key = Some(format!("input {}", self.inputs.len()));
                let mut delivery = Delivery::new(input);
                client.advance(&mut delivery, Duration::ZERO).unwrap();
                self.inputs.push(delivery);
            }
            Step::Order(last_run) => {
                let text = format!("order {}", self.orders.len());
                let mut order = NewOrder::new(&text, Some(1));
                (order.key, order.last_run) = (Some(text), last_run);
                self.orders.push(client.order(&order).unwrap().id);
            }
            Step::Withdraw => self
                .orders
                .last()
                .into_iter()
                .for_each(|&id| drop(client.withdraw(id))),
            Step::BackUp => {
                // Its answer follows every write that was due.
                self.take(Step::Input);
                folder.back_up(&self.site.path("backup")).unwrap();
            }
            Step::PutBack => {
                self.risk_inputs();
                fs::copy(self.site.path("backup"), folder.store()).unwrap();
            }
            Step::LoseStore => {
                self.risk_inputs();
                fs::remove_dir_all(folder.store().parent().unwrap()).unwrap();
            }
            Step::Stop => drop(self.site.stations.remove(&3)),
            Step::Stray(run) => self.stray(run),
            Step::Return => self.come_back(),
            Step::Play => self.play(),
        }
    }

    fn risk_inputs(&mut self) {
        self.take(Step::Stop);
        let open = self.inputs.iter().enumerate().filter(|it| !it.1.is_over());
        open.for_each(|(bit, _)| self.at_risk |= 1 << bit);
    }

    fn stray(&mut self, run: Run) {
        if self.strays {
            let air = wrong_air(&mut self.site, run, self.wrong_air.take());
            self.wrong_air = Some(air);
        } else {
            self.take(Step::Stop);
            self.come_back();
        }
        self.is_away = true;
    }

    fn come_back(&mut self) {
        if self.is_away && !self.strays {
            self.take(Step::Stop);
        }
        link_to(&self.site, "air");
        (self.wrong_air, self.is_away) = (None, false);
        start_linked(&mut self.site);
        let last_run = self.next_run.checked_sub(1);
        wait_until(|| self.site.status(3).last_run == last_run);
        self.site.await_time();
    }

    fn play(&mut self) {
        if self.is_away && !self.strays {
            self.take(Step::Stop);
        }
        self.site.play_through(self.next_run);
        if self.is_away {
            self.missed.insert(self.next_run);
        } else {
            for delivery in self.inputs.iter_mut().filter(|it| !it.is_over()) {
                let advanced = self.site.client(3).advance(delivery, Duration::ZERO);
                assert!(
                    advanced.as_ref().err().is_none_or(|it| it.is_temporary()),
                    "{advanced:?}"
                );
            }
        }
        self.next_run += 1;
    }

    /// A rover that was up on a wrong clock may have aborted the runs that it missed.
    fn line(&self, report: &RunReport) -> String {
        let status = match report.status {
            RunStatus::Aborted if self.missed.contains(&report.run) => RunStatus::NoRecord,
            status => status,
        };
        let sum = |result: &Value| result["sum"].as_u64().unwrap() & !self.at_risk;
        let census = (report.decision()).map(|(excluded, result)| (excluded, sum(result)));
        format!("run {}: {status:?} {census:?}", report.run)
    }

    /// All that clients are told at the end.
    fn told(mut self) -> Vec<String> {
        let (client, last) = (self.site.client(3), self.next_run - 1);
        assert_eq!(self.site.census(3, last), (4, (1 << self.inputs.len()) - 1));
        for input in &self.inputs {
            assert!(
                matches!(input.fate(), Some(Fate::Counted { .. })),
                "{input:?}"
            );
        }
        wait_until(|| holds_keys_of(&self.site.folder(3), last - 1) == [false; 2]);
        let mut told =
            Vec::from_iter((0..last + 10).map(|run| self.line(&client.run(run).unwrap())));
        for &id in &self.orders {
            let report = client.wait_for_order(id, Duration::ZERO).unwrap();
            told.push(format!("{:?}", report.status));
            assert!(report.given <= Some(last));
        }
        let inbox = self.site.client(1).inbox(0).unwrap();
        told.extend(inbox.into_iter().map(|it| it.text));
        let events = Stream::of(&self.site, 3, "0").through(last).into_iter();
        let is_news = |it: &Value| it.as_u64().is_none_or(|run| !self.missed.contains(&run));
        told.extend(events.filter(is_news).map(|it| format!("event {it}")));
        self.site.stop(3);
        let export = read_history(&self.site.folder(3), &Default::default(), 0).unwrap();
        let rows = export
            .runs
            .iter()
            .filter(|it| !self.missed.contains(&it.run));
        told.extend(rows.map(|it| self.line(it)));
        told
    }
}

#[test]
fn a_rover_that_had_wrong_clocks_tells_the_same_as_one_that_was_off() {
    let seeds = std::env::var("SEEDS").unwrap_or("0 1 2 3 4 5".into());
    for seed in seeds.split(' ').map(|it| it.parse().unwrap()) {
        let steps = &history(&mut StdRng::seed_from_u64(seed));
        println!("seed {seed}: {steps:?}");
        let play = |strays| {
            let mut twin = Twin::new(strays);
            steps.iter().for_each(|&step| twin.take(step));
            twin.told()
        };
        let (off, strayed) = thread::scope(|scope| {
            let (off, strayed) = (scope.spawn(|| play(false)), play(true));
            (off.join().unwrap(), strayed)
        });
        for (strayed, off) in strayed.iter().zip(&off) {
            assert_eq!(strayed, off, "seed {seed}");
        }
        assert_eq!(strayed.len(), off.len(), "seed {seed}");
    }
}
