//! The clients of marks, which go to any machine of the marked id. Each is the client library's logic.

use quiet_mesh_client::{Delivery, Submission};
use quiet_mesh_core::{Ack, Event, Fate, Input, Receipt, Refusal, Run, Stamp, Tracked};

use quiet_mesh_sim::Host;

use super::{Visit, World};
use crate::Drive;
use crate::marks::{MarkJudge, MarkKind, Moment, Story};

/// Tickets from here on are of marks.
pub(super) const FIRST_TICKET: u64 = 1 << 32;

pub(super) struct Errand {
    delivery: Delivery,
    /// Each receipt that it has kept.
    kept: Vec<Receipt>,
    /// Whether a machine has refused it for good.
    is_refused: bool,
    request: Option<Request>,
    /// The disks that have taken it, each with the first run that it owes.
    takers: Vec<(u64, Run)>,
    /// The epoch that let in the machine that it first went to.
    joined: u32,
}

/// A sending that waits for its answer.
#[derive(Clone, Copy)]
struct Request {
    ticket: u64,
    machine: usize,
    /// By that machine's clock.
    next_run: Run,
    visit: Visit,
}

impl<D: Drive> World<D> {
    /// How many marks have been sent.
    pub fn marks(&self) -> usize {
        self.stories.len()
    }

    /// Whether the disk of `machine` has taken `mark`, and so knows its key.
    pub fn has_taken(&self, machine: usize, mark: usize) -> bool {
        let disk = self.machine(machine).0.disk;
        self.errands[mark].takers.iter().any(|it| it.0 == disk)
    }

    pub(super) fn begin_errand(&mut self, kind: MarkKind, digit: u32, to: usize, visit: Visit) {
        if self.next_run_at(to).is_none() || self.stories.iter().any(|it| it.digit == digit) {
            return;
        }
        let joined = self.machine(to).0.joined;
        let earlier = (self.stories.iter().zip(&self.errands))
            .filter(|(it, errand)| it.is_acknowledged && errand.joined <= joined);
        let story = Story {
            kind,
            digit,
            sendings: Vec::new(),
            first_taken: None,
            is_acknowledged: false,
            is_stale: false,
            told: Vec::new(),
            owed_in: Vec::new(),
            follows: earlier.map(|it| it.0.digit).collect(),
        };
        self.errands.push(Errand {
            delivery: Delivery::new(Submission::from(&story.input())).vouched_for(),
            kept: Vec::new(),
            is_refused: false,
            request: None,
            takers: Vec::new(),
            joined,
        });
        self.stories.push(story);
        self.visit(self.stories.len() - 1, to, visit);
    }

    pub(super) fn visit(&mut self, mark: usize, machine: usize, visit: Visit) {
        let Some(next_run) = self.next_run_at(machine) else {
            return;
        };
        let epoch = self.machine(machine).1.node.status().epoch;
        let resend = self.machine(machine).1.node.resend();
        let has_lapse = self.machine(machine).1.node.lapse().is_some();
        let (errand, mut input) = (&mut self.errands[mark], self.stories[mark].input());
        errand.give_up_waiting();
        if let Visit::Resume(age) = visit
            && let Some(receipt) = errand.kept.iter().rev().nth(age)
        {
            self.stories[mark].is_stale |= age > 0;
            errand.delivery = Delivery::resume(Submission::from(&input), receipt.clone());
            self.witness.count("marks resumed", true);
        }
        let how = if visit == Visit::Bare {
            self.stories[mark].is_stale = true;
            "bare"
        } else if errand.is_refused {
            return;
        } else if errand.delivery.receipt().is_some() {
            return self.ask_after(mark, machine, visit == Visit::ByKey);
        } else {
            let (delivery, run) = (&mut errand.delivery, next_run);
            delivery.sending(Stamp { epoch, run });
            delivery.date(resend);
            input = (&delivery.to_send(has_lapse))
                .try_into()
                .expect("it is whole");
            match next_run == self.sim.time().next_run() {
                true => self.role(machine),
                false => "a wrong clock",
            }
        };
        let now = self.moment();
        let (ticket, story) = (FIRST_TICKET + now.order, &mut self.stories[mark]);
        (self.witness).count("marks sent again", !story.sendings.is_empty());
        (self.witness).count("marks sent out of reach", machine > 0);
        (self.witness).note(format_args!("machine {machine} is sent {input:?}"));
        story.sendings.push((now, how));
        self.errands[mark].request = Some(Request {
            ticket,
            machine,
            next_run,
            visit,
        });
        self.host_mut(machine).submit(ticket, &input);
    }

