//! What a client does to have one input counted exactly once. [`Client`](crate::Client) does the IO.
//!
//! Every sending after the first carries what the first one knew: see [`Resend`].

use quiet_mesh_core::{Ack, Fate, Receipt, Resend, Run, Stamp, Tracked};
use serde::{Deserialize, Serialize};

use crate::Submission;
use crate::notes::Doubt;

/// One input on its way to being counted, whatever becomes of the station's disk.
///
/// A client that must outlast its own death saves it after each step, and before each sending saves
/// a copy that is [`Self::unanswered`]. So the fields' names are a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    submission: Submission,
    /// While there is one, the input is asked after and not sent.
    receipt: Option<Receipt>,
    /// The receipt that it was resumed with, until the station has answered the submission.
    earlier: Option<Receipt>,
    /// The receipt of the last acknowledgement that came to nothing.
    lost: Option<Receipt>,
    /// Whether an earlier process may have sent it again since `receipt` was given.
    may_be_replaced: bool,
    /// Whether the station has acknowledged the input since it was last lost.
    is_held: bool,
    is_repeat: bool,
    fate: Option<Fate>,
    /// When it was last sent.
    last_sent: Option<Stamp>,
    /// What the status gave before that sending.
    #[serde(default)]
    resend: Option<Resend>,
    /// If it began before the station could date it: no earlier run was the next then.
    #[serde(skip)]
    pub(crate) waited_from: Option<Run>,
    #[serde(default, rename = "notes")]
    pub(crate) noting: Noting,
}

/// How a delivery stands with its client's [notes](crate::Client::with_notes).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Noting {
    /// Whether its next sending must be noted.
    pub is_due: bool,
    /// How many of its key's lines it has seen.
    pub lines: usize,
    pub error: Option<String>,
    /// Whether the submission says if it is unsure. Up to 0.16.0 only this did, by being false.
    #[serde(default, rename = "is_sure")]
    pub is_marked: bool,
    /// Whether the key is random, so that no earlier process can have sent it.
    #[serde(skip)]
    pub is_new: bool,
    /// Why its last sending was [unsure](Submission::unsure).
    #[serde(skip)]
    pub doubt: Option<Doubt>,
    /// Whether it has waited for its station, and no earlier process had.
    #[serde(skip)]
    pub is_first_wait: bool,
}

impl Delivery {
    /// Begins a delivery. A submission with no key gets a random one. A tally's key that it does not date is
    /// [unsure](Submission::unsure), until the notes or its caller [vouch for it](Self::vouched_for).
    pub fn new(mut submission: Submission) -> Self {
        let random = || uuid::Uuid::new_v4().simple().to_string();
        let noting = Noting {
            is_due: submission.key.is_some(),
            is_new: submission.key.is_none(),
            is_marked: true,
            ..Noting::default()
        };
        let is_dated = submission.unanswered.or(submission.replaces).is_some();
        submission.unsure |= submission.add.is_some() && !noting.is_new && !is_dated;
        submission.key.get_or_insert_with(random);
        Delivery {
            submission,
            receipt: None,
            earlier: None,
            lost: None,
            may_be_replaced: false,
            is_held: false,
            is_repeat: false,
            fate: None,
            last_sent: None,
            resend: None,
            waited_from: None,
            noting,
        }
    }

    /// Has a random key noted too, for a program that shows it to its user.
    pub fn noted(mut self) -> Self {
        self.noting.is_due = true;
        self
    }

    /// Whether it is a correction that nothing has tied to a season yet.
    pub(crate) fn needs_date(&self) -> bool {
        let is_dated = self.submission.date.is_some() || self.earlier.is_some();
        self.submission.is_correction() && self.last_sent.is_none() && !is_dated
    }

    /// Dates it by its wait, unless an earlier sending has.
    pub(crate) fn date_by_wait(&mut self, date: Option<&Receipt>) {
        if self.needs_date() {
            self.submission.keep_date(date);
        }
    }

