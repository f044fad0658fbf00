use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use quiet_mesh_core::{Ack, Fate, Receipt, Refusal, Resend, Run, Stamp, StationId, Time, Tracked};
use serde::de::DeserializeOwned;

use crate::notes::{self, Doubt, Note, Sending, first_sending};
use crate::{
    Battery, Delivery, Error, FenceReport, LastSeen, MAX_WAIT_S, Pending, Problem, RosterEntry,
    Rows, RunHistory, RunPage, RunReport, RunStatus, SOCKET, Status, Submission,
};

/// How long a delivery waits before it tries again.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// How long a station may take to answer at the client's deadline.
const LAST_ANSWER: Duration = Duration::from_secs(2);

/// How far back a history looks for outcomes that wait for the disk.
const MAX_UNSAVED: Run = 10_000;

/// The refusals of a station that can take no input, whatever it is.
const TAKES_NONE: [&str; 4] = ["no-time-lock", "not-saved", "shut-out", "not-a-rover"];

/// The refusals that the log keeps with their keys.
const VERDICTS: [&str; 4] = ["superseded", "underflow", "overflow", "undated"];

/// Stands in the notes for a station of which nothing was seen, not even its fleet.
const UNSEEN: (&str, StationId) = ("", 0);

/// Talks to the station that runs in one folder. It holds no connection, so it outlives restarts.
#[derive(Clone, Debug)]
pub struct Client {
    pub(crate) socket: PathBuf,
    pub(crate) timeout: Duration,
    deadline: Option<Instant>,
    pub(crate) notes: Option<PathBuf>,
    /// Whether it has no notes because its program keeps track of keys, and not for want of a home.
    trusts_keys: bool,
}

impl Client {
    /// A client of the station in `folder`. The path of its socket will do as well.
    pub fn new(folder: impl AsRef<Path>) -> Self {
        let path = folder.as_ref();
        Client {
            socket: match path.ends_with(SOCKET) {
                true => path.into(),
                false => path.join(SOCKET),
            },
            timeout: Duration::from_secs(30),
            deadline: None,
            notes: notes::default_folder(),
            trusts_keys: false,
        }
    }

    /// How long a station may take to answer, on top of any wait asked for. The default is 30 s.
    pub fn with_timeout(mut self, timeout: Duration) -> Self {
        self.timeout = timeout.max(Duration::from_millis(1));
        self
    }

    /// Gives up on a station that is silent at `deadline`. A request that is sent or waits until
    /// then still has 2 s to be answered.
    pub fn with_deadline(mut self, deadline: Option<Instant>) -> Self {
        self.deadline = deadline;
        self
    }

    /// Where deliveries note the keys that they were given, so that one which a later process repeats
    /// counts once, though the rover has lost its log. The default is `quiet-mesh` in `$XDG_STATE_HOME` or
    /// `~/.local/state`. None is for a program that saves its deliveries itself.
    pub fn with_notes(mut self, folder: Option<PathBuf>) -> Self {
        (self.trusts_keys, self.notes) = (folder.is_none(), folder);
        self
    }

    /// Sends an input, and again if it is lost, until the delivery [is over](Delivery::is_over) or
    /// `patience` has passed. It goes on through restarts and lost disks, and can be called again.
    pub fn deliver(&self, delivery: &mut Delivery, patience: Duration) -> Result<(), Error> {
        let began = Instant::now();
        loop {
            let left = patience.saturating_sub(began.elapsed());
            match self.advance(delivery, left) {
                Err(error) if error.is_temporary() && !left.is_zero() => {
                    std::thread::sleep(RETRY_PAUSE)
                }
                Ok(()) if !delivery.is_over() && !left.is_zero() => {}
                end => return end,
            }
        }
    }

