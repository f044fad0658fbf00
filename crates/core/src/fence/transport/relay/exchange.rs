//! How the window's rows reach every station. They need no root, since nobody has to agree on them.
//!
//! Each frame has XORs of a random choice of what its sender holds. A relay keeps a few **targets**, the furthest
//! listeners that it can serve in each direction, and notes for each the sums that were sent in its reach. A turn
//! goes to what a target lacks. So nothing goes back to where it came from, and every place passes each row on once,
//! wherever the rovers are.
//!
//! A generation goes inward first, and then outward, each at [times](Schedule) that follow the fence. Otherwise
//! a stolen relay could tell by when sums come how far off the rovers are.

use alloc::borrow::Cow;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::super::gather::Gather;
use super::context::Context;
use super::route::Route;
use crate::fence::Index;
use crate::fence::frames::{Exchanged, Stock};
use crate::fence::timetable::{Block, CYCLE, Layout, Schedule};
use crate::wire::mix::mix;
use crate::wire::sums::{Span, Sums, label_of, ones};

/// In a cycle, a relay and its neighbours must have so many clear turns in a target's reach. A listener that few of
/// them reach is served by others, and would hold them up.
const TARGETS_TURNS: u32 = CYCLE as u32 * 3 / 8 - 1;

/// A relay that has had no news of a generation for so many slots has been left with what it holds.
const QUIET_SLOTS: usize = 8;

#[derive(Clone, Default)]
pub(super) struct Exchange {
    generations: Vec<Generation>,
    targets: Vec<Target>,
    /// Each neighbour's last word of a shortfall, with the sums that it has likely had since.
    shortfalls: BTreeMap<Index, Stock>,
}

#[derive(Clone)]
struct Target {
    station: Index,
    is_inward: bool,
    /// The frames that this relay knows to have been sent in its reach, whatever they held.
    frames: usize,
}

#[derive(Clone, Default)]
struct Generation {
    sums: Sums,
    /// A bit for each sum that is a row of the relay's own cell, and for each that may go inward.
    own: u64,
    inbound: u64,
    /// One for each target, and last that of anyone at all.
    ears: Vec<Ear>,
    /// The greatest rank that a neighbour has had, and the slot of the last news.
    richest: usize,
    news_at: usize,
}

/// What a station has been sent of one generation.
#[derive(Clone, Default)]
struct Ear {
    span: Span,
    /// A bit for each of the relay's sums that does not follow from that.
    lacked: u64,
    sent: usize,
}

/// Why a sum is sent, from the best reason down. Each goes to the earliest generation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    /// Nobody else holds a row that is due.
    Unaired,
    Inward,
    Outward,
    /// The same before it is due, in case the relay fails.
    Early,
    /// Rovers cannot say what they lack, and those at an end hear few speakers. So spare room goes to the
    /// generation of which a target has been sent the fewest sums beyond its rank.
    Spare(isize),
}

/// One sum of a frame, with a bit for each of the relay's that is in it.
struct Choice {
    stock: Stock,
    sums: u64,
}

impl Exchange {
    /// Begins a play with the `rows` of the cells. Nothing counts as sent, since a flood may have cut the last short.
    pub fn begin(&mut self, context: &Context, block: &Block, rows: &Gather, down: &[Index]) {
        let (layout, timetable) = (&context.layout, &context.timetable);
        let generations = timetable.generations();
        (self.generations).resize_with(generations.count(), Generation::default);
        for (number, row) in rows.rows() {
            let it = &mut self.generations[generations.of(number.into()).0];
            if row.len() == context.format().longest_row
                && let Some(bit) = it.add(row)
            {
                it.inbound |= bit;
                it.own |= bit * u64::from(rows.is_own(number));
            }
        }
        let turns = |it| match timetable.is_quick(block) {
            true => layout.through_turns(it),
            false => layout.turns(it),
        };
        let target = |station| Target {
            station,
            is_inward: layout.depth_share(station) < layout.depth_share(context.station),
            frames: 0,
        };
        let targets = targets(layout, context.station, down, turns);
        self.targets = Vec::from_iter(targets.into_iter().map(target));
        self.shortfalls.clear();
        for it in &mut self.generations {
            let ear = |lacked| Ear {
                lacked,
                ..Ear::default()
            };
            it.ears = vec![ear(it.sums.all()); self.targets.len()];
            it.ears.push(ear(it.own));
            it.news_at = 0;
        }
    }

    /// By generation.
    pub fn sums(&self) -> impl Iterator<Item = &Sums> {
        self.generations.iter().map(|it| &it.sums)
    }

