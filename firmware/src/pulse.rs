//! The fleet's time, from a free-running counter of µs, a GPS receiver's pulses and the lines that name them.
//!
//! The invariant: an edge moves the time only if it comes where a pulse is due. So noise on the pulse's
//! wire can take the time away, but cannot make it wrong.

const SECOND_US: i32 = 1_000_000;

/// The most that a crystal may be off, in µs a second.
const MOST_DRIFT: i32 = 100;

/// How far a pulse may be from where it is due. Each of two readings of the counter is rounded.
const JITTER_US: i32 = 3;

/// The same while the board sleeps, when its counter has steps of 31 µs and another crystal.
const SLEEPING_JITTER_US: i32 = 2 * 31 + MOST_DRIFT;

/// After a sleep it takes one pulse to find the phase, one the drift, and one to bear both out.
const WAKING_PULSES: u8 = 3;

/// The time outlasts two missed pulses, as when a stray edge overwrites one while the flash halts the processor.
const HOLDOVER_US: i32 = 3 * (SECOND_US + MOST_DRIFT);

/// The pulses keep the count, so it gives way only to so many lines in a row that agree. Runs that a
/// wrong time has passed can never be played.
const WITNESSES: u8 = 3;

/// A reading of the counter. It wraps, so call [`PulseClock::expire`] at least once a minute.
pub type Tick = u32;

#[derive(Default)]
pub struct PulseClock {
    last_edge: Option<Tick>,
    lock: Option<Lock>,
}

/// A train of pulses that is being followed.
struct Lock {
    last_pulse: Tick,
    /// The ticks that a second has over a million.
    drift: i32,
    /// The second that the last pulse began, once a line has said.
    second: Option<i32>,
    /// There is no time while the latest lines disagree with the count.
    dissent: Option<Dissent>,
    /// The time is then only good enough to wait by.
    sleep: Option<Sleep>,
}

#[derive(Clone, Copy)]
struct Sleep {
    /// There is no time from here on, unless the pulses have made it exact.
    until_us: i64,
    /// The pulses that have come since the board woke. None while it sleeps.
    pulses: Option<u8>,
}

#[derive(Clone, Copy)]
struct Dissent {
    lead_s: i32,
    lines: u8,
}

impl Lock {
    fn age(&self, tick: Tick) -> Option<i32> {
        Some(tick.wrapping_sub(self.last_pulse) as i32).filter(|it| (0..=HOLDOVER_US).contains(it))
    }

    fn us_in(&self, ticks: i32) -> i32 {
        ticks - ticks * self.drift / SECOND_US
    }

    /// Returns false if two edges are so close that either may have been the pulse.
    fn take_edge(&mut self, ticks: i32) -> bool {
        let us = self.us_in(ticks);
        let seconds = (us + SECOND_US / 2) / SECOND_US;
        let pulses = self.sleep.map_or(Some(WAKING_PULSES), |it| it.pulses);
        let is_rough = pulses < Some(WAKING_PULSES - 1);
        let jitter = if is_rough {
            SLEEPING_JITTER_US
        } else {
            JITTER_US
        };
        if seconds == 0 || (us - seconds * SECOND_US).abs() > seconds * jitter {
            return !is_rough || us > 2 * jitter;
        }
        self.last_pulse = self.last_pulse.wrapping_add_signed(ticks);
        self.second = self.second.map(|it| it.wrapping_add(seconds));
        if pulses > Some(0) {
            self.drift = (ticks / seconds - SECOND_US).clamp(-MOST_DRIFT, MOST_DRIFT);
        }
        let pulses = pulses.map(|it| it + 1);
        self.sleep =
            (self.sleep.filter(|_| pulses < Some(WAKING_PULSES))).map(|it| Sleep { pulses, ..it });
        true
    }
}

impl PulseClock {
    pub const fn new() -> Self {
        PulseClock {
            last_edge: None,
            lock: None,
        }
    }

