use alloc::boxed::Box;
use alloc::vec::Vec;
use core::fmt;

use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::stack::{erasing_stack, without_traces};
use crate::{Fleet, Ratchet, Run, Square, StationId, TableHistory};

/// The most runs that keys move forward at once: 19 years of 10-minute periods. A clock that
/// jumps further is wrong, and following it would take the station off the air for good.
pub const MAX_RUN_JUMP: Run = 1_000_000;

const FIRST_ROWS: &[u8] = b"the first row key";

const MOST_MESSAGE_LEN: usize = 256;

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
#[serde(from = "StoredKeys", into = "StoredKeys")]
pub struct Keys {
    run: Run,
    /// Boxed, since a move leaves a copy behind that nothing erases.
    schedule: Box<Key>,
    seal: Option<Box<Key>>,
    lasting: Lasting,
    timed: Option<Box<Timed>>,
    /// Whether the run is over, and the two chains are at the next already.
    is_spent: bool,
}

/// When an epoch's runs start.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunTimes {
    /// When run 0 does, or would have.
    pub shift_ns: i64,
    /// The length of a period.
    pub period_ns: u64,
}

impl RunTimes {
    /// When `run` starts.
    pub fn ns_of(self, run: Run) -> i128 {
        i128::from(self.shift_ns) + i128::from(run) * i128::from(self.period_ns)
    }

    /// The last run that has started by `ns`.
    fn run_at(self, ns: i128) -> Run {
        ((ns - i128::from(self.shift_ns)).max(0) / i128::from(self.period_ns)) as Run
    }
}

/// A ratchet that moves on with the runs.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Timed {
    ratchet: Ratchet,
    times: RunTimes,
    /// Whether the runs' keys depend on it. An epoch that went by hand only keeps it for those to come.
    is_announced: bool,
}

/// Keys with no ratchet are stored as releases up to 0.11.0 stored all.
#[derive(Serialize, Deserialize)]
struct StoredKeys {
    run: Run,
    schedule: Box<Key>,
    seal: Option<Box<Key>>,
    lasting: StoredRest,
}

#[derive(Serialize, Deserialize)]
enum StoredRest {
    None,
    Rover {
        rows: Box<Key>,
        map: Box<Key>,
    },
    Relay(Vec<(Square, Box<Key>)>),
    Timed(Box<Timed>),
    TimedRover {
        rows: Box<Key>,
        map: Box<Key>,
        timed: Box<Timed>,
    },
    TimedRelay(Vec<(Square, Box<Key>)>, Box<Timed>),
}

impl From<Keys> for StoredKeys {
    fn from(it: Keys) -> Self {
        StoredKeys {
            run: it.run + Run::from(it.is_spent),
            schedule: it.schedule,
            seal: it.seal,
            lasting: match (it.lasting, it.timed) {
                (Lasting::None, Some(timed)) => StoredRest::Timed(timed),
                (Lasting::Rover { rows, map }, Some(timed)) => {
                    StoredRest::TimedRover { rows, map, timed }
                }
                (Lasting::Relay(held), Some(timed)) => StoredRest::TimedRelay(held, timed),
                (Lasting::None, None) => StoredRest::None,
                (Lasting::Rover { rows, map }, None) => StoredRest::Rover { rows, map },
                (Lasting::Relay(held), None) => StoredRest::Relay(held),
            },
        }
    }
}

impl From<StoredKeys> for Keys {
    fn from(it: StoredKeys) -> Self {
        let (lasting, timed) = match it.lasting {
            StoredRest::Timed(timed) => (Lasting::None, Some(timed)),
            StoredRest::TimedRover { rows, map, timed } => {
                (Lasting::Rover { rows, map }, Some(timed))
            }
            StoredRest::TimedRelay(held, timed) => (Lasting::Relay(held), Some(timed)),
            StoredRest::None => (Lasting::None, None),
            StoredRest::Rover { rows, map } => (Lasting::Rover { rows, map }, None),
            StoredRest::Relay(held) => (Lasting::Relay(held), None),
        };
        Keys {
            run: it.run,
            schedule: it.schedule,
            seal: it.seal,
            lasting,
            timed,
            is_spent: false,
        }
    }
}

/// The keys of a fence. They open no frame without those of its run, so they need not move on.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Lasting {
    None,
    /// The row key, and the key from which every square's follows.
    Rover {
        rows: Box<Key>,
        map: Box<Key>,
    },
    Relay(Vec<(Square, Box<Key>)>),
}

impl Keys {
    /// A rover's keys for `first_run`, from the secret of one roster epoch.
    pub fn new(secret: &[u8; 32], first_run: Run) -> Self {
        let chain = |context| Box::new(Key(blake3::derive_key(context, secret)));
        Keys {
            run: first_run,
            schedule: chain("quiet-mesh schedule chain"),
            seal: Some(chain("quiet-mesh seal chain")),
            lasting: Lasting::Rover {
                rows: chain("quiet-mesh row key"),
                map: map_key(&operator_secret(secret)),
            },
            timed: None,
            is_spent: false,
        }
    }