    /// Whether some target has been sent too few frames to hold every rover's row. No rover bears on that.
    pub fn has_been_slow(&self, context: &Context) -> bool {
        (self.targets.iter()).any(|it| it.frames < context.timetable.frames_of_window())
    }

    pub fn frame(&self, route: Route, offset: usize) -> Exchanged {
        let stocks = self.generations.iter().enumerate();
        let short = stocks
            .filter(|(_, it)| it.richest > it.sums.rank() && it.news_at + QUIET_SLOTS <= offset);
        // One that nobody can make good must not hide the others.
        let shortfall = short.min_by_key(|it| mix(route.draw(offset), it.0 as u64));
        let sum = |it: Choice| {
            let sums = &self.generations[it.stock.generation].sums;
            (it.stock, sums.xor(it.sums))
        };
        Exchanged {
            shortfall: shortfall.map(|(generation, it)| Stock {
                generation,
                rank: it.sums.rank(),
            }),
            sums: Vec::from_iter(self.choose(route, offset).into_iter().map(sum)),
        }
    }

    pub fn note_sent(&mut self, route: Route, offset: usize) {
        for Choice { stock, sums } in self.choose(route, offset) {
            let Generation {
                sums: held, ears, ..
            } = &mut self.generations[stock.generation];
            (ears.iter_mut()).for_each(|it| it.hear(held.label(sums), held));
            self.note_relief(stock.generation, |_| true);
        }
        self.targets.iter_mut().for_each(|it| it.frames += 1);
    }

    pub fn hear(&mut self, route: Route, from: Index, offset: usize, frame: &Exchanged) {
        let (layout, own) = (&route.context.layout, route.context.station);
        let reaches = |it: Index| it == from || layout.links(from).contains(&it);
        let reached = Vec::from_iter(self.targets.iter().map(|it| reaches(it.station)));
        let is_from_beyond = layout.depth_share(from) >= layout.depth_share(own);
        for (stock, sum) in &frame.sums {
            // It has none if it has not begun this play.
            let Some(it) = self.generations.get_mut(stock.generation) else {
                return;
            };
            it.richest = it.richest.max(stock.rank);
            if let Some(bit) = it.add(sum) {
                it.inbound |= bit * u64::from(is_from_beyond);
                it.news_at = offset;
            }
            let ears = it.ears.iter_mut().zip(reached.iter().chain([&true]));
            for (ear, &is_reached) in ears {
                match is_reached {
                    true => ear.hear(label_of(sum), &it.sums),
                    false => ear.forget_known(&it.sums),
                }
            }
            self.note_relief(stock.generation, reaches);
        }
        (self.targets.iter_mut().zip(reached)).for_each(|(it, has)| it.frames += usize::from(has));
        match frame.shortfall {
            Some(stock) => self.shortfalls.insert(from, stock),
            None => self.shortfalls.remove(&from),
        };
    }

    /// Notes a sum of `generation` that has gone out to all that it `reaches`.
    fn note_relief(&mut self, generation: usize, reaches: impl Fn(Index) -> bool) {
        for (&station, stock) in &mut self.shortfalls {
            stock.rank += usize::from(stock.generation == generation && reaches(station));
        }
    }

    fn choose(&self, route: Route, offset: usize) -> Vec<Choice> {
        let context = route.context;
        let share = context.layout.depth_share(context.station);
        let schedule = context.timetable.schedule(route.block, share);
        // As they will be once the sums so far have gone out.
        let mut ears = Vec::from_iter(self.generations.iter().map(|it| Cow::from(&it.ears)));
        let mut owed = vec![0; self.generations.len()];
        for it in self.shortfalls.values() {
            if let Some(held) = self.generations.get(it.generation) {
                let lacked = held.sums.rank().saturating_sub(it.rank);
                owed[it.generation] = lacked.max(owed[it.generation]);
            }
        }
        let mut choices = Vec::new();
        for nth in 0..Exchanged::room(context.format()) as u64 {
            let needs = (0..self.generations.len()).filter_map(|generation| {
                let (ears, is_owed) = (&ears[generation], owed[generation] > 0);
                let need = self.need(generation, ears, is_owed, (&schedule, offset))?;
                Some((need, generation))
            });
            let Some((need, generation)) = needs.min_by_key(|it| it.0.reason) else {
                break;
            };
            let held = &self.generations[generation].sums;
            let sums = need.draw(held, &ears[generation], mix(route.draw(offset), nth));
            (ears[generation].to_mut().iter_mut()).for_each(|it| it.hear(held.label(sums), held));
            owed[generation] = owed[generation].saturating_sub(1);
            let rank = need.free.count_ones() as usize;
            let stock = Stock { generation, rank };
            choices.push(Choice { stock, sums });
        }
        choices
    }