    /// The pin rose at `tick`. It takes a second with no other edge to find the pulses, since hum too
    /// has edges that are a second apart.
    pub fn take_edge(&mut self, tick: Tick) {
        self.expire(tick);
        let before = self.last_edge.replace(tick);
        if self.lock.is_some() {
            self.lock
                .take_if(|lock| lock.age(tick).is_some_and(|it| !lock.take_edge(it)));
            return;
        }
        let drift = before.map(|it| tick.wrapping_sub(it).wrapping_sub(SECOND_US as u32) as i32);
        let drift = drift.filter(|it| (-MOST_DRIFT..=MOST_DRIFT).contains(it));
        self.lock = drift.map(|drift| Lock {
            last_pulse: tick,
            drift,
            second: None,
            dissent: None,
            sleep: None,
        });
    }

    /// Has the ticks come from the board's slow crystal, if the time is exact now. Returns whether it is.
    /// The board must [wake](Self::wake) some seconds before `until_us`, or as soon as it has no time.
    pub fn sleep(&mut self, until_us: i64) -> bool {
        let is_exact = self.named().is_some_and(|it| it.0.sleep.is_none());
        let (lock, pulses) = (self.lock.as_mut().filter(|_| is_exact), None);
        (lock.map(|it| it.sleep = Some(Sleep { until_us, pulses }))).is_some()
    }

    /// The ticks come from the fast crystal again.
    pub fn wake(&mut self) {
        let sleep = self.lock.as_mut().and_then(|it| it.sleep.as_mut());
        sleep.map(|it| it.pulses.get_or_insert(0));
    }

    /// Some edges were not looked at, so the next is not known to end a second with no other.
    pub fn skip_edges(&mut self) {
        self.last_edge = None;
    }

    /// Forgets pulses that have stopped, before the counter comes round to them.
    pub fn expire(&mut self, tick: Tick) {
        let is_stale = |since: Tick| tick.wrapping_sub(since) as i32 > HOLDOVER_US;
        self.lock.take_if(|it| is_stale(it.last_pulse));
        self.last_edge.take_if(|it| is_stale(*it));
    }

    /// A line has said that `second` is under way at `tick`.
    pub fn take_line(&mut self, tick: Tick, second: i32) {
        let Some(lock) = &mut self.lock else { return };
        let Some(age) = lock.age(tick) else { return };
        let named = second.wrapping_sub(lock.us_in(age) / SECOND_US);
        let lead_s = named.wrapping_sub(lock.second.unwrap_or(named));
        let earlier = lock.dissent.filter(|it| it.lead_s == lead_s);
        let lines = earlier.map_or(1, |it| it.lines + 1);
        lock.dissent = (lead_s != 0 && lines < WITNESSES).then_some(Dissent { lead_s, lines });
        if lock.dissent.is_none() {
            lock.second = Some(named);
        }
    }

    /// The fleet's time at `tick`, in µs.
    pub fn time_at(&self, tick: Tick) -> Option<i64> {
        let (lock, pulse_us) = self.named()?;
        let us = pulse_us + i64::from(lock.us_in(lock.age(tick)?));
        lock.sleep.is_none_or(|it| us < it.until_us).then_some(us)
    }

    /// A tick at which the time is `us` or within 1 µs after, or else one at which it has run out.
    /// Ask again after each pulse.
    pub fn tick_at(&self, us: i64) -> Option<Tick> {
        let (lock, pulse_us) = self.named()?;
        let ahead = (us - pulse_us).clamp(0, 2 * i64::from(HOLDOVER_US)) as i32;
        let mut ticks = ahead + ahead * lock.drift / SECOND_US;
        ticks += i32::from(lock.us_in(ticks) < ahead);
        Some(lock.last_pulse.wrapping_add_signed(ticks))
    }

    fn named(&self) -> Option<(&Lock, i64)> {
        let lock = self.lock.as_ref().filter(|it| it.dissent.is_none())?;
        Some((lock, i64::from(lock.second?) * i64::from(SECOND_US)))
    }
}
