//! The rover's clients: a line of words in, and a line of JSON out.

use alloc::string::{String, ToString};
use alloc::vec::Vec;

use quiet_mesh_core::{Change, Decision, Event, Input, Receipt, Refusal, Run};
use serde_json::{Value, json};

use crate::{Error, Nor, Rover};

const UNSAVED: &str = "the input is not saved yet, and may still count: send it again with its key";

const BUSY: &str = "the rover has no room for more inputs today, or must first recover from a restart: \
    send it again later";

const FORGOTTEN: &str = "an earlier input has probably counted under this key, so this one is not taken: \
    use another key only if it is new";

const UNDATED: &str = "the rover has lost keys within the last day, and this one may have counted: \
    only if it is new, send it again with this date";

impl<F: Nor> Rover<F> {
    /// Call it only between runs. An answer names the `key` or the `run` of its line, since a restart
    /// leaves the lines that were waiting unanswered.
    pub fn answer(&mut self, line: &str) -> String {
        let words = Vec::from_iter(line.split_ascii_whitespace());
        let answer = match words[..] {
            ["result", run] => match run
                .parse()
                .map_err(Error::from)
                .and_then(|it| self.result(it))
            {
                Ok(text) => return text,
                Err(error) => Err(error),
            },
            _ => self.obey(&words),
        };
        let mut answer = answer.unwrap_or_else(|error| json!({ "error": error.to_string() }));
        match words[..] {
            ["add", _, key, ..] => answer["key"] = key.into(),
            ["result", run] => answer["run"] = run.parse::<Run>().ok().into(),
            _ => {}
        }
        answer.to_string()
    }

    fn obey(&mut self, words: &[&str]) -> Result<Value, Error> {
        match *words {
            ["add", amount, key] => self.submit(&Input::add(amount.parse()?).key(key)),
            ["add", amount, key, date] => self.submit(&Input {
                date: Some(date.parse::<Receipt>()?.into()),
                ..Input::add(amount.parse()?).key(key)
            }),
            ["total", total, season] => self.total(total.parse()?, season.parse()?, 0),
            ["total", total, season, revision] => {
                self.total(total.parse()?, season.parse()?, revision.parse()?)
            }
            ["status"] => Ok(json!({ "shut_out": self.is_shut_out, "node": self.node.status() })),
            _ => Err("say `total TOTAL SEASON [REVISION]`, `add AMOUNT KEY [DATE]`, `result RUN` or `status`".into()),
        }
    }

    fn total(&mut self, total: u32, season: u32, revision: u32) -> Result<Value, Error> {
        let input = Input {
            revision,
            ..Input::new("tally", Change::Total { total, season })
        };
        match self.submit(&input)? {
            refusal if refusal.get("error").is_some() => Ok(refusal),
            _ => Ok(json!(self.node.inquiry(None).total(&input, &self.store)??)),
        }
    }

    /// It has no `committed` only if the rover never did commit the run, and never will.
    fn result(&self, run: Run) -> Result<String, Error> {
        let (node, store) = (&self.node, &self.store);
        if !node.is_over(run) || node.is_saving(run) {
            return Err("the rover does not know that run to be over: ask again".into());
        }
        let committed = node.outcome(run, store)?.map(|it| it.decision);
        if committed.is_none() && store.may_have_erased(run)? {
            return Err("the rover no longer keeps that run".into());
        }
        // As values, a large fleet's excluded ids would not fit the heap.
        let text =
            |it: Option<Decision>| it.map_or(Ok("null".into()), |it| serde_json::to_string(&it));
        let (committed, learned) = (text(committed.flatten())?, text(node.learned(run, store)?)?);
        Ok(format!(
            r#"{{"committed":{committed},"learned":{learned},"run":{run}}}"#
        ))
    }

    fn submit(&mut self, input: &Input) -> Result<Value, Error> {
        if self.is_shut_out {
            return Err("the rover is shut out of its fleet".into());
        }
        if self.changes.awaits_epoch() {
            return Err("the rover has yet to hear that its epoch is in force".into());
        }
        if self.store.may_have_forgotten(input)? {
            return Err(FORGOTTEN.into());
        }
        let own = (self.random)();
        self.node.submit(own, input, &self.store);
        self.save();
        loop {
            match self.node.poll_event().ok_or(UNSAVED)? {
                Event::Answer { ticket, answer } if ticket == own => {
                    return match answer {
                        Err(Refusal::Busy) => Err(BUSY.into()),
                        Err(Refusal::Undated | Refusal::AwaitsRow) => {
                            let date = self.node.resend().and_then(|it| it.date);
                            Ok(json!({ "error": UNDATED, "date": date }))
                        }
                        Err(refusal @ Refusal::TallyChanged { tally, revision }) => {
                            let error = refusal.to_string();
                            Ok(json!({ "error": error, "tally": tally, "revision": revision }))
                        }
                        answer => Ok(json!(answer?)),
                    };
                }
                _ => {}
            }
        }
    }
}
