//! The numbers of the messages that have come. No broker tells of what it drops, but a sender that numbers
//! its messages, and retains its latest number, leaves a gap.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use quiet_mesh_client::Timestamp;
use serde::{Deserialize, Serialize};

use crate::loss::LASTS;

/// Their name in the store.
pub(crate) const SENDERS: &str = "senders";

/// Beyond these, the sender that was heard longest ago is forgotten, and a sender's first two gaps become one.
const MAX_SENDERS: usize = 256;
const MAX_GAPS: usize = 64;

/// An alarm names so many.
const NAMED_GAPS: usize = 8;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Senders(BTreeMap<String, Sender>);

#[derive(Default, Serialize, Deserialize)]
struct Sender {
    latest: u64,
    heard_at: Timestamp,
    /// In ascending order.
    gaps: Vec<RangeInclusive<u64>>,
    last_gap_at: Timestamp,
}

impl Senders {
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.0.keys()
    }

    /// Sender `name` has published every number up to `latest`.
    pub fn has_sent(&mut self, name: &str, latest: u64, now: Timestamp) {
        if !self.0.contains_key(name) && self.0.len() >= MAX_SENDERS {
            let oldest = self.0.values().map(|it| it.heard_at).min();
            self.0
                .extract_if(.., |_, it| Some(it.heard_at) == oldest)
                .next();
        }
        let sender = self.0.entry(name.to_owned()).or_default();
        sender.heard_at = now;
        if latest > sender.latest {
            sender.gaps.push(sender.latest + 1..=latest);
            (sender.latest, sender.last_gap_at) = (latest, now);
        }
        if sender.gaps.len() > MAX_GAPS {
            let first = sender.gaps.remove(0);
            sender.gaps[0] = *first.start()..=*sender.gaps[0].end();
        }
    }

    /// Its message with the number `seq`, which is not 0, has come.
    pub fn has_come(&mut self, name: &str, seq: u64, now: Timestamp) {
        self.has_sent(name, seq - 1, now);
        let sender = self.0.get_mut(name).expect("`has_sent` adds it");
        sender.latest = sender.latest.max(seq);
        if let Some(place) = sender.gaps.iter().position(|it| it.contains(&seq)) {
            let (first, last) = sender.gaps[place].clone().into_inner();
            let after = seq.checked_add(1).map(|next| next..=last);
            let rest = [first..=seq - 1].into_iter().chain(after);
            (sender.gaps).splice(place..=place, rest.filter(|it| !it.is_empty()));
        }
    }

    /// Returns whether any alarm has ended.
    pub fn expire(&mut self, now: Timestamp) -> bool {
        let is_over = |it: &&mut Sender| {
            !it.gaps.is_empty() && now.duration_since(it.last_gap_at).unsigned_abs() >= LASTS
        };
        let over = self.0.values_mut().filter(is_over);
        over.map(|it| it.gaps.clear()).count() > 0
    }

    pub fn alarms(&self) -> impl Iterator<Item = String> {
        let with_gaps = self.0.iter().filter(|(_, it)| !it.gaps.is_empty());
        with_gaps.map(|(name, Sender { gaps, .. })| {
            let named = gaps
                .iter()
                .take(NAMED_GAPS)
                .map(|it| match it.start() == it.end() {
                    true => it.start().to_string(),
                    false => format!("{} to {}", it.start(), it.end()),
                });
            let more = (gaps.len() > NAMED_GAPS).then(|| "and more".to_owned());
            let numbers = Vec::from_iter(named.chain(more)).join(", ");
            format!(
                "messages of the sender {name} may be lost: {numbers}. Send each again as it was"
            )
        })
    }
}

#[test]
fn a_gap_is_an_alarm_until_it_is_filled_or_a_day_old() {
    let (mut senders, now) = (Senders::default(), Timestamp::UNIX_EPOCH);
    let alarms = |senders: &Senders| String::from_iter(senders.alarms());
    for seq in [1, 2, 2, 3] {
        senders.has_come("lab", seq, now);
    }
    senders.has_sent("lab", 3, now);
    assert_eq!(alarms(&senders), "");
    senders.has_come("lab", 8, now);
    senders.has_come("lab", 5, now);
    senders.has_sent("lab", 9, now);
    assert!(alarms(&senders).contains("lab may be lost: 4, 6 to 7, 9."));
    for seq in [4, 6, 7, 9] {
        senders.has_come("lab", seq, now);
    }
    assert_eq!(alarms(&senders), "");
    senders.has_sent("lab", u64::MAX, now);
    senders.has_come("lab", u64::MAX, now);
    assert!(!senders.expire(now + LASTS / 2) && senders.expire(now + LASTS));
    assert_eq!(alarms(&senders), "");
    (0..999).for_each(|it| senders.has_come(&it.to_string(), 1, now));
    assert_eq!(senders.names().count(), MAX_SENDERS);
}
