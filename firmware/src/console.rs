//! The rover's clients: a line of words in, and a line of JSON out.

use alloc::string::ToString;
use alloc::vec::Vec;

use quiet_mesh_core::{Event, Input};
use serde_json::{Value, json};

use crate::{Error, Nor, Rover};

impl<F: Nor> Rover<F> {
    /// Call it only between runs.
    pub fn answer(&mut self, line: &str) -> Value {
        (self.obey(line)).unwrap_or_else(|error| json!({ "error": error.to_string() }))
    }

    fn obey(&mut self, line: &str) -> Result<Value, Error> {
        match Vec::from_iter(line.split_ascii_whitespace())[..] {
            ["add", amount, key] => self.submit(&Input::add(amount.parse()?).key(key)),
            ["result", run] => {
                let (node, run) = (&self.node, run.parse()?);
                let committed = node.outcome(run, &self.store)?.and_then(|it| it.decision);
                Ok(json!({ "committed": committed, "learned": node.learned(run, &self.store)? }))
            }
            ["status"] => Ok(json!({ "shut_out": self.is_shut_out, "node": self.node.status() })),
            _ => Err("say `add AMOUNT KEY`, `result RUN` or `status`".into()),
        }
    }

    fn submit(&mut self, input: &Input) -> Result<Value, Error> {
        if self.is_shut_out {
            return Err("the rover is shut out of its fleet".into());
        }
        self.node.submit(0, input, &self.store);
        self.save();
        loop {
            if let Event::Answer { answer, .. } = self.node.poll_event().ok_or("no answer")? {
                return Ok(json!(answer?));
            }
        }
    }
}