    /// One step of [`Self::deliver`]: sends the input, or waits up to `wait` for news of it.
    pub fn advance(&self, delivery: &mut Delivery, wait: Duration) -> Result<(), Error> {
        if let Some(receipt) = delivery.receipt() {
            let known = match delivery.fate() {
                Some(Fate::Waiting { excluded_from, .. }) => excluded_from.len(),
                _ => 0,
            };
            delivery.tracked(self.track(receipt, Some(delivery.key()), known, wait)?);
            return Ok(());
        }
        let status = self.status_for(delivery)?;
        let now = self.prepare_by(delivery, &status)?;
        let mut answer = self.submit(&delivery.to_send(status.lapse.is_some()));
        if matches!(&answer, Err(Error::Refused(it)) if it.error == "undated") {
            if delivery.undated() {
                answer = self.submit(delivery.submission());
            } else if delivery.noting.doubt == Some(Doubt::Lapse) {
                // It has recovered since that status, and only the next has its true lapse.
                if status.recovering {
                    return Err(temporary("busy", Refusal::Busy).into());
                }
                (self.notes.iter()).for_each(|it| notes::note_lack(it, &status));
            }
        }
        match answer {
            Ok(ack) => delivery.acknowledged(ack),
            Err(Error::Refused(problem))
                if problem.error == "unsettled"
                    || delivery.is_being_looked_up() && TAKES_NONE.contains(&&*problem.error) =>
            {
                delivery.unsettled()
            }
            Err(error) => {
                if error.may_have_acted() {
                    delivery.unanswered(now.run);
                } else if frees_key(&error) && delivery.submission().unanswered.is_none() {
                    self.note_refusal(delivery, &status);
                }
                return Err(error);
            }
        }
        Ok(())
    }

    /// Readies a delivery for its next sending, which is [now](Self::now). [`Self::advance`] does so itself.
    pub fn prepare(&self, delivery: &mut Delivery) -> Result<Stamp, Error> {
        let status = self.status_for(delivery)?;
        self.prepare_by(delivery, &status)
    }

    /// [`Self::status`], for a delivery that is yet to be sent. A correction that this cannot date at once is
    /// of the season in which the station was [last seen](LastSeen). [`Self::advance`] asks so itself.
    pub fn status_for(&self, delivery: &mut Delivery) -> Result<Status, Error> {
        let is_undated = delivery.needs_date() && delivery.waited_from.is_none();
        // A program that saves its deliveries dates their waits too.
        if self.notes.is_none() || !is_undated {
            return self.status();
        }
        let (asked, seen) = (Instant::now(), LastSeen::beside(&self.socket));
        let status = self.status();
        if !status.as_ref().is_ok_and(|it| it.clock.is_some()) || asked.elapsed() > LAST_ANSWER {
            match seen {
                Some(it) => self.note_wait(delivery, (&it.fleet, it.station), it.next_run),
                None => self.note_wait(delivery, UNSEEN, 0),
            }
        }
        status
    }

    /// Notes that a correction has waited for its station from `run` on, unless it has for longer.
    fn note_wait(&self, delivery: &mut Delivery, (fleet, id): (&str, StationId), run: Run) {
        delivery.waited_from.get_or_insert(run);
        if let Some(folder) = self.notes.as_ref().filter(|_| delivery.noting.is_due) {
            // Notes that cannot be written are dealt with at the first sending.
            let earlier = Note::of_wait(folder, fleet, id, delivery.key())
                .append_if(&run, |lines| lines == 0);
            delivery.noting.is_first_wait = earlier.is_ok_and(|it| it.is_empty());
        }
    }

    /// The date of a correction that has waited for its station, in this process or an earlier one.
    fn date_of_wait(&self, delivery: &Delivery, status: &Status) -> Option<Receipt> {
        let folder = self.notes.as_ref().filter(|_| delivery.needs_date())?;
        let read = |(fleet, id)| {
            Note::of_wait(folder, fleet, id, delivery.key())
                .read()
                .pop()
        };
        // The station may have made its file again since an earlier process found none.
        let unseen = || read(UNSEEN).filter(|_| !delivery.noting.is_first_wait);
        let own = delivery.waited_from.map(|run| match run {
            0 => LastSeen::first_beside(&self.socket).map_or(0, |it| it.next_run),
            run => run,
        });
        let noted = read((&status.fleet, status.station)).or_else(unseen);
        noted.or(own).map(Receipt::unanswered)
    }

