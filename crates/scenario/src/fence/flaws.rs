//! The margin that a fence needs on its ground, and what keeps one from hiding.

use std::fmt;

use quiet_mesh_core::fence::{Design, Fence, decibels};

use crate::placer::Terrain;
use crate::{Channel, FenceRule, Located, Scenario};

/// A post in a hollow is deafer to every cover. The margin for that is so many dB, which allow for relays
/// that lose power, and so many deviations of the shadowing (`journal/bugs/posts-in-hollows-heard-rovers.md`).
const HOLLOWS: (f64, f64) = (2.4, 2.6);

/// Radios may be a dB off their stated power, so soundings that vary no more are those of flat ground.
const RADIOS_DB: f64 = 1.0;

/// The widest margin that a fence is laid for, in dB.
pub const MOST_DEAF_DB: f64 = 21.25;

/// A few soundings tell the shadowing roughly, so they prove only this share of what they show.
const PROVEN: f64 = 0.85;

/// The thin cells that a message names.
const NAMED: usize = 3;

/// Why posts can tell the meshes inside a fence apart.
#[derive(Clone, Debug, PartialEq)]
pub enum Flaw {
    NoCovers,
    PlainRule,
    /// Its margin against deaf posts is too small for ground with this shadowing.
    TooThin {
        deaf_db: f64,
        shadowing: f64,
    },
    /// It hides only while at most `k` relays round a cell lose power, which is fewer than usual.
    FewCovers {
        k: u8,
    },
    /// Its relays leave too few covers over some cells, as in a [`Leak`](crate::placer::Leak).
    Exposed {
        hearing: f64,
        times: f64,
        limit: f64,
        cells: Vec<Located>,
    },
}

impl Flaw {
    /// Whether a fence that has this one gives nothing more away by having the `other`, on the same ground.
    pub fn is_as_bad_as(&self, other: &Flaw) -> bool {
        match (self, other) {
            (Flaw::NoCovers, _) => true,
            (_, Flaw::NoCovers) => false,
            (Flaw::PlainRule, _) | (Flaw::Exposed { .. }, Flaw::Exposed { .. }) => true,
            (Flaw::TooThin { deaf_db: own, .. }, Flaw::TooThin { deaf_db, .. }) => own <= deaf_db,
            (Flaw::FewCovers { k: own }, Flaw::FewCovers { k }) => own <= k,
            _ => false,
        }
    }

    /// The options with which `plan` lays a fence that lacks it, if any do.
    pub fn cure(&self) -> Option<&'static str> {
        match self {
            Flaw::NoCovers => None,
            Flaw::PlainRule => Some(" --rule muffled"),
            Flaw::TooThin { .. } | Flaw::Exposed { .. } => Some(""),
            Flaw::FewCovers { .. } => Some(" --k 3"),
        }
    }
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Flaw::NoCovers => write!(f, "this fence has no covers. {}", Channel::SINR_EXPOSURE),
            Flaw::PlainRule => f.write_str(
                "this fence has the plain rule, which leaves a hole round each listener. Posts there that are a \
                 little deaf hear rovers in every run, and others do when relays lose power, which adds up.",
            ),
            Flaw::FewCovers { k } => write!(
                f,
                "this fence has k = {k}, so posts hear rovers whenever more relays than that lose power round a \
                 cell, which adds up."
            ),
            Flaw::Exposed { hearing, times, limit, ref cells } => {
                let posts = match hearing {
                    1.0 => "ordinary posts".to_owned(),
                    _ => format!("deaf posts, which hear {:.0}% less far than a rover,", 100.0 * (1.0 - hearing)),
                };
                let mut near = Vec::from_iter(cells.iter().take(NAMED).map(Located::to_string));
                near.extend((cells.len() > NAMED).then(|| format!("{} more places", cells.len() - NAMED)));
                write!(
                    f,
                    "this fence has too few covers, most of all near {}. If 5% of its relays lose power in each \
                     run, {posts} can hear rovers {times:.2} times in 300 runs, and the limit is {limit:.2}.",
                    near.join(" and ")
                )
            }
            Flaw::TooThin { deaf_db, shadowing } => write!(
                f,
                "this fence is too thin for its ground. It hides from posts that are {deaf_db} dB deafer than a \
                 rover, and shadowing of {shadowing:.2} takes {} dB, so posts in hollows hear rovers.",
                margin_db(shadowing)
            ),
        }
    }
}