    /// Whether nothing but its notes could tell that an earlier process has sent its key.
    pub(crate) fn needs_notes(&self) -> bool {
        !self.noting.is_new && self.last_sent.is_none() && self.submission.unanswered.is_none()
    }

    /// Goes on with an earlier delivery, from its [`Self::resume_with`].
    ///
    /// The input is first sent as one that was unanswered. So the station says whether its disk has
    /// this very input, and takes it only if no run can have counted it.
    pub fn resume(mut submission: Submission, mut receipt: Receipt) -> Self {
        submission.keep_date(receipt.take_wait().map(Receipt::unanswered).as_ref());
        // A station that does not go by the receipt must take it to have been sent before any run.
        submission.unanswered = Some(receipt.number.map_or(receipt.since().run, |_| 0));
        submission.receipt = receipt.number.map(|_| receipt.clone());
        submission.epoch =
            Some(receipt.since().epoch).filter(|&it| it > 0 && receipt.number.is_none());
        if receipt.number.is_none() {
            submission.take_date(Some(&receipt), true);
        }
        Delivery {
            earlier: Some(receipt),
            may_be_replaced: true,
            is_repeat: true,
            ..Delivery::new(submission)
        }
    }

    /// Another process may have sent the input too, at any time from the `first` sending on. So may a
    /// later state of this delivery, if it comes from a backup.
    pub fn may_have_been_sent(&mut self, first: &Resend) {
        self.was_noted(first, false);
    }

    /// The same. An old disk can date a later sending earlier, so it may not be known that this one `is_first`.
    pub fn was_noted(&mut self, first: &Resend, is_first: bool) {
        let submission = &mut self.submission;
        if submission.replaces.is_none() {
            submission.take_date(first.date.as_ref(), is_first);
        }
        // One sending can have the earlier run, and the other the earlier epoch.
        let own_epoch = submission.unanswered.map(|_| submission.epoch.unwrap_or(0));
        let epoch = own_epoch.map_or(first.epoch, |it| it.min(first.epoch));
        let run = (submission.unanswered).map_or(first.unanswered, |it| it.min(first.unanswered));
        (submission.unanswered, submission.epoch) = (Some(run), Some(epoch).filter(|&it| it > 0));
        submission.keep_date(first.date.as_ref());
        self.may_be_replaced = true;
    }

    /// What to send, whenever there is no [`Self::receipt`] to ask with.
    pub fn submission(&self) -> &Submission {
        &self.submission
    }

    /// The same for a station that `has_lapse` in its status, which must hear that the key is new.
    pub fn to_send(&self, has_lapse: bool) -> Submission {
        let mut sent = self.submission.clone();
        if has_lapse && !sent.unsure && !sent.has_place() && sent.date.is_none() {
            sent.date = (self.resend.clone()).and_then(|it| it.date.map(Box::new));
        }
        sent.unsure &= sent.date.is_some() || sent.unanswered.or(sent.replaces).is_some();
        sent
    }

    /// Its caller would know of any earlier sending of its key, and has told it.
    pub fn vouched_for(mut self) -> Self {
        self.vouch();
        self
    }

    /// Brings over the doubt of a delivery that an earlier release has saved.
    pub(crate) fn mark_if_unsure(&mut self) {
        let submission = &mut self.submission;
        if !std::mem::replace(&mut self.noting.is_marked, true) {
            let is_dated = submission.unanswered.or(submission.replaces).is_some();
            submission.unsure |= submission.add.is_some() && !is_dated;
        }
    }

    pub(crate) fn vouch(&mut self) {
        (self.submission.unsure, self.noting.is_marked) = (false, true);
    }

    /// The station has said `undated`. Returns whether the key is known to be new, so that it can be sent again.
    pub fn undated(&mut self) -> bool {
        let now = self.resend.clone().filter(|_| !self.submission.unsure);
        now.inspect(|it| self.may_have_been_sent(it)).is_some()
    }

    /// The input's key.
    pub fn key(&self) -> &str {
        self.submission.key.as_deref().expect("`new` gives a key")
    }

