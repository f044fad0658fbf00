//! How a station finds and keeps the step at which it just reaches each listener.
//!
//! In a roll call it sends a probe, and its answer. The listener then says which it heard. A frame
//! that was heard proves that its step reaches, but one that was not may only have been lost. So a
//! cover drops at once and rises slowly, and an answer rises at its second miss in a row.
//!
//! A wrong cover can jam a listener or shut a cell. It cannot bare ground that a listener counts on,
//! since the [`Answer`] proves itself. Only fixed stations' frames are ever measured.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::moves::{Change, are_scattered, fit_another_place, usual};
use super::{Answer, Design, Fence, Index, Step};
use crate::FULL_RANGE;

/// A step is clear once so many probes in a row were not heard, while every answer was.
/// If one frame in ten is lost, that
/// is seldom wrong, and then mostly by less than the back-off. The next probe that is heard undoes it.
const MISSES: u8 = 3;

/// The most steps by which a station tells a listener that their path has changed.
pub const MOST_CHANGE: i16 = 7;

/// Fewer paths say too little about the ground.
const FEWEST_PATHS: usize = 4;

/// A station, in its fence.
type Own<'a> = (&'a Fence, Index);

/// What a path is compared with.
#[derive(Clone, Copy)]
enum Since {
    /// The survey alone.
    Surveyed,
    /// The soundings or the survey. Only they show an early move.
    Stated,
    /// The station's first measurement. Only that holds on rough ground that was not sounded.
    Laid,
}

/// The path to one listener. Steps go from -1, under the lowest, to one over the highest.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LinkEstimate {
    /// The highest step that is taken not to reach. It is always under `reaching`.
    clear: i16,
    /// The lowest that is taken to reach.
    reaching: i16,
    /// The step that is being probed, and the probes at it that were not heard.
    trial: i16,
    misses: u8,
    /// How far `clear` falls if it is heard, and `reaching` rises if it is not. Each doubles.
    fall: i16,
    rise: i16,
    /// `clear` when the link estimate first closed on one step.
    laid: Option<i16>,
}

impl LinkEstimate {
    fn heard(&mut self, step: i16) {
        if step <= self.reaching {
            (self.reaching, self.rise) = (step, 0);
        }
        if step <= self.clear {
            self.clear = (step - self.fall).max(-1);
            self.fall = (2 * self.fall).min(256);
            // Only a guess, which must be tested before the search goes on above it.
            (self.trial, self.misses) = (self.clear.max(0), 0);
        } else if step <= self.trial {
            self.search();
        }
    }

    fn missed(&mut self, step: i16, top: i16) {
        if step >= self.reaching {
            // A path that loses answers loses probes too, and a cover that rose on that would jam.
            self.misses = 0;
        }
        if (step, self.reaching) == (top, top) {
            // Its answers may only be colliding, and loud ones take others with them. So it starts over.
            (self.reaching, self.rise) = (self.clear + 1, 1);
            return self.search();
        }
        if step == self.reaching {
            self.reaching = (step + self.rise).min(top);
            self.rise = (2 * self.rise).clamp(1, 256);
        }
        self.misses += u8::from(step == self.trial);
        if self.misses == MISSES {
            (self.clear, self.fall) = (step, 1);
            if (self.reaching, self.rise) == (step + 1, 0) {
                self.laid.get_or_insert(step);
            }
            self.search();
        }
    }

    /// Tries the step half way. Once the link estimate has closed that is `clear`, which drift may undo.
    fn search(&mut self) {
        let half_way = self.clear + (self.reaching - self.clear) / 2;
        (self.trial, self.misses) = (half_way.max(0), 0);
    }
}

/// What one station has measured. It keeps this across restarts, until it is surveyed again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkEstimates {
    design: Design,
    top: Step,
    /// For each other listener, in order.
    link_estimates: Vec<(Index, LinkEstimate)>,
    /// In its last run it heard nothing; and it is not where it was surveyed.
    pub(crate) is_deaf: bool,
    has_moved: bool,
    /// Its last fix showed the same. A start needs its receiver for the time, and so gets a new one.
    #[serde(skip)]
    pub(crate) is_fix_elsewhere: bool,
    /// The error of the last fix that did, until one would not with that error either.
    #[serde(skip)]
    pub(crate) away_m: Option<f64>,
    /// These stand in for the `gauges` of paths that have one end away, by its fix. So such a move
    /// is not taken for the other end's, and a station that is carried back finds its paths as it left them.
    #[serde(skip)]
    pub(crate) astray: Vec<(Index, LinkEstimate)>,
    /// The listeners that then heard it and said so. Its other link estimates have not followed the drift.
    #[serde(skip)]
    fresh: Vec<Index>,
    /// The run after the last that it has played from its start, whose text it had in that, and whether it was heard
    /// badly. All bear on its plans, so they outlive an epoch, or posts would hear one begin.
    #[serde(skip)]
    pub(crate) senior_in: Option<crate::Run>,
    #[serde(skip)]
    pub(crate) last_list: Option<u8>,
    #[serde(skip)]
    pub(crate) was_heard_badly: bool,
    /// When those that this start found in its store were saved.
    #[serde(skip)]
    pub(crate) stored_at: Option<crate::Time>,
}

