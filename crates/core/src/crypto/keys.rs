use alloc::boxed::Box;
use core::fmt;

use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::Run;

/// The most runs that keys move forward at once: 19 years of 10-minute periods. A clock that
/// jumps further is wrong, and following it would take the station off the air for good.
pub const MAX_RUN_JUMP: Run = 1_000_000;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub(crate) struct Key(pub [u8; 32]);

impl Key {
    pub fn derive(&self, purpose: &[u8]) -> Key {
        without_traces(|| Key(blake3::keyed_hash(&self.0, purpose).into()))
    }

    /// Replaces the key with the one that is `steps` along its chain.
    pub fn advance(&mut self, purpose: &[u8], steps: u64) {
        if steps > 0 {
            let step = |_| self.0 = blake3::keyed_hash(&self.0, purpose).into();
            without_traces(|| (0..steps).for_each(step));
        }
    }

    /// The half that keys AES-128.
    pub fn short(&self) -> &[u8; 16] {
        &self.0.as_chunks().0[0]
    }
}

/// A station's keys for one run, from which every later run's follow and no earlier run's.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys {
    run: Run,
    /// Boxed, since a move leaves a copy behind that nothing erases.
    schedule: Box<Key>,
    seal: Option<Box<Key>>,
}

impl Keys {
    /// A rover's keys for `first_run`, from the secret of one roster epoch.
    pub fn new(secret: &[u8; 32], first_run: Run) -> Self {
        let chain = |context| Box::new(Key(blake3::derive_key(context, secret)));
        Keys {
            run: first_run,
            schedule: chain("quiet-mesh schedule chain"),
            seal: Some(chain("quiet-mesh seal chain")),
        }
    }

    /// The same keys less the one that opens frames.
    pub fn without_seal(&self) -> Self {
        Keys {
            seal: None,
            ..self.clone()
        }
    }

    /// The earliest run that these keys serve.
    pub fn run(&self) -> Run {
        self.run
    }

    /// Moves forward to `run` and erases what came before. Changes nothing and returns false if
    /// `run` is in the past, or over [`MAX_RUN_JUMP`] ahead.
    pub fn advance_to(&mut self, run: Run) -> bool {
        let steps = run.checked_sub(self.run);
        let Some(steps) = steps.filter(|&steps| steps <= MAX_RUN_JUMP) else {
            return false;
        };
        for key in [&mut self.schedule].into_iter().chain(&mut self.seal) {
            key.advance(b"next run", steps);
        }
        self.run = run;
        true
    }

    /// The key from which the schedule of `run` is drawn, if these keys can reach that run.
    pub fn schedule_key(&self, run: Run) -> Option<[u8; 32]> {
        let mut keys = self.without_seal();
        keys.advance_to(run).then(|| keys.draws_key().0)
    }

    pub(crate) fn draws_key(&self) -> Key {
        self.schedule.derive(b"schedule")
    }

    pub(crate) fn filler_key(&self) -> Key {
        self.schedule.derive(b"filler")
    }

    pub(crate) fn courier_key(&self) -> Key {
        self.schedule.derive(b"courier")
    }

    pub(crate) fn courier_draws_key(&self) -> Key {
        self.schedule.derive(b"courier's draws")
    }

    pub(crate) fn seal_key(&self) -> Option<Key> {
        self.seal.as_ref().map(|key| key.derive(b"seal"))
    }
}

impl fmt::Debug for Keys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Keys {{ run: {}, .. }}", self.run)
    }
}

/// Runs a short piece of `work` on keys, and overwrites the stack that it used. What is left there
/// does not stay there: it reaches the heap in the unused bytes of the next values to be moved.
pub(crate) fn without_traces<T>(work: impl FnOnce() -> T) -> T {
    let result = below(work);
    zeroize::zeroize_stack::<{ 4 << 10 }>();
    result
}

/// Runs longer `work` on keys, and then [erases](erase_stack) the stack that it used. An erasure
/// further up may not reach so deep, and misses what has been inlined into its caller.
pub fn erasing_stack<T>(work: impl FnOnce() -> T) -> T {
    let result = below(work);
    erase_stack();
    result
}

#[inline(never)]
fn below<T>(work: impl FnOnce() -> T) -> T {
    work()
}

/// Overwrites the stack below the caller, where hashing and key expansion leave copies of keys.
/// Each thread that has handled [`Keys`] calls it once they have moved on.
pub fn erase_stack() {
    zeroize::zeroize_stack::<{ 64 << 10 }>();
}

/// The stand-in's fleet secret. Anyone who knows the seed knows the keys.
pub fn insecure_secret(seed: u64) -> [u8; 32] {
    blake3::derive_key("quiet-mesh stand-in secret", &seed.to_le_bytes())
}