    /// Why the key could not be [noted](crate::Client::with_notes). Only a [resumed](Self::resume)
    /// delivery can then repeat it safely.
    pub fn unnoted(&self) -> Option<&str> {
        self.noting.error.as_deref()
    }

    /// What to note before its next sending, for which the status gives `resend`.
    pub(crate) fn to_note(&self, resend: Option<&Resend>) -> Option<Resend> {
        let resumed = self.earlier.as_ref().map(|it| Resend {
            unanswered: it.since().run,
            epoch: it.since().epoch,
            date: Some(self.wait().map_or(it.clone(), Receipt::unanswered)),
        });
        resumed.or(resend.cloned()).filter(|_| self.noting.is_due)
    }

    /// What to ask for the input's fate with.
    pub fn receipt(&self) -> Option<&Receipt> {
        self.receipt.as_ref()
    }

    /// What to keep beside the key, to [resume](Self::resume) later. None if the key alone will do.
    pub fn resume_with(&self) -> Option<Receipt> {
        let mut told = [&self.receipt, &self.earlier, &self.lost]
            .into_iter()
            .flatten();
        // Resuming from a date would vouch for its key.
        if self.submission.unsure {
            return None;
        }
        // A wait dates the season, but is no sending.
        if let Some(run) = self.wait().filter(|_| told.all(|it| it.number.is_none()))
            && let Some(Resend {
                unanswered, epoch, ..
            }) = self.resend
        {
            let sent = Receipt::sent(Stamp {
                epoch,
                run: unanswered,
            });
            return Some(self.stand_in().unwrap_or(sent).after_wait(run));
        }
        // Only a receipt with a number keeps a lost reading from going over a newer one.
        // Of the others, the earliest keeps that or a correction in its place.
        let mut next = self.clone();
        next.date(None);
        let dated = next.submission;
        let mut date = dated.date.map(|it| *it);
        if !dated.first_date {
            date.iter_mut().for_each(Receipt::forget_leap);
        }
        let known = [&date, &self.receipt, &self.earlier, &self.lost]
            .into_iter()
            .flatten();
        let receipt = known.min_by_key(|it| it.number.is_none().then_some(it.first_run));
        receipt.cloned().or_else(|| self.stand_in())
    }

    /// The run of a correction's date, if no status gave that.
    fn wait(&self) -> Option<Run> {
        let date = self.submission.date.as_deref()?;
        let is_bare = *date == Receipt::unanswered(date.first_run);
        (is_bare && self.submission.is_correction()).then_some(date.first_run)
    }

    /// What stands for the receipt of an input that got no answer.
    fn stand_in(&self) -> Option<Receipt> {
        let (epoch, run) = (self.submission.epoch, self.submission.unanswered?);
        Some(epoch.map_or(Receipt::unanswered(run), |epoch| {
            Receipt::sent(Stamp { epoch, run })
        }))
    }

    /// The acknowledgement, if the station has given one since the input was last lost, or has had
    /// the last word.
    pub fn ack(&self) -> Option<Ack> {
        let receipt = self.receipt.clone().filter(|it| it.number.is_some())?;
        (self.is_held || self.is_over()).then(|| Ack::new(receipt, self.is_repeat))
    }

    /// The season that the station was in just before the last sending. No earlier one can count that sending.
    pub fn season(&self) -> Option<u32> {
        self.resend.as_ref()?.date.as_ref()?.season()
    }

    /// What the station last said of the input.
    pub fn fate(&self) -> Option<&Fate> {
        self.fate.as_ref()
    }

    /// Whether the input is counted, or the station cannot tell. Nothing more is sent.
    pub fn is_over(&self) -> bool {
        matches!(self.fate, Some(Fate::Counted { .. } | Fate::Unknown { .. }))
    }

