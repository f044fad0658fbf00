//! What a run's key decides, for any mesh.
//!
//! Under every schedule a slot draws one of some packings, in which each station has one duty. The
//! apertures, packings and duties are the stations' own. The slots' draws have the same law as
//! theirs, and are made packing by packing, which is what makes a run cheap.

use std::array::from_fn;

use quiet_mesh_core::{
    ApertureDuty, ApertureRules, ApertureRun, ApertureTuning, Class, ContentionLevel, FULL_RANGE,
    Keys, Place, Role, Run, ScheduleKind, Site, Timing, aloha_share, insecure_secret,
};
use rand::prelude::*;
use rand_distr::Binomial;

use super::coins::Coins;
use crate::features::{PARTS, Slots};
use crate::world::Subject;

/// The coins have a column for every 256 slots, within these bounds.
const COLUMNS: [usize; 2] = [1 << 9, 1 << 13];

/// What a station does in each packing: it speaks if its coin shows heads, and covers if not. All
/// are empty if it keeps off the air.
#[derive(Clone, Default)]
pub(super) struct Duties {
    pub coins: Vec<Coin>,
    /// The range of its frame, or 0 for none.
    pub frames: Vec<u16>,
    /// The range of its cover, or 0 for none.
    pub covers: Vec<u16>,
}

/// The id of the aperture at whose level a coin is tossed, or one of the constants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Coin(u32);

impl Coin {
    pub const HEADS: Coin = Coin(u32::MAX);
    pub const TAILS: Coin = Coin(u32::MAX - 1);
    /// Tossed at a level that the whole slot shares.
    pub const SHARED: Coin = Coin(u32::MAX - 2);
}

pub(super) struct RunKey {
    source: Source,
    rule: Rule,
    /// For each packing, the slots that draw it.
    pub slots: Vec<Vec<Slots>>,
    pub coins: Coins,
}

/// All that a key follows from.
#[derive(PartialEq)]
struct Source {
    class: Class,
    apertures: Option<(Site, ApertureTuning)>,
    seeds: [u64; 2],
}

enum Rule {
    /// A packing for each speaker. Each other station covers, at a uniform level.
    OneSpeaker,
    /// One packing, and one level.
    Aloha,
    Apertures(Box<ApertureRules>, ApertureRun),
}

impl RunKey {
    /// A subject's key for a run. It is `last` again if that is the same.
    pub fn of<'a>(subject: &Subject, run: Run, last: &'a mut Option<RunKey>) -> &'a mut RunKey {
        let source = Source {
            class: subject.scenario.class.clone(),
            apertures: subject.apertures(run),
            seeds: subject.key_seeds(run),
        };
        last.take_if(|key| key.source != source);
        last.get_or_insert_with(|| RunKey::new(source))
    }

    fn new(source: Source) -> Self {
        let (class, [key_seed, slot_seed]) = (&source.class, source.seeds);
        let timing = Timing::of(class);
        let (rule, shares) = match &source.apertures {
            Some((site, tuning)) => {
                let key = Keys::new(&insecure_secret(key_seed), 0).schedule_key(0);
                let key = key.expect("the keys are at run 0");
                let rules = ApertureRules::tuned(class, site, *tuning);
                let (run, shares) = (rules.run(&key), shares(&rules, &key, &timing));
                (Rule::Apertures(rules.into(), run), shares)
            }
            None if class.schedule == ScheduleKind::Aloha => (Rule::Aloha, vec![[1.0; PARTS]]),
            None => (Rule::OneSpeaker, vec![[1.0; PARTS]; class.stations]),
        };
        let mut rng = SmallRng::seed_from_u64(slot_seed);
        let slots = deal(timing.slots_per_run, &shares, &mut rng);
        let words: usize = slots.iter().map(Vec::len).sum();
        let probability = f64::from(aloha_share(class)) / f64::from(u32::MAX);
        let levels = match &rule {
            Rule::OneSpeaker => &[][..],
            Rule::Aloha => &[ContentionLevel {
                share: 1.0,
                probability,
            }],
            Rule::Apertures(rules, _) => rules.levels(),
        };
        let coins = Coins::new(levels, words.clamp(COLUMNS[0], COLUMNS[1]), rng);
        RunKey {
            source,
            rule,
            slots,
            coins,
        }
    }

    pub fn duties(&self, subject: &Subject, id: usize, fix: Place) -> Duties {
        let role = subject.scenario.stations[id].role;
        let (coins, frames, covers) = match &self.rule {
            _ if role == Role::Retired => Default::default(),
            Rule::OneSpeaker => {
                let duty = |speaker| match speaker == id {
                    true => (Coin::HEADS, FULL_RANGE, 0),
                    false => (Coin::SHARED, 0, FULL_RANGE),
                };
                (0..self.slots.len()).map(duty).collect()
            }
            Rule::Aloha => (vec![Coin::SHARED], vec![FULL_RANGE], vec![0]),
            Rule::Apertures(rules, run) => {
                let duty = |it: ApertureDuty| match it.contends {
                    None => (Coin::TAILS, 0, it.cover),
                    Some(_) if rules.tuning().shared_level => (Coin::SHARED, FULL_RANGE, it.cover),
                    Some(aperture) => (Coin(aperture), FULL_RANGE, it.cover),
                };
                let duties = rules.standpoint(role, fix).map(|at| rules.duties(run, &at));
                duties.unwrap_or_default().into_iter().map(duty).collect()
            }
        };
        Duties {
            coins,
            frames,
            covers,
        }
    }
}

/// How often each packing is drawn in each part of the run, from some of the part's blocks.
fn shares(rules: &ApertureRules, key: &[u8; 32], timing: &Timing) -> Vec<[f64; PARTS]> {
    const SAMPLES: usize = 8 * PARTS;
    let mut shares = vec![[0.0; PARTS]; rules.tuning().packings];
    for sample in 0..SAMPLES {
        let block = (2 * sample as u64 + 1) * timing.blocks_per_run() / (2 * SAMPLES as u64);
        let tickets = rules.tickets(key, block);
        for &packing in &tickets {
            shares[usize::from(packing)][sample * PARTS / SAMPLES] += 1.0 / tickets.len() as f64;
        }
    }
    shares
}

/// Deals each part's slots to the packings at random, in proportion to their shares.
fn deal(slots: u64, shares: &[[f64; PARTS]], rng: &mut SmallRng) -> Vec<Vec<Slots>> {
    let mut left = [slots / PARTS as u64; PARTS];
    let mut shares_left: [f64; PARTS] = from_fn(|part| shares.iter().map(|it| it[part]).sum());
    let hand = |share: &[f64; PARTS]| {
        let counts: [u64; PARTS] = from_fn(|part| {
            let (left, share_left) = (&mut left[part], &mut shares_left[part]);
            let law = Binomial::new(*left, share[part] / share_left.max(share[part]).max(1e-9));
            *share_left -= share[part];
            let count = law.expect("it is a probability").sample(rng);
            *left -= count;
            count
        });
        let ones = |count: u64| ((1u128 << count.min(64)) - 1) as u64;
        let word = |first| Slots(counts.map(|it| ones(it.saturating_sub(first))));
        let most = counts.into_iter().max().unwrap_or(0);
        (0..most).step_by(64).map(word).collect()
    };
    shares.iter().map(hand).collect()
}