    pub(super) fn take_events_of_the_away(&mut self) {
        let events = (self.away.iter_mut()).flat_map(|it| std::mem::take(&mut it.host.events));
        for event in Vec::from_iter(events) {
            if let Event::Answer { ticket, answer } = event {
                self.answer_errand(ticket, answer);
            }
        }
    }

    pub(super) fn answer_errand(&mut self, ticket: u64, answer: Result<Ack, Refusal>) {
        let is_asker = |it: &Errand| it.request.is_some_and(|it| it.ticket == ticket);
        let Some(mark) = self.errands.iter().position(is_asker) else {
            return;
        };
        let Request { machine, visit, .. } = self.errands[mark].request.expect("it has asked");
        let (now, disk) = (self.moment(), self.machine(machine).0.disk);
        let (errand, story) = (&mut self.errands[mark], &mut self.stories[mark]);
        let digit = story.digit;
        (self.witness).note(format_args!(
            "machine {machine}, mark {digit}: {visit:?} {answer:?}"
        ));
        if answer.as_ref().is_ok_and(|it| !it.repeat) {
            story.first_taken.get_or_insert(now);
            errand.takers.retain(|it| it.0 != disk);
            errand.takers.push((disk, now.next_run));
        }
        match (visit, answer) {
            (Visit::Unanswered, _) | (_, Err(Refusal::NotSaved)) => errand.give_up_waiting(),
            (Visit::Bare, _) => {}
            (_, Ok(ack)) => {
                story.is_acknowledged = true;
                errand.delivery.acknowledged(ack);
            }
            (_, Err(Refusal::Unsettled)) => errand.delivery.unsettled(),
            (_, Err(Refusal::Undated)) if errand.delivery.undated() => {}
            (_, Err(refusal)) if refusal.is_temporary() => {}
            (_, Err(refusal)) => {
                errand.is_refused = true;
                if story.kind == MarkKind::Addition {
                    let station = self.marked.expect("it has marks");
                    (self.witness).flaw(station, format!("refused a mark: {refusal}"));
                }
            }
        }
        errand.request = None;
        errand.keep_receipt();
    }

    pub(super) fn hang_up_errands(&mut self, machine: usize) {
        let is_there = |it: &&mut Errand| it.request.is_some_and(|it| it.machine == machine);
        (self.errands.iter_mut().filter(is_there)).for_each(Errand::give_up_waiting);
    }

    /// The machine in service has told an outcome, perhaps of a run that it was a `member_of`.
    pub(super) fn owe_marks(&mut self, member_of: Option<Run>) {
        let disk = self.machine(0).0.disk;
        for mark in 0..self.marks() {
            let is_listed = self.lists(0, mark);
            let mut takers = self.errands[mark].takers.iter_mut();
            match (takers.find(|it| it.0 == disk), is_listed) {
                (Some((_, from)), Some(true)) => {
                    (self.witness).count("marks listed as dropped", *from < Run::MAX);
                    *from = Run::MAX;
                }
                (Some((_, from)), Some(false)) => {
                    (self.stories[mark].owed_in).extend(member_of.filter(|run| run >= from));
                }
                _ => {}
            }
        }
    }

    /// Whether `machine` lists `mark` as dropped, with its key and amount. A bad disk may not say.
    fn lists(&self, machine: usize, mark: usize) -> Option<bool> {
        let Host { node, store, .. } = self.machine(machine).1;
        let Input { key, change, .. } = self.stories[mark].input();
        let listed = node.inquiry(None).dropped(0, usize::MAX, store).ok()?;
        Some(
            listed
                .iter()
                .any(|it| (&it.key, it.change) == (&key, change)),
        )
    }

    /// Has each client go to the machine in service. Returns whether every addition had its last word.
    pub(super) fn finish_errands(&mut self) -> bool {
        for mark in (0..self.marks()).flat_map(|it| [it; 2]) {
            self.visit(mark, 0, Visit::Next);
            self.take_events();
        }
        let mut all = self.errands.iter().zip(&self.stories);
        let has_ended = |it: &Errand| it.is_refused || it.delivery.is_over();
        all.all(|(errand, story)| story.kind != MarkKind::Addition || has_ended(errand))
    }