    /// Adds the fleet's `ratchet`. The runs of an epoch that `is_announced` need it.
    pub fn take_ratchet(&mut self, ratchet: &Ratchet, times: RunTimes, is_announced: bool) {
        self.timed = without_traces(|| {
            Some(Box::new(Timed {
                ratchet: ratchet.clone(),
                times,
                is_announced,
            }))
        });
    }

    /// None if release 0.11.0 or an earlier one made the last epoch that went by hand.
    pub fn ratchet(&self) -> Option<&Ratchet> {
        self.timed.as_ref().map(|it| &it.ratchet)
    }

    /// Moves the ratchet alone on to `ns`, so that it serves no run that starts sooner.
    pub fn advance_ratchet_to(&mut self, ns: i128) {
        (self.timed.iter_mut()).for_each(|it| it.ratchet.advance_to(ns));
    }

    /// Erases all before the run that is the latest at `ns`, in an epoch with these `times`.
    pub fn erase_before(&mut self, ns: i128, times: RunTimes) {
        self.advance_to(times.run_at(ns));
        self.advance_ratchet_to(ns);
    }

    /// The same for an epoch that is announced. Its squares keep the keys that the `operator`'s secret gave them.
    pub fn under(mut self, operator: &[u8; 32]) -> Self {
        if let Lasting::Rover { map, .. } = &mut self.lasting {
            *map = map_key(operator);
        }
        self
    }

    /// The same with the row key that this `history` has under the `operator`'s secret.
    pub fn with_row_key(mut self, operator: &[u8; 32], history: &TableHistory) -> Self {
        if let (Lasting::Rover { rows, .. }, Some((_, salt))) = (&mut self.lasting, history.start) {
            **rows = operators_row_key(operator, Some(salt));
        }
        self
    }

    /// All of them that station `id` of `fleet` may hold.
    pub fn of_station(&self, fleet: &Fleet, id: StationId) -> Self {
        match (fleet.fence(), fleet.index_of(id)) {
            (Some(_), _) if fleet.is_rover(id) => self.clone(),
            (Some(layout), Some(index)) => self.of_relay(&Square::around(layout.fence(), index)),
            _ => self.unfenced(),
        }
    }

    /// All of them that a fleet with no fence needs.
    pub fn unfenced(&self) -> Self {
        let lasting = Lasting::None;
        Keys {
            lasting,
            ..self.clone()
        }
    }

    /// All of them that a relay may hold, whose stretch has these `squares`.
    pub fn of_relay(&self, squares: &[Square]) -> Self {
        let held = |&square| Some((square, Box::new(self.square_key(square)?)));
        let lasting = erasing_stack(|| Lasting::Relay(squares.iter().filter_map(held).collect()));
        Keys {
            lasting,
            ..self.clone()
        }
    }

    /// The bytes in which an announcement carries them, and the secret of a ground with apertures.
    pub(super) fn to_message(&self, ground: Option<&[u8; 32]>) -> Zeroizing<Vec<u8>> {
        // A buffer that grew would leave a copy behind.
        let mut bytes = Zeroizing::new(vec![0; MOST_MESSAGE_LEN]);
        let all = (self.run, &self.schedule, &self.seal, ground, &self.lasting);
        let len = (postcard::to_slice(&all, &mut bytes).expect("a few keys")).len();
        bytes.truncate(len - usize::from(self.lasting == Lasting::None));
        bytes
    }

    /// The reverse. A message for a fleet with no fence ends early.
    pub(super) fn from_message(bytes: &[u8]) -> Option<(Self, Option<[u8; 32]>)> {
        let ((run, schedule, seal, ground), rest) = postcard::take_from_bytes(bytes).ok()?;
        let lasting = match rest {
            [] => Lasting::None,
            _ => postcard::from_bytes(rest).ok()?,
        };
        Some((
            Keys {
                run,
                schedule,
                seal,
                lasting,
                timed: None,
                is_spent: false,
            },
            ground,
        ))
    }