    fn prepare_by(&self, delivery: &mut Delivery, status: &Status) -> Result<Stamp, Error> {
        delivery.mark_if_unsure();
        delivery.noting.doubt = self.doubt(delivery, status)?;
        if delivery.noting.doubt.is_none() {
            delivery.vouch();
        }
        let (mut resend, wait) = (status.resend.clone(), self.date_of_wait(delivery, status));
        if let Some(resend) = resend.as_mut().filter(|_| wait.is_some()) {
            resend.date.clone_from(&wait);
        }
        self.note(delivery, status, resend.as_ref());
        if let Some(why) = delivery.unnoted().filter(|_| delivery.needs_notes())
            && let Err(refusal) = check_knows_every_key(delivery.submission(), status, why)
        {
            // A key that the station holds is a repeat, and gets its first answer.
            let found = self.track(
                &Receipt::unanswered(0),
                Some(delivery.key()),
                0,
                Duration::ZERO,
            )?;
            found.receipt.number.ok_or(refusal)?;
            delivery.may_have_been_sent(&notes::at_any_time());
        }
        let now = now_by(status, delivery.submission().unanswered.is_some())?;
        delivery.date_by_wait(wait.as_ref());
        delivery.sending(now);
        delivery.date(resend);
        // The recovery would drop an undated correction as a possible repeat, and so overflow for good.
        let overflows = || {
            status
                .alarms
                .iter()
                .any(|it| it.ends_with("overflow together"))
        };
        if delivery.submission().is_correction() && status.forgot_keys && overflows() {
            delivery.undated();
        }
        Ok(now)
    }

    /// Why the delivery's key may have a sending that neither it nor the notes know of.
    fn doubt(&self, delivery: &Delivery, status: &Status) -> Result<Option<Doubt>, Error> {
        let is_unsure = delivery.submission().unsure;
        let doubt = match &self.notes {
            // A reading is never in doubt, but its visit counts.
            Some(folder) if is_unsure || delivery.needs_notes() => {
                notes::doubt(folder, status, delivery.key(), |it| {
                    self.checksums_since(it)
                })?
            }
            _ => (!self.trusts_keys).then_some(Doubt::Lasting),
        };
        Ok(doubt.filter(|_| is_unsure))
    }

    /// Notes the delivery's key, and tells it if another has sent that since it last looked.
    fn note(&self, delivery: &mut Delivery, status: &Status, resend: Option<&Resend>) {
        let Some(folder) = &self.notes else {
            delivery.noting.error =
                (!self.trusts_keys).then(|| "a home folder, since there is none".into());
            return;
        };
        let note = Note::of(folder, status, delivery.key());
        // An old disk would date this sending before the first, which only a wrong clock can have put too late.
        let (lines, now) = (note.read(), status.next_run.as_ref().map(|it| it.run));
        let first = first_sending(&lines).map(|it| it.0);
        let own = delivery.to_note(first.filter(|it| Some(it.unanswered) <= now).or(resend));
        let noting = &mut delivery.noting;
        let doubt = noting.doubt;
        let own = own.map(|resend| Sending { resend, doubt });
        let (lines, added) = match own.map(|it| note.append_if(&Some(it), |_| true)) {
            Some(Ok(earlier)) => {
                noting.error = None;
                (earlier, 1)
            }
            Some(Err(error)) => {
                notes::note_miss(folder);
                noting.error = Some(format!("{}: {error}", folder.display()));
                (note.read(), 0)
            }
            None => (note.read(), 0),
        };
        let has_news = lines.len() > noting.lines;
        (noting.lines, noting.is_due) = (lines.len() + added, noting.is_due && added == 0);
        (first_sending(&lines).filter(|_| has_news)).inspect(|it| delivery.was_noted(it.0, it.1));
    }

