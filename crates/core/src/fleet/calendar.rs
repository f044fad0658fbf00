//! When an epoch's runs are on the air, and how to keep two epochs' runs apart.
//!
//! A post in a hole hears a foreign frame only while nobody in the cell speaks, which shows the
//! crowd. A station that has missed an epoch cannot know that, so the new epoch keeps out of its way.

use alloc::vec::Vec;

use num_integer::gcd;
use serde::{Deserialize, Serialize};

use crate::{PhaseKind, Timing};

/// Run `r` starts at `shift_ns + r * period_ns`, and lasts `run_ns`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar {
    period_ns: u64,
    /// When run 0 starts, or would have.
    pub shift_ns: i64,
    #[serde(default)]
    run_ns: u64,
    /// Where a run on a fence transmits after its beacon: before its vote, and after. Releases up to 0.5.0 kept none.
    #[serde(default)]
    air: Option<[Span; 2]>,
}

/// A part of each run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Span {
    start_ns: u64,
    ns: u64,
}

impl Calendar {
    /// The calendar of an epoch.
    pub fn new(timing: &Timing, shift_ns: i64) -> Self {
        Calendar {
            period_ns: timing.period_ns,
            shift_ns,
            run_ns: timing.ns_at(timing.slots_per_run),
            air: air_of(timing).try_into().ok(),
        }
    }

    /// This calendar, brought forward just until none of its runs ever overlaps one of the `others`. None unless
    /// half of a period is then left between the end of each of their runs and the start of its next.
    pub fn ahead_of(self, others: &[Calendar]) -> Option<Self> {
        let reversed = |it: &Calendar| Calendar {
            shift_ns: -it.shift_ns - it.run_ns as i64,
            ..*it
        };
        let ahead = reversed(&self).clear_of(&Vec::from_iter(others.iter().map(reversed)))?;
        let ahead = reversed(&ahead);
        let lead_ns = self.shift_ns.abs_diff(ahead.shift_ns);
        (others
            .iter()
            .all(|it| lead_ns + it.run_ns <= self.period_ns / 2))
        .then_some(ahead)
    }

    /// This calendar, put off just until none of its runs ever overlaps one of the `others`. None if
    /// they leave no room.
    pub fn clear_of(self, others: &[Calendar]) -> Option<Self> {
        self.clear_in(others, Self::whole_run)
    }

    /// The same, except that each may transmit in another's silences.
    pub fn interleaved_with(self, others: &[Calendar]) -> Option<Self> {
        self.clear_in(others, |it| it.on_air().unwrap_or(it.whole_run()))
    }

    /// Whether this calendar never transmits while `other` does.
    pub fn is_silent_during(&self, other: &Calendar) -> bool {
        self.interleaved_with(&[*other]) == Some(*self)
    }

    fn whole_run(&self) -> [Span; 3] {
        let (start_ns, ns) = (0, self.run_ns);
        [Span { start_ns, ns }; 3]
    }

    /// The beacon is not stored. The silences around it are at least as long as the last, and the first has a quarter of that.
    fn on_air(&self) -> Option<[Span; 3]> {
        let [before, after] = self.air?;
        let save_ns = self.run_ns.saturating_sub(after.start_ns + after.ns);
        let (start_ns, ns) = (save_ns / 4, before.start_ns.saturating_sub(save_ns));
        let beacon = Some(Span { start_ns, ns }).filter(|_| ns > 0);
        Some([beacon.unwrap_or(before), before, after])
    }

    fn clear_in(self, others: &[Calendar], spans: impl Fn(&Self) -> [Span; 3]) -> Option<Self> {
        let theirs = others
            .iter()
            .flat_map(|it| spans(it).map(|span| (it, span)));
        let pairs = theirs.flat_map(|other| spans(&self).map(|own| (own, other)));
        let mut later = self;
        while later.shift_ns.abs_diff(self.shift_ns) < self.period_ns {
            let mut waits = pairs.clone().map(|(own, other)| later.wait_ns(own, other));
            match waits.try_fold(0, |most, it| Some(it?.max(most)))? {
                0 => return Some(later),
                wait_ns => later.shift_ns = later.shift_ns.checked_add(wait_ns)?,
            }
        }
        None
    }

