//! Totals, additions and corrections in one tally, against a model of what their senders meant.
//!
//! The writer's samples are the tally's lowest bits. Each other amount has two bits of its own, so every sum
//! shows how often it has each. Any message can come again at any time, also with no date.

use quiet_mesh_client::{Delivery, Submission};
use quiet_mesh_core::TotalFate;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::totals::total_of;
use crate::*;

const SAMPLE_BITS: u32 = 9;
const MOST_AMOUNTS: usize = 11;

/// An addition, or a mistake in a total.
struct Amount {
    /// The run from which it was told to be counted.
    counted: Option<Run>,
    addition: Option<Errand>,
    correction: Option<Errand>,
    /// The season in which it was first sent.
    season: u32,
}

/// Why a play stops early.
#[derive(Debug)]
enum End {
    Wrong(String),
    /// A correction has rightly gone into a new season with additions that cover it. Their bits are then mingled.
    Carried,
}

struct Errand {
    delivery: Delivery,
    is_refused: bool,
    /// The run that was next when it was last called lost.
    lost_before: Option<usize>,
}

#[derive(Default)]
struct Writer {
    samples: u32,
    /// The rest of its count: what it took from the tally with `revision`, and its mistakes since.
    rest: u32,
    revision: u32,
    /// How many samples it was told are counted.
    told: u32,
}

struct Play {
    fleet: Fleet,
    writer: Writer,
    amounts: Vec<Amount>,
    /// All that has been sent in this season.
    messages: Vec<Input>,
    /// The season of each run so far.
    seasons: Vec<u32>,
    /// Whether the writer takes a refusal's revision, but not its tally.
    is_careless: bool,
    /// The last run's.
    sum: u32,
    /// The keys of which a late copy was taken as new. One sending of those may be lost, and another counted.
    copied: Vec<String>,
}

fn value_of(nth: usize) -> u32 {
    1 << (SAMPLE_BITS + 2 * nth as u32)
}

impl Errand {
    fn new(amount: i64) -> Self {
        let submission = Submission::from(&by(amount).key(amount.to_string()));
        Errand {
            delivery: Delivery::new(submission).vouched_for(),
            is_refused: false,
            lost_before: None,
        }
    }

    fn counted(&self) -> Option<Run> {
        match self.delivery.fate()? {
            Fate::Counted { run } => Some(*run),
            _ => None,
        }
    }

    /// One step of the client library. Returns what it has sent.
    fn advance(&mut self, fleet: &mut Fleet) -> Option<Input> {
        let delivery = &mut self.delivery;
        if self.is_refused || delivery.is_over() {
            return None;
        } else if let Some(receipt) = delivery.receipt() {
            delivery.tracked(fleet.ask(receipt, Some(delivery.key())));
            if let Some(Fate::Lost { .. }) = delivery.fate() {
                self.lost_before = Some(fleet.next_run() as usize);
            }
            return None;
        }
        let (node, run) = (&fleet.0[X].node, fleet.next_run());
        let epoch = fleet.0.fleet().epoch();
        delivery.sending(Stamp { epoch, run });
        delivery.date(node.resend());
        let input = Input::try_from(&delivery.to_send(node.lapse().is_some())).unwrap();
        match fleet.offer_as_it_is(input.clone()) {
            Ok(ack) => delivery.acknowledged(ack),
            Err(Refusal::Unsettled) => delivery.unsettled(),
            Err(Refusal::Undated) => assert!(delivery.undated()),
            Err(refusal) => self.is_refused = !refusal.is_temporary(),
        }
        // A copy of it may yet arrive, so it has not had all its answers.
        delivery.unanswered(run);
        Some(input)
    }
}

impl Play {
    fn season(&self) -> u32 {
        self.fleet.0.fleet().season()
    }