    /// Frees a key that no station has taken, unless another delivery has come to it.
    fn note_refusal(&self, delivery: &mut Delivery, status: &Status) {
        let lines = delivery.noting.lines;
        if let Some(folder) = self.notes.as_ref().filter(|_| lines > 0) {
            delivery.noting.is_due = true;
            // A key that stays noted is only doubted more than it need be.
            let _ = Note::of(folder, status, delivery.key())
                .append_if(&None::<Sending>, |it| it == lines);
        }
    }

    /// The station's epoch, and the first run that has not started. One with no clock takes no input,
    /// but can still answer for one that `was_sent`.
    pub fn now(&self, was_sent: bool) -> Result<Stamp, Error> {
        now_by(&self.status()?, was_sent)
    }

    /// Changes the station's input, and returns once the change is synced to its disk.
    pub fn submit(&self, submission: &Submission) -> Result<Ack, Error> {
        self.begin_submit(submission)?.finish()
    }

    /// [`Self::submit`], without waiting for the answer.
    pub fn begin_submit(&self, submission: &Submission) -> Result<Pending<Ack>, Error> {
        self.post("/v1/inputs", submission)
    }

    /// How `run` stands now.
    pub fn run(&self, run: Run) -> Result<RunReport, Error> {
        self.wait_for_run(run, Duration::ZERO)
    }

    /// How `run` stands as soon as it is no longer pending, or after `wait`.
    pub fn wait_for_run(&self, run: Run, wait: Duration) -> Result<RunReport, Error> {
        self.begin_run(run, wait)?.finish()
    }

    /// [`Self::wait_for_run`], without waiting for the answer.
    pub fn begin_run(&self, run: Run, wait: Duration) -> Result<Pending<RunReport>, Error> {
        self.get_waiting(&format!("/v1/runs/{run}?"), wait)
    }

    /// The latest run whose deadline the station has seen pass.
    pub fn latest_run(&self) -> Result<RunReport, Error> {
        self.get("/v1/runs/latest")?.finish()
    }

    /// The next run to end, as soon as it has or after `wait`.
    pub fn next_run(&self, wait: Duration) -> Result<RunReport, Error> {
        self.get_waiting("/v1/runs/next?", wait)?.finish()
    }

    /// Waits a few seconds, and at most `wait`, for `run`, which was the [next](Self::next_run). If the
    /// station has gone back since from a wrong clock, it reports the run that is the next now.
    pub fn follow_next_run(&self, run: Run, wait: Duration) -> Result<RunReport, Error> {
        let run = match self.next_run(Duration::ZERO) {
            // A station with no clock still tells a run by its number.
            Err(Error::Refused(_)) => run,
            next => next?.run.min(run),
        };
        self.wait_for_run(run, wait.min(Duration::from_secs(5)))
    }

    /// One page of the station's records, from run `from` on.
    pub fn page(&self, from: Run) -> Result<RunPage, Error> {
        self.get(&format!("/v1/runs?from={from}"))?.finish()
    }

    /// Every run from `from` on that the station has an outcome of or has learned.
    pub fn runs(&self, from: Run) -> Result<Vec<RunReport>, Error> {
        let (mut runs, mut next) = (Vec::new(), Some(from));
        while let Some(from) = next {
            let page = self.page(from)?;
            runs.extend(page.runs);
            next = page.next;
        }
        Ok(runs)
    }

