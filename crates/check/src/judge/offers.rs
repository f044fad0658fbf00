//! What clients offered, and were told of it.

use super::Judge;
use crate::facts::{Answer, Input, TALLY};
use crate::{AckLine, ClockReading, OfferedChange, Rule, Run, StationId, ToldFate};

impl Judge {
    /// A station that names a distant first run would put off promise 3 at will. One run of slack
    /// allows for a reading that may have been taken before the acknowledgement came. A fresh one
    /// was taken after it.
    pub(super) fn read_clock(&mut self, at: ClockReading, is_fresh: bool) {
        self.clock = self.clock.max(at);
        let Some((first_run, station)) = self.latest_first_run.take() else {
            return;
        };
        match i128::from(first_run) - i128::from(self.clock.run) {
            ..=1 => {}
            2 if !is_fresh => self.latest_first_run = Some((first_run, station)),
            _ => self.put_off(at, first_run, station),
        }
    }

    /// The clock read `at` after the first so many `acks`, so none may name a run beyond the next.
    pub(super) fn judge_first_runs(&mut self, at: ClockReading, acks: u64) {
        let later = self.report.acks.saturating_sub(acks) as usize;
        while self.unclocked.len() > later
            && let Some((first_run, station)) = self.unclocked.pop_front()
        {
            if i128::from(first_run) > i128::from(at.run) + 1 {
                self.put_off(at, first_run, station);
            }
        }
    }

    fn put_off(&mut self, at: ClockReading, first_run: Run, station: StationId) {
        let detail = format!("named this as an input's first run in run {}", at.run);
        self.breach(Rule::Counted, first_run, station, &detail);
    }

    pub(super) fn new_input(
        &mut self,
        station: StationId,
        field: String,
        change: OfferedChange,
        at: ClockReading,
    ) -> usize {
        self.facts.station(station);
        self.facts.inputs.push(Input {
            station,
            field,
            change,
            offered_at: at,
            answer: Answer::Unanswered,
            fate: None,
            first_unknown: None,
            last_waiting: None,
        });
        self.facts.inputs.len() - 1
    }

    pub(super) fn ack(&mut self, ack: AckLine) {
        let change = OfferedChange::Add(ack.add);
        let offered = ack.offer.and_then(|offer| self.input_of_offer.get(&offer));
        // The line is what the client was told, so it stands even if it matches no open offer.
        let open = offered.copied().filter(|&input| {
            let input = &self.facts.inputs[input];
            (input.station, input.change, input.answer) == (ack.station, change, Answer::Unanswered)
        });
        let input = open
            .unwrap_or_else(|| self.new_input(ack.station, TALLY.to_owned(), change, self.clock));
        if let Some(offer) = ack.offer {
            self.input_of_offer.insert(offer, input);
        }
        self.acknowledge(input, ack.first_run);
    }

    pub(super) fn acknowledge(&mut self, input: usize, first_run: Run) {
        let input = &mut self.facts.inputs[input];
        input.answer = Answer::Acknowledged {
            first_run,
            position: self.position,
        };
        self.latest_first_run = self.latest_first_run.max(Some((first_run, input.station)));
        self.unclocked.push_back((first_run, input.station));
        self.report.acks += 1;
    }

    pub(super) fn fate(&mut self, at: ClockReading, offer: u64, fate: ToldFate) {
        let Some(&input) = self.input_of_offer.get(&offer) else {
            return;
        };
        let input = &mut self.facts.inputs[input];
        match fate {
            ToldFate::Unknown => _ = input.first_unknown.get_or_insert(at),
            ToldFate::Waiting => input.last_waiting = Some(at),
            ToldFate::Counted | ToldFate::Lost => {}
        }
        match input.fate {
            None | Some((_, ToldFate::Waiting | ToldFate::Unknown)) => {
                input.fate = Some((at, fate))
            }
            Some((_, first))
                if fate != first && matches!(fate, ToldFate::Counted | ToldFate::Lost) =>
            {
                let detail = format!("called offer {offer} both counted and lost");
                let station = input.station;
                self.breach(Rule::Reported, at.run.max(0) as Run, station, &detail);
            }
            Some(_) => {}
        }
    }
}