    /// The station has acknowledged the submission.
    pub fn acknowledged(&mut self, ack: Ack) {
        // The client's own receipt has seen more, and an old disk may answer for an older attempt.
        let is_better = |own: &Receipt| {
            own.number == ack.receipt.number || ack.repeat && own.first_run > ack.first_run
        };
        let mut own = self.earlier.take().filter(|it| it.number.is_some());
        // The process that saved it may have sent the input to another machine since.
        if let Some((receipt, now)) = own.as_mut().zip(self.last_sent) {
            receipt.sent_again(now);
        }
        self.receipt = own.filter(is_better).or(Some(ack.receipt));
        (self.is_held, self.is_repeat, self.fate) = (true, ack.repeat, None);
        // The station has decided.
        self.vouch();
    }

    /// The submission is about to be sent. `now` has the status's `epoch`, and the next run to start.
    pub fn sending(&mut self, now: Stamp) {
        self.last_sent = Some(now);
    }

    /// The status that was read for this sending has `resend`. Any earlier one now dates the submission.
    pub fn date(&mut self, resend: Option<Resend>) {
        let (submission, date) = (&mut self.submission, resend.clone().and_then(|it| it.date));
        let earlier = std::mem::replace(&mut self.resend, resend).and_then(|it| it.date);
        match (&submission.date, submission.has_place()) {
            (None, true) => submission.take_date(earlier.as_ref(), submission.receipt.is_none()),
            (None, false) if submission.unanswered.is_none() => {
                submission.take_date(date.as_ref(), true)
            }
            // An old disk is sure only of an old run. Only a clock that has gone back puts the first date in doubt.
            _ => {
                let first = submission.date.as_ref().map(|it| it.since().run);
                let is_behind = |it: &Receipt| {
                    first.is_none_or(|run| it.leap().unwrap_or(it.since().run) < run)
                };
                submission.keep_date(earlier.filter(is_behind).as_ref())
            }
        }
    }

    /// The submission got no answer, or `not-saved`. Before it was sent, `next_run` had not started.
    pub fn unanswered(&mut self, next_run: Run) {
        if self.submission.unanswered.is_none() {
            let sure_run = self.resend.as_ref().map_or(next_run, |it| it.unanswered);
            self.submission.unanswered = Some(next_run.min(sure_run));
            self.submission.epoch = self.last_sent.map(|it| it.epoch).filter(|&it| it > 0);
        }
    }

    /// The station has said `unsettled`, or can take no input and may still tell a fate.
    pub fn unsettled(&mut self) {
        // A first sending is unsettled if the station has dropped an earlier input with its key.
        // That may have been sent at any time.
        let stand_in = self.stand_in().unwrap_or(Receipt::unanswered(0));
        self.receipt = self.earlier.take().or(Some(stand_in));
        if let Some((receipt, now)) = self.receipt.as_mut().zip(self.last_sent) {
            receipt.sent_again(now);
        }
    }

    /// Whether it was resumed with an acknowledged input, whose fate is yet to be asked for.
    pub(crate) fn is_being_looked_up(&self) -> bool {
        self.earlier.as_ref().is_some_and(|it| it.number.is_some())
    }

