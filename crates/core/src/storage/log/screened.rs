//! What a driver knows of an input before the log takes it.

use core::hash::{Hash, Hasher};

use crate::{Ack, Input, Refusal, Run};

/// An input whose key has been looked up in the store. [`Inquiry`](crate::Inquiry) makes it.
#[derive(Clone, Debug)]
pub struct Screened {
    pub(crate) input: Input,
    /// The answer, if it is a repeat. That needs no clock and no write.
    pub(crate) repeat: Option<Result<Ack, Refusal>>,
    /// The place of the dropped input that it sends again, whatever key that has.
    pub(crate) dropped: Option<u64>,
    /// The first run that the station is shut out of.
    pub(crate) shut_out_from: Option<Run>,
    /// The first run of a coming epoch that begins a season.
    pub(crate) new_season_from: Option<Run>,
    /// Whether a run has yet to commit the epoch with those runs. Its refusals are then only for now.
    pub(crate) is_end_in_doubt: bool,
    /// Whether only a clock that is not proven says that its field is there yet.
    pub(crate) is_field_unproven: bool,
}

impl Hash for Screened {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.input.field, self.input.change).hash(state);
    }
}

impl Screened {
    /// Whether its answer needs no clock.
    pub fn is_repeat(&self) -> bool {
        self.repeat.is_some()
    }

    pub(crate) fn new(input: Input) -> Self {
        Screened {
            input,
            repeat: None,
            dropped: None,
            shut_out_from: None,
            new_season_from: None,
            is_end_in_doubt: false,
            is_field_unproven: false,
        }
    }

    /// Has it refused unless it is a repeat, or a run before `run` can count it.
    pub fn shut_out_from(self, run: Option<Run>) -> Self {
        Screened {
            shut_out_from: run,
            ..self
        }
    }

    /// Says that no run has committed the epoch that shuts the station out or begins a season. That cannot
    /// begin before `run`, and until then the input is taken as if there were none.
    pub fn end_in_doubt_until(self, run: Run) -> Self {
        Screened {
            shut_out_from: self.shut_out_from.map(|it| it.max(run)),
            new_season_from: self.new_season_from.map(|it| it.max(run)),
            is_end_in_doubt: true,
            ..self
        }
    }

    /// The `refusal` of an input that comes too late for the epoch, if its end is committed.
    pub(super) fn too_late(&self, refusal: Refusal) -> Refusal {
        match self.is_end_in_doubt {
            true => Refusal::Busy,
            false => refusal,
        }
    }

    /// Has it wait unless it is a repeat, if its field `is_unproven`.
    pub fn await_proof(self, is_unproven: impl FnOnce(&str) -> bool) -> Self {
        Screened {
            is_field_unproven: is_unproven(&self.input.field),
            ..self
        }
    }

    /// Has a correction refused, and a greater total wait, unless a run before `run` can count it.
    pub fn new_season_from(self, run: Option<Run>) -> Self {
        Screened {
            new_season_from: run,
            ..self
        }
    }
}