impl LinkEstimates {
    /// A station that has just been laid. It starts from the soundings, or else from the survey.
    pub fn new(fence: &Fence, station: Index) -> LinkEstimates {
        let stations = (0..).zip(&fence.stations);
        let listeners = stations.filter(|(index, it)| it.colour.is_some() && *index != station);
        let link_estimate = |listener| {
            let clear = stated_clear((fence, station), listener);
            LinkEstimate {
                clear,
                reaching: clear + 1,
                fall: 1,
                rise: 0,
                misses: 0,
                trial: clear.max(0),
                laid: None,
            }
        };
        LinkEstimates {
            design: fence.design,
            top: fence.design.ladder().top(),
            is_deaf: false,
            has_moved: false,
            is_fix_elsewhere: false,
            away_m: None,
            astray: Vec::new(),
            fresh: Vec::new(),
            senior_in: None,
            last_list: None,
            was_heard_badly: false,
            stored_at: None,
            link_estimates: listeners.map(|(it, _)| (it, link_estimate(it))).collect(),
        }
    }

    /// The step of the next probe to `listener`.
    pub fn probe(&self, listener: Index) -> Option<Step> {
        self.step(self.link_estimate(listener)?.trial)
    }

    /// The step of its first answer, which a station that has nothing to promise still sends, empty.
    pub fn answer_step(&self, listener: Index) -> Option<Step> {
        self.step(self.link_estimate(listener)?.reaching)
    }

    /// Takes the word of `listener` on its own fix, before it [learns](Self::learn) from the rest.
    pub(crate) fn hear_of_fix(&mut self, listener: Index, is_away: bool) {
        let link_estimate = self.link_estimate(listener).copied();
        self.astray.retain(|it| it.0 != listener);
        if is_away || self.is_away() {
            self.astray.extend(link_estimate.map(|it| (listener, it)));
        }
    }

    /// Whether a fix has shown a move, and no later one its end. A poorer fix shows neither.
    pub(crate) fn is_away(&self) -> bool {
        self.away_m.is_some()
    }

    /// Takes the word of `listener` on a probe or an answer at `step`. If no word comes, nothing
    /// is learned: the listener may be down.
    pub fn learn(&mut self, listener: Index, step: Step, heard: bool) {
        if self.design.powers_add {
            return;
        }
        let (mut all, top) = (
            self.astray.iter_mut().chain(&mut self.link_estimates),
            self.top,
        );
        let Some((_, link_estimate)) = all.find(|it| it.0 == listener) else {
            return;
        };

        match heard {
            true => link_estimate.heard(step.0.into()),
            false => link_estimate.missed(step.min(top).0.into(), top.0.into()),
        }

        debug_assert!(link_estimate.clear < link_estimate.reaching);
    }

    /// Its cover while the listeners `open` are open, each of which has asked for a `raise`.
    pub fn cover(&self, open: &[Index], raise: impl Fn(Index) -> u8) -> Option<Step> {
        let raised = |&it: &Index| Some(Step(self.clear(it)?.0.saturating_add(raise(it))));
        self.design.cover(open.iter().map(raised))
    }

    /// Its answers to `listener`, if it has a cover and has not moved. The second
    /// is a step louder, against drift and loss.
    pub fn answers(&self, listener: Index, open: &[Index]) -> Option<[Answer; 2]> {
        let link_estimate = self.link_estimate(listener)?;
        // A caller must not go too far, and a step that keeps being heard is no bound on that.
        let is_known = link_estimate.fall <= 4;
        let others = open
            .iter()
            .filter(|&&it| it != listener)
            .map(|&it| self.clear(it));
        let first = (self.design).answer(
            self.step(link_estimate.reaching)?,
            self.clear(listener),
            others,
        )?;
        let sent_at = self
            .step(link_estimate.reaching + 1)
            .unwrap_or(first.sent_at);
        let answers = [first, Answer { sent_at, ..first }];
        ((is_known || self.design.callers == 0) && !self.has_moved()).then_some(answers)
    }

    /// Whether it is not where it was surveyed. Such a listener must keep its cell shut.
    pub fn has_moved(&self) -> bool {
        self.has_moved || self.is_fix_elsewhere
    }

    /// Decides that from a `fix` that is at most `error_m` out, before a run.
    pub fn take_fix(&mut self, (fence, station): Own, fix: crate::Place, error_m: f64) {
        self.is_fix_elsewhere = fence.shows_move(station, fix, error_m);
        let is_back = |it: &mut f64| !fence.shows_move(station, fix, *it);
        if self.is_fix_elsewhere {
            self.away_m = Some(error_m);
        } else if self.away_m.take_if(is_back).is_some() {
            self.astray.clear();
        }
    }

