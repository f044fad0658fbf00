//! Algorithms of more than one step.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::{Algorithm, Field, Member, Run};

/// The longest state of one algorithm, in bytes as postcard encodes it.
pub const MAX_STATE_LEN: usize = 64 * 1024;

/// An [`Algorithm`] that also has a state, which passes from one committed run to the next.
pub trait Stateful: Send + Sync {
    /// It starts as its default, and postcard encodes it. Equal states must have equal bytes, so
    /// use `BTreeMap` and not `HashMap`.
    type State: Default + Serialize + DeserializeOwned;

    /// As [`Algorithm::name`]. The state belongs to the name, so a new name starts afresh.
    fn name(&self) -> String;

    /// As [`Algorithm::fields`].
    fn fields(&self) -> Vec<Field>;

    /// As [`Algorithm::evaluate`], given the `state` left by the run that this one follows. What
    /// it leaves there counts only if a later run follows this one, as it does if this one commits.
    /// It never counts if there are no `members`.
    fn step(&self, members: &[Member<'_>], state: &mut Self::State) -> Value;

    /// The most bytes that postcard makes of the state, up to [`MAX_STATE_LEN`]. Every run has room
    /// for them, and a step that grows the state past them fails. `rovers` counts retired ones too.
    fn max_state_len(&self, rovers: usize) -> usize {
        256 + 8 * rovers
    }

    /// As [`Algorithm::longest_result`].
    fn longest_result(&self, rovers: usize) -> Option<Value> {
        let _ = rovers;
        None
    }
}

/// What an algorithm needs besides its members' inputs.
#[doc(hidden)]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Needs {
    pub absent_tallies: bool,
    /// The algorithms that have a state.
    pub states: Vec<String>,
    pub order_bytes: usize,
}

/// What a run has besides its members' inputs.
#[doc(hidden)]
#[derive(Clone, Debug, Default)]
pub struct RunContext {
    pub follows: Option<Run>,
    /// The last counted tallies of all who are not members.
    pub absent_sum: u64,
    /// Each algorithm's state, by name. A step replaces its own.
    pub states: BTreeMap<String, Vec<u8>>,
    /// The roster's rovers, retired ones too.
    pub rovers: usize,
    /// Whether a state could not be read or kept.
    pub has_failed: bool,
    /// The orders that the run carries.
    pub orders: Value,
}

pub(super) struct WithState<S>(pub S);

impl<S: Stateful> WithState<S> {
    fn try_step(&self, members: &[Member<'_>], context: &mut RunContext) -> Option<Value> {
        let name = self.0.name();
        let before = context.states.get(&name).map_or(&[][..], Vec::as_slice);
        let mut state = match before {
            [] => S::State::default(),
            bytes => postcard::from_bytes(bytes).ok()?,
        };
        let room = self.state_bytes(context.rovers).max(before.len());
        let result = self.0.step(members, &mut state);
        let bytes = postcard::to_allocvec(&state).ok()?;
        // A state that does not read back would fail every later run.
        postcard::from_bytes::<S::State>(&bytes).ok()?;
        (bytes.len() <= room).then(|| context.states.insert(name, bytes))?;
        Some(result)
    }
}

impl<S: Stateful> Algorithm for WithState<S> {
    fn name(&self) -> String {
        self.0.name()
    }

    fn fields(&self) -> Vec<Field> {
        self.0.fields()
    }

    fn evaluate(&self, members: &[Member<'_>]) -> Value {
        self.0.step(members, &mut S::State::default())
    }

    fn longest_result(&self, rovers: usize) -> Option<Value> {
        self.0.longest_result(rovers)
    }

    fn needs(&self) -> Needs {
        Needs {
            states: vec![self.0.name()],
            ..Needs::default()
        }
    }

    fn state_bytes(&self, rovers: usize) -> usize {
        self.0.max_state_len(rovers).min(MAX_STATE_LEN)
    }

    fn evaluate_in(&self, members: &[Member<'_>], context: &mut RunContext) -> Value {
        let result = self.try_step(members, context);
        context.has_failed |= result.is_none();
        result.unwrap_or_default()
    }
}