    /// [`Self::runs`] and those that are over but pending, with what it takes to export them.
    pub fn history(&self, from: Run) -> Result<RunHistory, Error> {
        let status = self.status()?;
        let mut runs = self.runs(from)?;
        // No page has an outcome that waits for the disk, and no later outcome is saved before it.
        let unsaved = runs.last().map_or(from, |it| it.run + 1);
        if let Some(last) = status.last_run {
            for run in unsaved.max(last.saturating_sub(MAX_UNSAVED))..=last {
                runs.extend(Some(self.run(run)?).filter(|it| it.status != RunStatus::NoRecord));
            }
        }
        Ok(RunHistory {
            skipped: status.numbering(),
            fleet: status.fleet,
            station: status.station,
            roster: self.roster()?,
            last_run: status.last_run,
            runs,
        })
    }

    /// What has become of the input that was acknowledged with `first_run` and had `key`.
    pub fn fate(&self, first_run: Run, key: Option<&str>) -> Result<Fate, Error> {
        self.wait_for_fate(first_run, key, 0, Duration::ZERO)
    }

    /// [`Self::fate`], as soon as it is settled, or more than `known_exclusions` runs have excluded
    /// the station, or `wait` has passed.
    pub fn wait_for_fate(
        &self,
        first_run: Run,
        key: Option<&str>,
        known_exclusions: usize,
        wait: Duration,
    ) -> Result<Fate, Error> {
        self.ask_fate(("first_run", &first_run), key, known_exclusions, wait)
    }

    /// [`Self::wait_for_fate`] by receipt. The wait also ends when there is a new receipt to keep.
    pub fn track(
        &self,
        receipt: &Receipt,
        key: Option<&str>,
        known_exclusions: usize,
        wait: Duration,
    ) -> Result<Tracked, Error> {
        self.ask_fate(("receipt", receipt), key, known_exclusions, wait)
    }

    fn ask_fate<T: DeserializeOwned>(
        &self,
        (name, value): (&str, &impl ToString),
        key: Option<&str>,
        known_exclusions: usize,
        wait: Duration,
    ) -> Result<T, Error> {
        let query = form_urlencoded::Serializer::new(String::new())
            .append_pair(name, &value.to_string())
            .append_pair("known_exclusions", &known_exclusions.to_string())
            .extend_pairs(key.map(|key| ("key", key)))
            .finish();
        self.get_waiting(&format!("/v1/fate?{query}&"), wait)?
            .finish()
    }

    /// The station's state.
    pub fn status(&self) -> Result<Status, Error> {
        self.begin_status()?.finish()
    }

    /// [`Self::status`], without waiting for the answer.
    pub fn begin_status(&self) -> Result<Pending<Status>, Error> {
        self.get("/v1/status")
    }

    /// The fleet's stations, by id.
    pub fn roster(&self) -> Result<Vec<RosterEntry>, Error> {
        self.get("/v1/roster")?.finish()
    }

    /// How the fence stands. None without a fence, and until a run has brought word of it.
    pub fn fence(&self) -> Result<Option<FenceReport>, Error> {
        self.get_if_any("/v1/fence")
    }

    /// Where the fixed stations stand.
    pub fn map(&self) -> Result<crate::FleetMap, Error> {
        Ok(self.get_if_any("/v1/map")?.unwrap_or_default())
    }

    /// The relays' batteries that runs have told of since the station started, the emptiest first.
    pub fn batteries(&self) -> Result<Vec<Battery>, Error> {
        Ok(self.get_if_any("/v1/batteries")?.unwrap_or_default())
    }

    /// Every rover's counted input. None unless the station committed the run that wrote its snapshot.
    pub fn rows(&self) -> Result<Option<Rows>, Error> {
        self.get_if_any("/v1/rows")
    }

    fn get_if_any<T: DeserializeOwned>(&self, target: &str) -> Result<Option<T>, Error> {
        match self.get(target)?.finish() {
            Err(Error::Refused(problem))
                if ["not-found", "no-run-yet"].contains(&&*problem.error) =>
            {
                Ok(None)
            }
            report => report.map(Some),
        }
    }

