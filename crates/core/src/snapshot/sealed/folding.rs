//! The short form of the steps that few rovers have made.
//!
//! A step leaves the proposal only when a rover that has held it comes back. So where rovers wake in turn there is
//! one for each of them, and each may take only a few bytes. A plain step is therefore **folded** into the last
//! whole one, as bits after its standings. Standings that nothing follows end in zeros, which stand for no such step.

use alloc::vec::Vec;

use super::{Step, written};
use crate::snapshot::Page;
use crate::wire::bits::{BitReader, BitWriter, Malformed};
use crate::wire::column;
use crate::{Run, StationId};

/// With more, a column of their own is the shorter form.
const MOST_ENTRANTS: usize = 8;

/// No folded step is longer.
const LONGEST: usize = 24 + 8 * MOST_ENTRANTS;

/// A step's standings, from a number for each alias up to its last entrant's.
pub(super) fn pack_numbers(numbers: &[u32]) -> Vec<u8> {
    written(3 + column::max_len(numbers.len()), |bits| {
        bits.put(numbers.len() as u64, StationId::BITS);
        column::write_ranked(bits, numbers);
    })
}

pub(super) fn unpack_numbers(bits: &mut BitReader) -> Result<Vec<u32>, Malformed> {
    let len = bits.take(StationId::BITS)? as usize;
    column::read_ranked(bits, len)
}

pub(super) fn fold(steps: &[Step]) -> Vec<Step> {
    let mut folded: Vec<(&Step, Vec<Plain>)> = Vec::new();
    for (nth, step) in steps.iter().enumerate() {
        match folded.last_mut() {
            Some((_, rest)) if let Some(it) = Plain::of(&steps[nth - 1], step) => rest.push(it),
            _ => folded.push((step, Vec::new())),
        }
    }
    let whole = |(first, rest): (&Step, Vec<Plain>)| {
        let mut step = first.clone();
        let emit = |bits: &mut BitWriter| rest.iter().for_each(|it| it.emit(bits));
        step.standings.extend(written(LONGEST * rest.len(), emit));
        step
    };
    folded.into_iter().map(whole).collect()
}

pub(super) fn unfold(folded: Vec<Step>) -> Result<Vec<Step>, Malformed> {
    let mut steps = Vec::with_capacity(folded.len());
    for mut first in folded {
        let bits = &mut BitReader::new(&first.standings);
        unpack_numbers(bits)?;
        let rest = (first.standings).split_off(first.standings.len() - bits.remaining() / 8);
        let bits = &mut BitReader::new(&rest);
        steps.push(first);
        while bits.take_flag() == Ok(true) {
            steps.push(Plain::parse(bits)?.after(&steps[steps.len() - 1])?);
        }
    }
    Ok(steps)
}

/// A step of the same epoch and season as the last, which keeps no row and no setting.
struct Plain {
    /// From the last step to the run that this one built on, and from there to its own, less one.
    gaps: [Run; 2],
    /// Each one's alias, and the number for its standing.
    entrants: Vec<(StationId, u32)>,
}

impl Plain {
    fn of(last: &Step, step: &Step) -> Option<Plain> {
        let is_next = (step.page.epoch, step.season, step.after)
            == (last.page.epoch, last.season, Some(last.page.run));
        (is_next && step.setting.is_none() && !step.is_brief && step.displaced.is_empty())
            .then_some(())?;
        let numbers = unpack_numbers(&mut BitReader::new(&step.standings)).ok()?;
        let entrants = Vec::from_iter((0..).zip(numbers).filter(|it| it.1 > 0));
        let follows = step.follows?;
        let gaps = [
            follows.checked_sub(last.page.run)?,
            step.page.run.checked_sub(follows + 1)?,
        ];
        ((1..=MOST_ENTRANTS).contains(&entrants.len())).then_some(Plain { gaps, entrants })
    }

    fn after(self, last: &Step) -> Result<Step, Malformed> {
        let follows = last.page.run.checked_add(self.gaps[0]);
        let run = follows.and_then(|it| it.checked_add(self.gaps[1])?.checked_add(1));
        let end = self.entrants.iter().map(|it| usize::from(it.0) + 1).max();
        let mut numbers = vec![0; end.unwrap_or(0)];
        (self.entrants.iter()).for_each(|&(alias, it)| numbers[usize::from(alias)] = it);
        Ok(Step {
            page: Page {
                run: run.ok_or(Malformed::OutOfRange)?,
                ..last.page
            },
            season: last.season,
            follows,
            after: Some(last.page.run),
            standings: pack_numbers(&numbers),
            setting: None,
            is_brief: false,
            displaced: Default::default(),
        })
    }

    fn emit(&self, bits: &mut BitWriter) {
        bits.put(1, 1);
        (self.gaps.iter()).for_each(|&it| bits.put_number(it, Run::BITS));
        bits.put_unary(self.entrants.len() as u64 - 1);
        for &(alias, number) in &self.entrants {
            bits.put_number(alias.into(), StationId::BITS);
            bits.put_number(number.into(), u32::BITS);
        }
    }

    fn parse(bits: &mut BitReader) -> Result<Plain, Malformed> {
        let gaps = [bits.take_number(Run::BITS)?, bits.take_number(Run::BITS)?];
        let mut entrants = Vec::new();
        for _ in 0..=bits.take_unary()? {
            let alias = bits.take_number(StationId::BITS)? as StationId;
            entrants.push((alias, bits.take_number(u32::BITS)? as u32));
        }
        Ok(Plain { gaps, entrants })
    }
}