/// The deafness that hollows add under this shadowing, rounded up to a quarter of a dB.
fn margin_db(shadowing: f64) -> f64 {
    match shadowing {
        0.0 => 0.0,
        _ => (4.0 * (HOLLOWS.0 + HOLLOWS.1 * decibels(shadowing.exp()))).ceil() / 4.0,
    }
}

impl Scenario {
    /// All that keeps a `fence` from hiding rovers on this ground, the worst first.
    pub fn flaws(&self, fence: &Fence) -> Vec<Flaw> {
        let mut flaws = self.design_flaws(&fence.design);
        flaws.extend(self.exposure(fence));
        flaws
    }

    /// The flaw that a fence has for where its relays stand, whatever it was laid for. With no floor,
    /// it is measured on the one that the rovers suggest.
    pub fn exposure(&self, fence: &Fence) -> Option<Flaw> {
        let terrain = match self.has_floor() {
            true => self.terrain(),
            false => match self.proposed_ground() {
                Some(ground) => Terrain::new(Some(&ground), &[], &[]),
                None => Terrain::new(None, &[self.proposed_area()], &[]),
            },
        };
        terrain.leak(fence).map(|leak| Flaw::Exposed {
            hearing: leak.hearing,
            times: leak.times,
            limit: leak.limit,
            cells: leak.cells.into_iter().map(|it| self.locate(it)).collect(),
        })
    }

    /// The flaws of the rule that its stations play, which no placing mends.
    fn design_flaws(&self, design: &Design) -> Vec<Flaw> {
        let (deaf_db, shown) = (design.deaf_db, self.sounded_shadowing());
        let [proven, shadowing] =
            [PROVEN * shown, shown].map(|it| it.max(self.impairments.shadowing));
        match design {
            Design {
                powers_add: true, ..
            } => vec![Flaw::NoCovers],
            Design { muffle: 0, .. } => vec![Flaw::PlainRule],
            &Design { k, .. } => {
                let flaws = [
                    (deaf_db < margin_db(proven)).then_some(Flaw::TooThin { deaf_db, shadowing }),
                    (k < Design::default().k).then_some(Flaw::FewCovers { k }),
                ];
                flaws.into_iter().flatten().collect()
            }
        }
    }

    /// Asks for the margin that its ground needs, if it has less. The settings keep that, since the
    /// soundings that showed it go with each relay that is moved.
    pub fn allow_for_ground(&mut self) {
        if let [Flaw::TooThin { shadowing, .. }, ..] = self.design_flaws(&self.wanted_design())[..]
        {
            self.relays.deaf_db = Some(margin_db(shadowing).min(MOST_DEAF_DB));
        }
    }

    /// Keeps the callers and the `k` of a fleet's `standing` fence unless it states another, so that a change of the
    /// roster is not one of the fence too.
    pub fn follow_design(&mut self, standing: &Design) {
        if standing.muffle == 0 && standing.callers == 2 {
            self.relays.spare_caller.get_or_insert(false);
        }
        let is_muffled = self.relays.rule.unwrap_or_default() == FenceRule::Muffled;
        if is_muffled && standing.muffle > 0 && self.wanted_design().k != standing.k {
            self.relays.k.get_or_insert(standing.k);
        }
    }

    fn sounded_shadowing(&self) -> f64 {
        let reach_m = self.relay_range_m();
        let place = |id: usize| self.stations[id].place;
        let shown = (self.soundings).shadowing(|[a, b]| place(a).distance(place(b)) / reach_m);
        if decibels(shown.exp()) > RADIOS_DB {
            shown
        } else {
            0.0
        }
    }
}