    /// The best reason to send a sum of `generation`. None if it holds none that may go yet.
    fn need(
        &self,
        generation: usize,
        ears: &[Ear],
        is_owed: bool,
        (schedule, offset): (&Schedule, usize),
    ) -> Option<Need> {
        let it = &self.generations[generation];
        let [goes_inward, goes_outward] = schedule.due(generation).map(|due| offset >= due);
        let free = match (goes_inward, goes_outward) {
            (_, true) => it.sums.all(),
            (true, false) => it.inbound,
            (false, false) => it.own,
        };
        let of_ear = |(ear, Ear { lacked, sent, .. }): (usize, &Ear)| {
            let spare = Reason::Spare(*sent as isize - free.count_ones() as isize);
            let reason = match self.targets.get(ear) {
                None if lacked & free == 0 => return None,
                None if goes_inward => Reason::Unaired,
                None => Reason::Early,
                Some(target) if !(goes_outward || goes_inward && target.is_inward) => return None,
                Some(_) if lacked & free == 0 => spare,
                Some(target) if target.is_inward => Reason::Inward,
                Some(_) => Reason::Outward,
            };
            Some((reason, ear))
        };
        let anyone = self.targets.len();
        let of_shortfall = (is_owed && goes_outward).then_some((Reason::Outward, anyone));
        // A relay with no target may still have rovers.
        let of_rovers = (goes_outward && anyone == 0).then(|| {
            let surplus = ears[anyone].sent as isize - it.sums.rank() as isize;
            (Reason::Spare(surplus), anyone)
        });
        let reasons = ears.iter().enumerate().filter_map(of_ear);
        let (reason, ear) = reasons.chain(of_shortfall).chain(of_rovers).min()?;
        (free != 0).then_some(Need { reason, ear, free })
    }
}

#[derive(Clone, Copy)]
struct Need {
    reason: Reason,
    /// Whose it is.
    ear: usize,
    /// A bit for each sum that may go.
    free: u64,
}

impl Need {
    /// A random choice of the `held` sums, which is news to its ear if any can be.
    fn draw(self, held: &Sums, ears: &[Ear], draw: u64) -> u64 {
        let (ear, sums) = (&ears[self.ear], draw & self.free);
        let lowest = |bits: u64| bits & bits.wrapping_neg();
        match lowest(ear.lacked & self.free) {
            0 if sums == 0 => lowest(self.free),
            news if ear.span.has(held.label(sums)) => sums ^ news,
            _ => sums,
        }
    }
}

impl Generation {
    /// Returns the bit of a `sum` that is news. Every ear lacks it until it is told more.
    fn add(&mut self, sum: &[u8]) -> Option<u64> {
        let bit = self.sums.add(sum).then(|| 1 << (self.sums.rank() - 1))?;
        self.ears.iter_mut().for_each(|it| it.lacked |= bit);
        Some(bit)
    }
}

impl Ear {
    fn hear(&mut self, label: u64, held: &Sums) {
        self.sent += 1;
        self.span.add(label);
        self.forget_known(held);
    }

    fn forget_known(&mut self, held: &Sums) {
        let known = ones(self.lacked).filter(|it| self.span.has(held.label(1 << it)));
        self.lacked ^= known.map(|it| 1 << it).sum::<u64>();
    }
}

/// The furthest listener that is up and that the `turns` serve well, and then the same among those that it leaves out.
fn targets(
    layout: &Layout,
    own: Index,
    down: &[Index],
    turns: impl Fn(Index) -> u64,
) -> Vec<Index> {
    let near = layout.links(own).iter().copied();
    let (_, jammed) = near.clone().fold((0, 0), |(taken, jammed), it| {
        (taken | turns(it), jammed | taken & turns(it))
    });
    let merit = |target: Index| {
        let reaches = |it: &Index| *it == target || layout.links(*it).contains(&target);
        let all = (near.clone().filter(reaches)).fold(turns(own), |all, it| all | turns(it));
        let clear = (all & !jammed).count_ones().min(TARGETS_TURNS);
        (clear, layout.apart_m(own, target) as u64, target)
    };
    let listeners = near.clone();
    let listeners = listeners.filter(|it| layout.colour(*it).is_some() && !down.contains(it));
    let (mut left, mut targets) = (Vec::from_iter(listeners.map(merit)), Vec::new());
    while let Some(&(.., target)) = left.iter().max() {
        targets.push(target);
        let apart_m = layout.apart_m(own, target);
        left.retain(|it| it.2 != target && layout.apart_m(it.2, target) >= apart_m);
    }
    targets
}