    /// The starts of two calendars' runs come to lie apart by every multiple of their periods'
    /// common divisor, so both spans must fit in that.
    fn wait_ns(&self, own: Span, (other, theirs): (&Calendar, Span)) -> Option<i64> {
        let cycle = gcd(self.period_ns, other.period_ns);
        let room = cycle.checked_sub(own.ns + theirs.ns)?;
        let other_ends = i128::from(other.shift_ns) + i128::from(theirs.start_ns + theirs.ns);
        let starts = i128::from(self.shift_ns) + i128::from(own.start_ns);
        let since = (starts - other_ends).rem_euclid(cycle.into()) as u64;
        Some(if since <= room { 0 } else { cycle - since } as i64)
    }
}

/// The stretches between a run's silences.
fn air_of(timing: &Timing) -> Vec<Span> {
    let (mut air, mut now_ns) = (Vec::<Span>::new(), 0);
    for phase in timing.phases() {
        let (start_ns, ns) = (now_ns, phase.ns());
        match air.last_mut() {
            _ if matches!(phase.kind, PhaseKind::Silence | PhaseKind::Beacon) => {}
            Some(last) if last.start_ns + last.ns == start_ns => last.ns += ns,
            _ => air.push(Span { start_ns, ns }),
        }
        now_ns += ns;
    }
    air
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn sound_together(a: &Calendar, b: &Calendar) -> bool {
        let parts = |it: Calendar| {
            it.on_air().unwrap().map(|span| Calendar {
                shift_ns: it.shift_ns + span.start_ns as i64,
                run_ns: span.ns,
                ..it
            })
        };
        (parts(*a).iter()).any(|a| parts(*b).iter().any(|b| overlap(a, b)))
    }

    #[test]
    fn an_interleaved_calendar_waits_just_until_it_transmits_in_the_others_silences() {
        let rng = &mut SmallRng::seed_from_u64(2);
        let mut draw = || Calendar {
            period_ns: *[20, 24, 30, 40].choose(rng).unwrap(),
            shift_ns: rng.random_range(-30..30),
            run_ns: 20,
            air: Some([3..8, 11..16].map(|starts| Span {
                start_ns: rng.random_range(starts),
                ns: rng.random_range(1..4),
            })),
        };
        let (mut fitted, mut refused) = (0, 0);
        for [old @ .., new] in (0..200).map(|_| [draw(), draw(), draw()]) {
            let later = |shift_ns| Calendar { shift_ns, ..new };
            let mut choices = (new.shift_ns..new.shift_ns + 40).map(later);
            let first_clear = choices.find(|it| old.iter().all(|old| !sound_together(it, old)));
            assert_eq!(new.interleaved_with(&old), first_clear, "{old:?} {new:?}");
            fitted += usize::from(first_clear.is_some());
            refused += usize::from(first_clear.is_none());
        }
        assert!(fitted > 30 && refused > 30, "{fitted} {refused}");
    }

    fn overlap(a: &Calendar, b: &Calendar) -> bool {
        let runs = |it: Calendar| {
            let start = move |run: i64| it.shift_ns + run * it.period_ns as i64;
            (-60..60).map(move |run| (start(run), start(run) + it.run_ns as i64))
        };
        runs(*a).any(|a| runs(*b).any(|b| a.0 < b.1 && b.0 < a.1))
    }

    #[test]
    fn a_calendar_moves_just_until_it_overlaps_no_earlier_run() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut draw = || Calendar {
            period_ns: *[12, 20, 30, 60].choose(rng).unwrap(),
            shift_ns: rng.random_range(-30..30),
            run_ns: rng.random_range(1..5),
            air: None,
        };
        let (mut moved, mut refused, mut led_into_last_period) = (0, 0, 0);
        for [old @ .., new] in (0..300).map(|_| [draw(), draw(), draw()]) {
            let later = |shift_ns| Calendar { shift_ns, ..new };
            let mut choices = (new.shift_ns..new.shift_ns + 60).map(later);
            let first_clear = choices.find(|it| old.iter().all(|old| !overlap(it, old)));
            assert_eq!(new.clear_of(&old), first_clear, "{old:?} {new:?}");
            moved += usize::from(first_clear.is_some_and(|it| it != new));
            refused += usize::from(first_clear.is_none());

            let leads = 0..=new.period_ns as i64 / 2 - old[0].run_ns.max(old[1].run_ns) as i64;
            let mut choices = leads.map(|it| later(new.shift_ns - it));
            let ahead = choices.find(|it| old.iter().all(|old| !overlap(it, old)));
            assert_eq!(new.ahead_of(&old), ahead, "{old:?} {new:?}");
            let period = |it: Calendar| it.shift_ns.div_euclid(it.period_ns as i64);
            led_into_last_period += usize::from(ahead.is_some_and(|it| period(it) < period(new)));
        }
        assert!(moved > 30 && refused > 30 && led_into_last_period > 0);
    }
}