    /// The same keys less the one that opens frames.
    pub fn without_seal(&self) -> Self {
        Keys {
            seal: None,
            ..self.unfenced()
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
        // Keys that wait for their first run may yet have to give the ratchet to an epoch that starts sooner.
        if steps > 0 {
            self.advance_chains(steps);
            if let Some(timed) = &mut self.timed {
                timed.ratchet.advance_to(timed.times.ns_of(run));
            }
            (self.run, self.is_spent) = (run, false);
        }
        true
    }

    /// Takes the chains to the run that is so many `steps` after the keys' own.
    fn advance_chains(&mut self, steps: u64) {
        for key in [&mut self.schedule].into_iter().chain(&mut self.seal) {
            key.advance(b"next run", steps - u64::from(self.is_spent));
        }
    }

    /// Erases the keys of their run, which is over. They do not yet show that the next has started.
    pub fn spend(&mut self) {
        self.advance_chains(1);
        self.is_spent = true;
    }

    /// Whether they were [spent](Self::spend). They are stored as those of the next run.
    pub fn is_spent(&self) -> bool {
        self.is_spent
    }

    /// Says that they were spent when they were stored.
    pub fn mark_spent(&mut self) {
        if let Some(run) = self.run.checked_sub(1).filter(|_| !self.is_spent) {
            (self.run, self.is_spent) = (run, true);
        }
    }

    /// This run's key for a `purpose`, from one of the two chains.
    fn of_run(&self, chain: &Key, purpose: &[u8]) -> Key {
        match self.timed.as_ref().filter(|it| it.is_announced) {
            _ if self.is_spent => chain.derive(b"spent").derive(purpose),
            Some(timed) => chain.derive(purpose).derive(timed.ratchet.key()),
            None => chain.derive(purpose),
        }
    }

    /// The key from which the schedule of `run` is drawn, if these keys can reach that run.
    pub fn schedule_key(&self, run: Run) -> Option<[u8; 32]> {
        let mut keys = self.without_seal();
        keys.advance_to(run).then(|| keys.draws_key().0)
    }

    pub(crate) fn draws_key(&self) -> Key {
        self.of_run(&self.schedule, b"schedule")
    }

    /// The key of this run's draws in the cells of `square`. None beyond a relay's stretch.
    pub fn square_draws_key(&self, square: Square) -> Option<[u8; 32]> {
        Some(self.draws_key().derive(&self.square_key(square)?.0).0)
    }

    /// Whoever can make a station's filler can tell its noise from a rover's. So another relay can only if
    /// it holds this one's whole stretch.
    pub(crate) fn filler_key(&self) -> Key {
        let key = self.of_run(&self.schedule, b"filler");
        match &self.lasting {
            Lasting::None => key,
            Lasting::Rover { rows, .. } => key.derive(&rows.0),
            Lasting::Relay(held) => held.iter().fold(key, |key, it| key.derive(&it.1.0)),
        }
    }

    pub(super) fn square_key(&self, square: Square) -> Option<Key> {
        match &self.lasting {
            Lasting::None => None,
            Lasting::Rover { map, .. } => Some(map.derive(square.name().as_flattened())),
            Lasting::Relay(held) => Some(Key::clone(&held.iter().find(|it| it.0 == square)?.1)),
        }
    }

    /// Those of a relay.
    pub(super) fn squares(&self) -> &[(Square, Box<Key>)] {
        match &self.lasting {
            Lasting::Relay(held) => held,
            _ => &[],
        }
    }

    pub(super) fn add_square(&mut self, square: Square, key: &Key) {
        if let Lasting::Relay(held) = &mut self.lasting
            && held.iter().all(|it| it.0 != square)
        {
            held.push((square, Box::new(key.clone())));
        }
    }

    /// An epoch with no history takes one that its operator can work out, and so pass on to the next.
    pub(super) fn row_key(&self, has_history: bool) -> Option<Key> {
        match &self.lasting {
            Lasting::Rover { rows, .. } if has_history => Some(Key::clone(rows)),
            Lasting::Rover { map, .. } => Some(map.derive(FIRST_ROWS)),
            _ => None,
        }
    }

    /// Only rovers have it.
    pub(crate) fn window_key(&self) -> Option<Key> {
        Some(
            self.seal_key()?
                .derive(b"window")
                .derive(&self.row_key(false)?.0),
        )
    }

    pub(crate) fn sync_key(&self) -> Key {
        self.of_run(&self.schedule, b"sync words")
    }

    pub(crate) fn courier_key(&self) -> Key {
        self.of_run(&self.schedule, b"courier")
    }

    pub(crate) fn courier_draws_key(&self) -> Key {
        self.of_run(&self.schedule, b"courier's draws")
    }

    pub(crate) fn seal_key(&self) -> Option<Key> {
        self.seal.as_ref().map(|key| self.of_run(key, b"seal"))
    }
}

impl fmt::Debug for Keys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Keys {{ run: {}, .. }}", self.run)
    }
}

/// The operator's secret, from that of an epoch which is carried by hand.
pub fn operator_secret(secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("quiet-mesh operator key", secret)
}

/// It lasts as long as the operator's secret, so an announcement need not renew each relay's squares.
fn map_key(operator_secret: &[u8; 32]) -> Box<Key> {
    Box::new(Key(blake3::derive_key(
        "quiet-mesh map key",
        operator_secret,
    )))
}

/// That of an epoch whose [`TableHistory`] has this `salt`.
pub(super) fn operators_row_key(operator_secret: &[u8; 32], salt: Option<[u8; 8]>) -> Key {
    match salt {
        Some(salt) => Key(blake3::derive_key("quiet-mesh row keys", operator_secret)).derive(&salt),
        None => map_key(operator_secret).derive(FIRST_ROWS),
    }
}

/// The stand-in's fleet secret. Anyone who knows the seed knows the keys.
pub fn insecure_secret(seed: u64) -> [u8; 32] {
    blake3::derive_key("quiet-mesh stand-in secret", &seed.to_le_bytes())
}