    /// The station's metrics, in Prometheus' text format.
    pub fn metrics(&self) -> Result<String, Error> {
        let body = self.get::<()>("/metrics")?.body()?;
        Ok(String::from_utf8_lossy(&body).into_owned())
    }

    /// Has the station take up a roster epoch that was installed in its folder while it ran.
    pub fn reload(&self) -> Result<Status, Error> {
        self.send("POST /v1/reload")?.finish()
    }

    fn get<T>(&self, target: &str) -> Result<Pending<T>, Error> {
        self.send(&format!("GET {target}"))
    }

    pub(crate) fn send<T>(&self, method_and_target: &str) -> Result<Pending<T>, Error> {
        self.request(method_and_target, "", Duration::ZERO)
    }

    pub(crate) fn post<T>(
        &self,
        path: &str,
        body: &impl serde::Serialize,
    ) -> Result<Pending<T>, Error> {
        let body = serde_json::to_string(body).expect("plain data");
        self.request(&format!("POST {path}"), &body, Duration::ZERO)
    }

    pub(crate) fn get_waiting<T>(&self, target: &str, wait: Duration) -> Result<Pending<T>, Error> {
        let wait = wait.min(Duration::from_secs(MAX_WAIT_S));
        let line = format!("GET {target}wait={}", wait.as_secs_f64());
        self.request(&line, "", wait)
    }

    pub(crate) fn post_waiting<T>(
        &self,
        target: &str,
        body: &impl serde::Serialize,
        wait: Duration,
    ) -> Result<Pending<T>, Error> {
        let wait = wait.min(Duration::from_secs(MAX_WAIT_S));
        let line = format!("POST {target}wait={}", wait.as_secs_f64());
        self.request(
            &line,
            &serde_json::to_string(body).expect("plain data"),
            wait,
        )
    }

    fn request<T>(&self, line: &str, body: &str, wait: Duration) -> Result<Pending<T>, Error> {
        let left = |end: Instant| end.saturating_duration_since(Instant::now());
        let left = self.deadline.map_or(Duration::MAX, left);
        let timeout = (self.timeout.saturating_add(wait)).min(left.max(wait + LAST_ANSWER));
        Pending::send(&self.socket, line, body, timeout)
    }
}

fn now_by(status: &Status, was_sent: bool) -> Result<Stamp, Error> {
    let by_records = was_sent.then(|| status.last_run.map_or(0, |run| run + 1));
    let run = status.clock.map(|it| Time::from(it).next_run());
    let run = (run.or(by_records)).ok_or_else(|| temporary("no-time-lock", Refusal::NoTimeLock))?;
    let epoch = status.epoch;
    Ok(Stamp { epoch, run })
}

/// What the station would answer.
fn temporary(error: &str, refusal: Refusal) -> Problem {
    Problem {
        error: error.to_owned(),
        message: refusal.to_string(),
        retry: true,
        ..Problem::default()
    }
}

/// Refuses to send a key that could not be noted, for this reason `why`, unless the station would know a repeat.
fn check_knows_every_key(submission: &Submission, status: &Status, why: &str) -> Result<(), Error> {
    let (station, retry) = if status.season > 0 && submission.is_correction() {
        (
            "cannot tell whether this correction is from an earlier season",
            false,
        )
    } else if status.recovering {
        (
            "cannot tell before its next commit whether it has lost any keys",
            true,
        )
    } else {
        return Ok(());
    };
    Err(Error::from(Problem {
        error: "not-noted".to_owned(),
        message: format!(
            "cannot note the key in {why}, and the station {station}, so a repeat could count wrongly. \
             Set XDG_STATE_HOME to a folder that can be written, or give no key"
        ),
        retry,
        ..Problem::default()
    }))
}

/// Whether the refusal is final, and no verdict of the log. A repeat of one that is must keep its date, since
/// the log may be lost.
fn frees_key(error: &Error) -> bool {
    matches!(error, Error::Refused(it) if !it.retry && !VERDICTS.contains(&&*it.error))
}
