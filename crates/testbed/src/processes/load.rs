//! Clients that add inputs at all times, whatever the clock and the faults are doing.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow};
use quiet_mesh_client::{Client, Error, SOCKET, Status};
use quiet_mesh_core::{Ack, Change, Field, FieldKind, Input, StationId};
use quiet_mesh_station::Folder;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Exp1, Pareto};

use super::exchanges::Exchanges;
use crate::layout::FLEET;
use quiet_mesh_sim::player::{Experiment, History, Offer};

/// A station with this many unanswered inputs gets no more.
const CLIENTS_PER_STATION: u8 = 3;
const TURN: Duration = Duration::from_millis(2);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// At the end, the clients give up once nothing has been acknowledged for this long.
const LINGER: Duration = Duration::from_secs(1);

pub(crate) struct Load {
    /// Dropping it ends the load. A message is answered once the answers that had come are logged.
    calls: Sender<Sender<()>>,
    thread: JoinHandle<()>,
}

struct Clients {
    history: History,
    field: Field,
    rovers: Vec<(StationId, Client)>,
    /// By index into `rovers`, as every index here.
    unanswered: Vec<u8>,
    /// Each one's socket, and when that was made if its station has since shown that it has lost no keys.
    sockets: Vec<(PathBuf, Option<SystemTime>)>,
    /// Inputs for any other station wait for its date. Each has the time of the socket that it asks at.
    dating: Exchanges<(usize, Offer, Option<SystemTime>), Status>,
    sent: Exchanges<(usize, Offer), Ack>,
    to_retry: Vec<(Instant, usize, Offer)>,
    last_ack: Instant,
    rng: StdRng,
}

impl Load {
    /// The field that the clients add to.
    pub fn field(experiment: &Experiment) -> Result<Field> {
        let mut fields = experiment.setup.fleet.fields().iter();
        let tally = fields.find(|field| field.kind == FieldKind::Tally);
        tally
            .cloned()
            .context("--load needs an algorithm with a tally")
    }

    pub fn start(
        experiment: &Experiment,
        out: &Path,
        per_second: f64,
        history: History,
    ) -> Result<Self> {
        let client = |id| (id, Folder::of(&out.join(FLEET), id).client());
        let rovers = Vec::from_iter(experiment.scenario.rovers().into_iter().map(client));
        let socket =
            |it: &(StationId, _)| (Folder::of(&out.join(FLEET), it.0).path().join(SOCKET), None);
        let clients = Clients {
            sockets: rovers.iter().map(socket).collect(),
            dating: Exchanges(Vec::new()),
            history,
            field: Load::field(experiment)?,
            unanswered: vec![0; rovers.len()],
            rovers,
            sent: Exchanges(Vec::new()),
            to_retry: Vec::new(),
            last_ack: Instant::now(),
            rng: StdRng::seed_from_u64(!experiment.setup.seed),
        };
        let (calls, called) = mpsc::channel();
        let thread = thread::spawn(move || clients.run(per_second, &called));
        Ok(Load { calls, thread })
    }

    /// Returns once every answer that has already arrived is in the history.
    pub(super) fn catch_up(&self) {
        let (done, wait) = mpsc::channel();
        if self.calls.send(done).is_ok() {
            let _ = wait.recv();
        }
    }

    pub(super) fn stop(self) -> Result<()> {
        drop(self.calls);
        let ended = self.thread.join();
        ended.map_err(|_| anyhow!("the load's clients panicked"))
    }
}

impl Clients {
    fn run(mut self, per_second: f64, called: &Receiver<Sender<()>>) {
        let mut next = Instant::now();
        loop {
            let call = called.try_recv();
            if matches!(call, Err(TryRecvError::Disconnected)) {
                break;
            }
            // Clients that have fallen behind do not make up for it.
            let now = Instant::now();
            next = next.max(now - RETRY_AFTER);
            while next <= now {
                self.add_input();
                let gap: f64 = Exp1.sample(&mut self.rng);
                next += Duration::from_secs_f64(gap / per_second);
            }
            self.turn();
            if let Ok(done) = call {
                let _ = done.send(());
            }
        }
        self.last_ack = Instant::now();
        while self.unanswered.iter().any(|&it| it > 0) && self.last_ack.elapsed() < LINGER {
            self.turn();
        }
    }

    /// Most inputs are a few samples and a rare one is thousands. Some rovers get far more inputs.
    fn add_input(&mut self) {
        let rover = (self.rng.random::<f64>().powi(2) * self.rovers.len() as f64) as usize;
        let amounts = Pareto::new(1.0, 1.1).expect("both are positive");
        let amount = amounts.sample(&mut self.rng) as u32;
        if self.unanswered[rover] == CLIENTS_PER_STATION {
            return;
        }
        self.unanswered[rover] += 1;
        let change = Change::Add(amount.min(self.field.max() >> 12).max(1));
        let (station, field) = (self.rovers[rover].0, &self.field.name);
        self.send(rover, self.history.offer(station, field, change));
    }

    fn turn(&mut self) {
        let now = Instant::now();
        let due = Vec::from_iter(self.to_retry.extract_if(.., |&mut (due, ..)| due <= now));
        for (_, rover, offer) in due {
            self.send(rover, offer);
        }
        for ((rover, offer, made), request) in self.dating.ready(Duration::ZERO) {
            let Some(status) = request.finish().ok().filter(|it| it.resend.is_some()) else {
                self.retry(rover, offer);
                continue;
            };
            self.sockets[rover].1 = made.filter(|_| status.lapse.is_none());
            let input = (offer.input.clone()).with_new_key(status.lapse.and(status.resend));
            self.submit(rover, offer, &input);
        }
        for ((rover, offer), request) in self.sent.ready(TURN) {
            self.settle(rover, offer, request.finish());
        }
    }

    fn send(&mut self, rover: usize, offer: Offer) {
        let (socket, whole_since) = &self.sockets[rover];
        let made = socket.metadata().and_then(|it| it.modified()).ok();
        if made.is_some() && made == *whole_since || offer.input.unanswered.is_some() {
            let input = offer.input.clone();
            return self.submit(rover, offer, &input);
        }
        match self.rovers[rover].1.begin_status() {
            Ok(request) => self.dating.0.push(((rover, offer, made), request)),
            Err(_) => self.retry(rover, offer),
        }
    }

    fn retry(&mut self, rover: usize, offer: Offer) {
        (self.to_retry).push((Instant::now() + RETRY_AFTER, rover, offer));
    }

    fn submit(&mut self, rover: usize, offer: Offer, input: &Input) {
        match self.rovers[rover].1.begin_submit(&input.into()) {
            Ok(request) => self.sent.0.push(((rover, offer), request)),
            Err(error) => self.settle(rover, offer, Err(error)),
        }
    }

    fn settle(&mut self, rover: usize, mut offer: Offer, answer: Result<Ack, Error>) {
        match &answer {
            Ok(_) => self.last_ack = Instant::now(),
            // A key alone would count twice if the station came back with no log.
            Err(error) if error.may_have_acted() => offer.input.unanswered = Some(offer.since),
            Err(_) => {}
        }
        match self.history.replied(&offer, &super::reply(answer)) {
            true => self.unanswered[rover] -= 1,
            false => self.retry(rover, offer),
        }
    }
}