    /// The station has told the fate of [`Self::receipt`].
    pub fn tracked(
        &mut self,
        Tracked {
            fate,
            receipt,
            resend,
        }: Tracked,
    ) {
        if let Fate::Lost { .. } = fate {
            let (submission, lost) = (
                &mut self.submission,
                receipt.number.map(|_| receipt.first_run),
            );
            submission.replaces = submission.replaces.max(Some(receipt.first_run));
            // The first loss keeps a reading in its place, and a correction in its season.
            if lost.is_none() {
                submission.keep_date(Some(&receipt));
            } else if submission.has_place() {
                submission.receipt.take_if(|it| it.number.is_none());
                submission.receipt.get_or_insert(receipt.clone());
            }
            // No input is known to be lost before its first run has ended.
            let may_be_replaced = std::mem::take(&mut self.may_be_replaced);
            let replaced = lost.filter(|_| may_be_replaced).map(|run| run + 1);
            if let Some(date) = resend.as_ref().and_then(|it| it.date.as_ref())
                && !submission.has_place()
            {
                submission.take_date(Some(date), false);
            }
            let told = resend.as_ref().map(|it| it.unanswered);
            submission.unanswered = told.into_iter().chain(replaced).min();
            submission.epoch =
                (resend.map(|it| it.epoch)).filter(|&it| it > 0 && replaced.is_none());
            self.lost = lost.and(Some(receipt)).or(self.lost.take());
            (self.receipt, self.is_held) = (None, false);
            self.noting.is_due = true;
        } else {
            self.receipt = Some(receipt);
        }
        self.fate = Some(fate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_correction_that_is_lost_twice_is_sent_with_its_first_receipt() {
        let mut delivery = Delivery::new(Submission {
            add: Some(-5),
            ..Submission::add(0)
        });
        for run in [7, 14] {
            let receipt = format!("{run}-00000000000000ab-0").parse().unwrap();
            let fate = Fate::Lost { run };
            delivery.tracked(Tracked {
                fate,
                receipt,
                resend: None,
            });
        }
        let sent = delivery.submission();
        let first_run = sent.receipt.as_ref().map(|it| it.first_run);
        assert_eq!((sent.replaces, first_run), (Some(14), Some(7)));
    }

    #[test]
    fn no_date_vouches_for_a_key_that_is_in_doubt() {
        let since = Stamp { epoch: 0, run: 3 };
        let mut date = Receipt::sent(since);
        date.set_since(since, Some(9));
        let resend = Resend {
            unanswered: 3,
            epoch: 0,
            date: Some(date),
        };
        for is_sure in [false, true] {
            let mut both =
                [Submission::add(5), Submission::subtract(5)].map(|it| Delivery::new(it.key("k")));
            for delivery in &mut both {
                delivery.submission.unsure &= !is_sure;
                delivery.date(Some(resend.clone()));
                assert_eq!(delivery.resume_with().is_some(), is_sure);
            }
            assert_eq!(both[0].to_send(true).unsure, !is_sure);
        }
    }

    #[test]
    fn a_spare_s_date_does_not_hide_a_sending_in_an_earlier_epoch() {
        let resend = |epoch, run| Resend {
            unanswered: run,
            epoch,
            date: Some(Receipt::sent(Stamp { epoch, run })),
        };
        let mut delivery = Delivery::new(Submission::subtract(5));
        delivery.may_have_been_sent(&resend(3, 6));
        delivery.may_have_been_sent(&resend(4, 2));
        let (sent, since) = (delivery.submission(), Stamp { epoch: 3, run: 2 });
        assert_eq!((sent.epoch, sent.unanswered), (Some(3), Some(2)));
        assert_eq!(delivery.resume_with().unwrap().since(), since);
    }

    #[test]
    fn a_correction_keeps_its_date_at_an_old_image_unless_the_clock_has_gone_back() {
        let resend = |run, clock| {
            let since = Stamp { epoch: 0, run };
            let mut date = Receipt::sent(since);
            date.set_since(since, Some(clock));
            Some(Resend {
                unanswered: run,
                epoch: 0,
                date: Some(date),
            })
        };
        for (clock, kept) in [(88, 87), (80, 71)] {
            let mut delivery = Delivery::new(Submission::subtract(5));
            for status in [resend(87, 87), resend(71, clock), resend(71, clock)] {
                delivery.date(status);
            }
            assert_eq!(
                delivery.submission().date.as_ref().unwrap().since().run,
                kept
            );
        }
    }

    #[test]
    fn a_correction_that_is_unanswered_twice_resumes_from_its_first_sending() {
        let mut delivery = Delivery::new(Submission {
            add: Some(-5),
            ..Submission::add(0)
        });
        delivery.unanswered(7);
        delivery.unsettled();
        let (fate, receipt) = (Fate::Lost { run: 8 }, Receipt::unanswered(7));
        delivery.tracked(Tracked {
            fate,
            receipt,
            resend: None,
        });
        delivery.unanswered(14);
        delivery.unsettled();
        assert_eq!(delivery.resume_with(), Some(Receipt::unanswered(7)));
    }
}