    /// Repeats, with no date, each key that the machine in service lists as dropped, and plays a run that
    /// would count it. Random visits seldom meet one that another machine has had counted.
    pub fn repeat_dropped_keys(&mut self) {
        let dropped =
            Vec::from_iter((0..self.marks()).filter(|&it| self.lists(0, it) == Some(true)));
        for &mark in &dropped {
            self.visit(mark, 0, Visit::Bare);
            self.take_events();
            self.witness.count("dropped keys repeated bare", true);
        }
        if !dropped.is_empty() {
            self.play_run();
        }
    }

    /// What is wrong with the marks.
    pub(super) fn judge_marks(&self, seasons: &[Run]) -> Vec<String> {
        let judge = |station| MarkJudge {
            station,
            stories: &self.stories,
            decisions: &self.decisions,
            seasons,
        };
        (self.marked).map_or(Vec::new(), |station| judge(station).wrongs())
    }

    fn ask_after(&mut self, mark: usize, machine: usize, is_by_key: bool) {
        let (now, who) = (self.moment(), self.role(machine));
        let (Errand { delivery, .. }, host) = (&self.errands[mark], self.machine(machine).1);
        let receipt = delivery.receipt().expect("it has one").clone();
        let inquiry = host.node.inquiry(None);
        let (key, is_by_key) = (Some(delivery.key()), is_by_key && receipt.number.is_some());
        let tracked = match is_by_key {
            true => (inquiry.fate(receipt.first_run, key, &host.store)).map(|fate| Tracked {
                fate,
                receipt,
                resend: None,
            }),
            false => inquiry.track(receipt, key, &host.store),
        };
        let Ok(tracked) = tracked else {
            return;
        };
        if matches!(tracked.fate, Fate::Waiting { .. })
            && host.node.must_doubt_date(&tracked.receipt)
        {
            (self.host_mut(machine)).call(|node, _| node.doubt_date(&tracked.receipt));
        }
        let (fate, has_it) = (tracked.fate.clone(), self.has_taken(machine, mark));
        let digit = self.stories[mark].digit;
        let is_listed = self.lists(machine, mark);
        let is_first_log = self.away.is_empty() && self.machine(0).0.disk == 0;
        (self.witness).note(format_args!("machine {machine}, mark {digit}: {tracked:?}"));
        let (errand, story) = (&mut self.errands[mark], &mut self.stories[mark]);
        let was_sent_once = story.sendings.len() == 1;
        if !errand.delivery.is_over() && !is_by_key {
            errand.delivery.tracked(tracked);
            (self.witness).count(
                "marks that end counted",
                matches!(fate, Fate::Counted { .. }),
            );
            (self.witness).count(
                "marks that end unknown",
                matches!(fate, Fate::Unknown { .. }),
            );
            errand.keep_receipt();
        }
        let what = match fate {
            Fate::Waiting { .. } => return,
            Fate::Counted { .. } => "marks called counted",
            Fate::Lost { .. } => "marks called lost",
            Fate::Unknown { .. } => "marks called unknown",
        };
        let must_know = is_first_log || was_sent_once && has_it && is_listed == Some(false);
        if matches!(fate, Fate::Unknown { .. }) && must_know {
            let what = format!("could not tell the fate of mark {digit} on its sound disk");
            (self.witness).flaw(self.marked.expect("it has marks"), what);
        }
        self.witness.count(what, true);
        story.told.push((now, fate, who));
    }

    /// A client reads it from the status, and so needs a machine that is up and has a clock.
    fn next_run_at(&self, machine: usize) -> Option<Run> {
        let time = self.machine(machine).1.running()?.status().time?;
        Some(time.next_run())
    }

    fn moment(&mut self) -> Moment {
        self.moments += 1;
        Moment {
            order: self.moments,
            next_run: self.sim.time().next_run(),
        }
    }
}

impl Errand {
    fn give_up_waiting(&mut self) {
        if let Some(request) = self.request.take().filter(|it| it.visit != Visit::Bare) {
            self.delivery.unanswered(request.next_run);
            self.keep_receipt();
        }
    }

    fn keep_receipt(&mut self) {
        let latest = self.delivery.resume_with();
        (self.kept).extend(latest.filter(|it| self.kept.last() != Some(it)));
    }
}