    fn write(&mut self) {
        let (season, writer) = (self.season(), &mut self.writer);
        let total = total_of(season, writer.samples + writer.rest, writer.revision);
        match self.fleet.offer_total(&total) {
            Ok(report) if report.fate == TotalFate::Counted => {
                // A greater total that it has since withdrawn may stand for this one.
                if report.counted % (1 << SAMPLE_BITS) >= writer.samples {
                    writer.told = writer.samples;
                }
                let amounts = self.amounts.iter_mut().enumerate();
                for (_, it) in
                    amounts.filter(|it| writer.rest & report.counted & value_of(it.0) != 0)
                {
                    it.counted = it.counted.or(report.run);
                }
            }
            Err(Refusal::TallyChanged { tally, revision }) => {
                writer.revision = revision;
                if !self.is_careless {
                    writer.rest = tally >> SAMPLE_BITS << SAMPLE_BITS;
                }
            }
            answer => assert!(answer.err().is_none_or(|it| it.is_temporary())),
        }
        self.messages.push(total);
    }

    fn advance_errands(&mut self) {
        for it in &mut self.amounts {
            let errands = (it.addition.iter_mut()).chain(&mut it.correction);
            (self.messages).extend(errands.filter_map(|it| it.advance(&mut self.fleet)));
            it.counted = it
                .counted
                .or(it.addition.as_ref().and_then(Errand::counted));
        }
    }

    fn add_amount(&mut self, is_mistake: bool) {
        if self.amounts.len() == MOST_AMOUNTS {
            return;
        }
        let value = value_of(self.amounts.len());
        self.writer.rest += value * u32::from(is_mistake);
        self.amounts.push(Amount {
            counted: None,
            addition: (!is_mistake).then(|| Errand::new(value.into())),
            correction: None,
            season: self.season(),
        });
    }

    fn correct(&mut self) {
        let season = self.season();
        let is_in_tally = |it: &Amount| {
            it.counted
                .is_some_and(|run| self.seasons[run as usize] == season)
        };
        if let Some(nth) =
            (self.amounts.iter()).position(|it| is_in_tally(it) && it.correction.is_none())
        {
            self.amounts[nth].correction = Some(Errand::new(-i64::from(value_of(nth))));
            self.advance_errands();
        }
    }

    /// Plays a run, and holds its sum against all that the senders have been told.
    fn play_run(&mut self) -> Result<(), End> {
        let sum = self.fleet.play(1) as u32;
        let lost = self.judge_losses();
        self.seasons.push(self.season());
        self.sum = sum;
        (lost.and(self.judge(sum))).map_err(|wrong| match self.has_carried_corrections(sum) {
            true => End::Carried,
            false => End::Wrong(wrong),
        })
    }

    /// Nothing that is called lost may be in the last run's sum.
    fn judge_losses(&self) -> Result<(), String> {
        let is_lost = |it: &Option<Errand>| {
            it.as_ref().is_some_and(|it| {
                it.lost_before == Some(self.seasons.len())
                    && !self.copied.iter().any(|key| key == it.delivery.key())
            })
        };
        let amounts = self.amounts.iter().enumerate();
        for (nth, it) in amounts.filter(|it| Some(&it.1.season) == self.seasons.last()) {
            let is_in_sum = self.sum & value_of(nth) != 0;
            let is_corrected = it.addition.is_some() && !is_in_sum;
            if is_lost(&it.addition) && is_in_sum || is_lost(&it.correction) && is_corrected {
                return Err(format!("{:#x} has what was lost of amount {nth}", self.sum));
            }
        }
        Ok(())
    }

    /// Whether `sum` is right but for corrections of an earlier season, which additions of that season cover.
    fn has_carried_corrections(&self, sum: u32) -> bool {
        let (mut corrections, mut additions) = (0, 0);
        for (nth, it) in self
            .amounts
            .iter()
            .enumerate()
            .filter(|it| it.1.season < self.season())
        {
            let was_counted_before = |errand: &Errand| {
                (errand.counted()).is_some_and(|run| self.seasons[run as usize] < self.season())
            };
            let may_go_on = |it: &&Errand| !it.is_refused && !was_counted_before(it);
            corrections |= it
                .correction
                .as_ref()
                .filter(may_go_on)
                .map_or(0, |_| value_of(nth));
            additions |= it
                .addition
                .as_ref()
                .filter(may_go_on)
                .map_or(0, |_| value_of(nth));
        }
        let next_subset = |&set: &u32| set.checked_sub(1).map(|it| it & corrections);
        std::iter::successors(Some(corrections), next_subset)
            .any(|taken| (sum + taken) & additions >= taken && self.judge(sum + taken).is_ok())
    }