    /// Decides that from its paths to the listeners whose word is `fresh`, and from what it was `told`.
    /// The ground `is_known` if most of those [find their own paths as stated](Self::is_as_stated).
    pub fn judge(&mut self, own: Own, fresh: &[Index], is_known: bool, told: &[(Index, i16)]) {
        let is_sound = |it: &Index| self.is_away() || self.astray.iter().all(|path| path.0 != *it);
        self.fresh = fresh.iter().copied().filter(is_sound).collect();
        let (design, had_moved) = (&self.design, self.has_moved);
        let shows = |since| {
            let it = self.changes(own, since);
            are_scattered(design, &it, it.len() / 4) || fit_another_place(design, &it, had_moved)
        };
        let change = |other, least, most| {
            let to = own.0.offset(other, own.1);
            Change {
                other,
                to,
                least,
                most,
            }
        };
        // Lost frames make a path seem longer, but never shorter.
        let sure = Vec::from_iter(told.iter().map(|it| change(it.0, it.1.min(0), it.1)));
        let mut exact = Vec::from_iter(told.iter().map(|it| change(it.0, it.1, it.1)));
        let is_still_away = had_moved && are_scattered(design, &exact, 2);
        exact.retain(|it| it.most.abs() < MOST_CHANGE);
        // First measurements are not made at one time, so drift sets them apart.
        self.has_moved = !self.is_as_stated(own) && shows(Since::Laid)
            || is_known && shows(Since::Stated)
            || are_scattered(design, &sure, 2)
            || is_still_away
            || fit_another_place(design, &exact, had_moved);
    }

    /// Whether most of its paths are as the fence states them.
    pub fn is_as_stated(&self, own: Own) -> bool {
        usual(&self.design, &self.changes(own, Since::Stated)).is_some()
    }

    /// What it tells its `listeners`: by how many steps each path has grown beyond its others. One that
    /// has moved across the floor cannot see that in its own paths, which run along it.
    pub fn to_tell(&self, own: Own) -> Vec<(Index, i16)> {
        let told = |&since| {
            let changes = self.changes(own, since);
            let usual = usual(&self.design, &changes).filter(|_| !self.has_moved())?;
            let beyond =
                |it: &Change| (it.other, (it.most - usual).clamp(-MOST_CHANGE, MOST_CHANGE));
            Some(changes.iter().map(beyond).collect())
        };
        ([Since::Stated, Since::Laid].iter().find_map(told)).unwrap_or_default()
    }

    /// Whether its paths to these `listeners` go by distance alone. Its own power changes them all alike,
    /// and no other station's changes any.
    pub fn finds_ground_even(&self, own: Own, listeners: &[Index]) -> bool {
        let is_even = |listeners| {
            let changes = self.changes_to(listeners, own, Since::Surveyed);
            changes.len() >= FEWEST_PATHS && usual(&self.design, &changes).is_some()
        };
        // After a start none is fresh.
        is_even(&self.fresh) || self.fresh.is_empty() && is_even(listeners)
    }

    fn changes(&self, own: Own, since: Since) -> Vec<Change> {
        self.changes_to(&self.fresh, own, since)
    }

    fn changes_to(&self, listeners: &[Index], own: Own, since: Since) -> Vec<Change> {
        let change = |&other: &Index| {
            let it = self.link_estimate(other)?;
            let was = match since {
                Since::Surveyed => clear_of(own.0, own.0.offset(other, own.1).length()),
                Since::Stated => stated_clear(own, other),
                Since::Laid => it.laid?,
            };
            (was.max(it.clear) < self.top.0.into()).then(|| Change {
                other,
                to: own.0.offset(other, own.1),
                least: it.clear - was,
                // One missed answer has more likely been lost.
                most: it.reaching + it.rise.max(1) - 2 - was,
            })
        };
        listeners.iter().filter_map(change).collect()
    }

    fn clear(&self, listener: Index) -> Option<Step> {
        self.step(self.link_estimate(listener)?.clear)
    }

    fn link_estimate(&self, listener: Index) -> Option<&LinkEstimate> {
        let found = self
            .link_estimates
            .binary_search_by_key(&listener, |it| it.0);
        let astray = self.astray.iter().find(|it| it.0 == listener);
        Some(&astray.unwrap_or(&self.link_estimates[found.ok()?]).1)
    }

    fn step(&self, step: i16) -> Option<Step> {
        Some(Step(step.try_into().ok()?)).filter(|&it| it <= self.top)
    }
}

/// The highest step that is clear of `listener` by the soundings, or else by the survey.
fn stated_clear((fence, station): Own, listener: Index) -> i16 {
    clear_of(fence, fence.path_m(station, listener))
}

/// A plan rounds each range up to a whole part of the reach, so a step that ends within the path's last part spans it.
fn clear_of(fence: &Fence, path_m: f64) -> i16 {
    let part_m = fence.design.reach_m / f64::from(FULL_RANGE);
    let clear = fence
        .design
        .ladder()
        .short_of(part_m * libm::floor(path_m / part_m));
    clear.map_or(-1, |it| it.0.into())
}