    fn judge(&self, sum: u32) -> Result<(), String> {
        let season = self.season();
        let samples = sum % (1 << SAMPLE_BITS);
        if !(self.writer.told..=self.writer.samples).contains(&samples) {
            return Err(format!("{sum:#x} has {samples} samples"));
        }
        for nth in 0..MOST_AMOUNTS {
            let allowed = match self.amounts.get(nth) {
                None => 0..=0,
                Some(Amount { counted: None, .. }) => 0..=1,
                Some(Amount {
                    counted: Some(run), ..
                }) if self.seasons[*run as usize] < season => 0..=0,
                Some(Amount {
                    correction: None, ..
                }) => 1..=1,
                Some(Amount {
                    correction: Some(it),
                    ..
                }) => 0..=u32::from(it.counted().is_none()),
            };
            if !allowed.contains(&(sum / value_of(nth) % 4)) {
                return Err(format!(
                    "{sum:#x} has amount {nth} other than {allowed:?} times"
                ));
            }
        }
        Ok(())
    }

    fn repeat(&mut self, rng: &mut SmallRng) {
        if !self.messages.is_empty() {
            let mut copy = self.messages[rng.random_range(0..self.messages.len())].clone();
            if let Some(key) = copy.key.clone().filter(|_| rng.random()) {
                copy = Input::new("tally", copy.change).key(key);
            }
            let key = copy.key.clone();
            let is_taken = self.fleet.offer_as_it_is(copy).is_ok_and(|it| !it.repeat);
            self.copied.extend(key.filter(|_| is_taken));
        }
    }
}

/// Returns how many corrections were counted.
fn play(seed: u64, is_careless: bool) -> Result<usize, End> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut it = Play {
        fleet: Fleet::unplayed(),
        writer: Writer::default(),
        amounts: Vec::new(),
        messages: Vec::new(),
        seasons: Vec::new(),
        is_careless,
        sum: 0,
        copied: Vec::new(),
    };
    let mut images = vec![it.fleet.0[X].store.clone()];
    for _ in 0..80 {
        match rng.random_range(0..32) {
            0..5 => {
                it.writer.samples += rng.random_range(0..6);
                it.write();
            }
            5..8 => it.add_amount(rng.random_ratio(1, 3)),
            8..10 => it.correct(),
            10..15 => it.advance_errands(),
            15..19 => it.repeat(&mut rng),
            19 => images.push(it.fleet.0[X].store.clone()),
            20 => {
                let own_entry = [Kept, Lost][rng.random_range(0..2)];
                (it.fleet).put_back(X, &images[rng.random_range(0..images.len())], own_entry);
            }
            21 => match rng.random_range(0..3) {
                0 => it.fleet.wipe(Lost),
                1 => it.fleet.restart(X),
                _ => {
                    it.fleet.swap_hardware();
                    images = vec![it.fleet.0[X].store.clone()];
                }
            },
            22 => it.fleet.cut_off(rng.random_ratio(1, 3)),
            23 if rng.random_ratio(1, 3) => {
                it.fleet.new_season();
                // A key with no date is promised only in its season.
                it.messages.retain(|it| it.key.is_none());
                it.writer = Writer::default();
            }
            _ => it.play_run()?,
        }
    }
    it.fleet.cut_off(false);
    for _ in 0..20 {
        it.advance_errands();
        it.write();
        it.play_run()?;
    }
    if it.writer.told < it.writer.samples {
        return Err(End::Wrong("the writer's last total is not counted".into()));
    }
    let corrections = it.amounts.iter().filter_map(|it| it.correction.as_ref());
    Ok(corrections.filter(|it| it.counted().is_some()).count())
}

#[test]
fn every_sum_is_what_its_senders_meant_in_any_order_and_through_any_loss() {
    let seeds = std::env::var("SEEDS").map_or(120, |it| it.parse().unwrap());
    let played = |seed| match play(seed, false) {
        Ok(corrections) => corrections,
        Err(End::Carried) => 0,
        Err(End::Wrong(why)) => panic!("seed {seed}: {why}"),
    };
    assert!((0..seeds).map(played).sum::<usize>() > 50);
}

#[test]
fn the_model_catches_a_writer_that_does_not_count_on_from_the_tally() {
    assert!((0..20).any(|seed| matches!(play(seed, true), Err(End::Wrong(_)))));
}
