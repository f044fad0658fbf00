//! The odds that one cell's invitation falls short, in a form that a search can climb.
//!
//! The rule answers yes or no for one roll call, so it takes a thousand calls to tell two nearly
//! equal fences apart, and a cover that nearly helps counts for nothing. This averages over who is
//! down in one pass, with the covers' edges blurred. It only steers: the rule judges the result.

use std::f32::consts::TAU;
use std::iter::zip;

use quiet_mesh_core::fence::{Design, ROLL, range_ratio};
use wide::f32x8;

use super::exposure::{SHIELDED, is_shielded};

/// The holes at which the odds are worked out, as shares of a rover's range.
const HOLES: [f32; 6] = [0.055, 0.095, 0.15, 0.22, 0.32, 0.5];
/// What stands in for them at a muffled listener: a raise in dB, and the share of a rover's range that
/// the invitation stays under its hearing. That blurs its edge by how far off the crew may lay it.
const RAISES: [(f64, f32); HOLES.len()] = [
    (0.5, 0.01),
    (1.0, 0.005),
    (1.75, 0.005),
    (4.0, 0.01),
    (7.5, 0.01),
    (7.5, 0.2),
];
/// The hole that a caller is taken to reach across, and the width of a cover's blurred edge.
const USUAL_HOLE: f32 = 0.12;
const BLUR: f32 = 0.04;
/// Where a circle is weak so seldom, those that ask for less are not worked out.
const SLIGHT: f32 = 3e-4;
/// The same for a raise, since the next one misses about a tenth as often.
const SELDOM: f32 = 0.015;
/// Most cells that are thin by no more than this chance turn out to be sound.
const DOUBT: f32 = 0.5;
const LANES: usize = 8;

/// A station's cover, seen from a listener at the origin.
#[derive(Clone, Copy, Default)]
pub(super) struct Cover {
    pub(super) at: [f32; 2],
    pub(super) away_m: f32,
    /// The distance to the nearest other open listener, or the reach.
    pub(super) limit_m: f32,
}

/// The chance that a live listener's invitation misses a rover, by the rover's distance.
#[derive(Clone, Copy, Default)]
pub(super) struct Misses([f32; HOLES.len()]);

/// How far a cell's floor goes from its listener.
#[derive(Clone, Copy, Default)]
pub(super) struct Rim {
    /// Across the line of the fence. Covers come from along it, so they are thinnest there.
    aside_m: f32,
    /// Sixteen ways, and the place of the floor that lies furthest each way.
    ways: [[f32x8; 2]; 2],
    places: [[f32x8; 2]; 2],
}

impl Rim {
    /// The fence runs at the angle `line`.
    pub(super) fn of(floor: impl Iterator<Item = [f32; 2]>, line: f32) -> Rim {
        let angles = f32x8::from_array(std::array::from_fn(|it| TAU / 16.0 * it as f32));
        let (north, east) = angles.sin_cos();
        let mut rim = Rim {
            ways: [[east, north], [-east, -north]],
            ..Rim::default()
        };
        let (north, east) = line.sin_cos();
        for [x, y] in floor {
            rim.aside_m = rim.aside_m.max((y * east - x * north).abs());
            for ([east, north], [xs, ys]) in zip(rim.ways, &mut rim.places) {
                let is_further = (east * (x - *xs) + north * (y - *ys)).simd_gt(f32x8::ZERO);
                [*xs, *ys] = [(x, *xs), (y, *ys)].map(|it| is_further.select(it.0.into(), it.1));
            }
        }
        rim
    }

    /// The furthest posts that hear an invited rover.
    fn posts(&self, invite_m: f32, earshot_m: f32) -> impl Iterator<Item = [f32x8; 2]> {
        zip(self.ways, self.places).map(move |([east, north], [x, y])| {
            let invited = share(invite_m / (x * x + y * y + 1e-3).sqrt());
            [
                x * invited + east * earshot_m,
                y * invited + north * earshot_m,
            ]
        })
    }
}

/// What the odds take from a design.
#[derive(Clone, Copy)]
pub(super) struct Odds {
    up: f32,
    /// The deafest posts that the design withstands, and then ordinary ones if they ask for more.
    threats: [Option<Threat>; 2],
    is_shielded: bool,
    callers: usize,
    needs_covers: bool,
    range_m: f32,
    travel_m: f32,
    /// How far one station's place may be out, as seen from another.
    error_m: f32,
    /// What one step does to a range, and what the doubt about a caller's step does.
    step: f32,
    doubt: f32,
    /// The share of the way to its limit that a cover surely goes, and the most that it can.
    over: f32,
    longest_m: f32,
    /// What each of `RAISES` does to a cover, if listeners muffle.
    raises: Option<[f32; HOLES.len()]>,
    /// The invitation that no hole leaves, and then each of `HOLES`.
    invites_m: [f32; 1 + HOLES.len()],
    /// One over the gap from each of those to the next.
    slopes: [f32; HOLES.len()],
}

#[derive(Clone, Copy)]
struct Threat {
    k: u8,
    /// The share of a rover's range at which such posts hear one.
    hearing: f32,
}

/// Covers whose edges lie anywhere in a band, a column for each figure.
#[derive(Default)]
struct Discs {
    count: usize,
    x: Column,
    y: Column,
    radius_m: Column,
    /// The square of the band's outer radius, and one over the band's width in squares.
    outer: Column,
    slope: Column,
    /// The chance that its station is up, and not calling.
    live: Column,
}

type Column = [f32; ROLL.next_multiple_of(LANES)];

impl Odds {
    pub(super) fn new(design: &Design, down_share: f64) -> Self {
        let (step, range_m) = (range_ratio(design.step_db) as f32, design.range_m as f32);
        let threat = |k, deaf_db: f64| Threat {
            k,
            hearing: range_ratio(-deaf_db) as f32,
        };
        let deaf = threat(design.deaf_k, design.deaf_db);
        let raises = (design.muffle > 0).then(|| RAISES.map(|it| range_ratio(it.0) as f32));
        // An invitation is a whole step. Raises are too, so at a muffled listener each loses as much by that.
        let (ladder, heard_m) = (
            design.ladder(),
            design.range_m * design.hearing(2) - design.travel_m,
        );
        let invitation = ladder.short_of(heard_m).filter(|_| design.muffle > 0);
        let stepped =
            invitation.map_or(step.powf(-0.5), |it| (ladder.range_m(it) / heard_m) as f32);
        let invite_m = |nth: usize| {
            let hole = nth.checked_sub(1).map_or(0.0, |it| HOLES[it]);
            let heard = match (raises, design.hearing(0) as f32) {
                (None, _) => deaf.hearing - hole,
                (_, muffled) if nth == 0 => muffled + RAISES[0].1,
                (Some(raises), muffled) => muffled / raises[nth - 1] - RAISES[nth - 1].1,
            };
            // They must fall, however little is left.
            ((range_m * heard - design.travel_m as f32) * stepped)
                .max(range_m * 0.05 * (1.0 - hole))
        };
        let over = i32::from(design.muffle) - i32::from(design.backoff) - 1;
        Odds {
            up: 1.0 - down_share as f32,
            threats: [
                Some(deaf),
                (design.deaf_k < design.k).then(|| threat(design.k, 0.0)),
            ],
            is_shielded: is_shielded(design),
            needs_covers: !design.powers_add,
            callers: design.callers.into(),
            range_m,
            travel_m: design.travel_m as f32,
            error_m: 2.0 * design.survey_m as f32,
            step,
            raises,
            over: step.powi(over),
            longest_m: design.reach_m as f32 / step.sqrt(),
            doubt: (range_ratio(1.0) as f32).max(step * step),
            invites_m: std::array::from_fn(invite_m),
            slopes: std::array::from_fn(|it| 1.0 / (invite_m(it) - invite_m(it + 1))),
        }
    }

    /// About how far a cell of a good fence invites.
    pub(super) fn usual_m(&self) -> f64 {
        self.invites_m[if self.needs_covers { 2 } else { 1 }].into()
    }

    /// How far a cell invites on average, while it is open.
    pub(super) fn mean_m(&self, Misses(misses): &Misses) -> f64 {
        let shut = misses[HOLES.len() - 1].min(0.9);
        let short_m = |it: usize| (misses[it - 1] - shut).max(0.0) / self.slopes[it];
        (self.invites_m[1] - (1..HOLES.len()).map(short_m).sum::<f32>() / (1.0 - shut)).into()
    }

    fn cover_m(&self, cover: &Cover, raise: f32) -> f32 {
        (self.over * cover.limit_m.min(raise * cover.away_m)).min(self.longest_m)
    }

    /// The chance at each of eight distances. It runs straight from one invitation to the next.
    pub(super) fn miss(&self, Misses(misses): &Misses, away_m: f32x8) -> f32x8 {
        let (mut sum, mut last) = (f32x8::splat(misses[HOLES.len() - 1]), 1.0);
        for (nth, &miss) in misses.iter().enumerate() {
            sum += share((away_m - self.invites_m[nth + 1]) * self.slopes[nth]) * (last - miss);
            last = miss;
        }
        sum
    }

    /// No invitation goes further.
    pub(super) fn furthest_m(&self) -> f32 {
        self.invites_m[0]
    }

    /// The first `standby` covers may be asked to call, nearest first.
    pub(super) fn cell(&self, covers: &[Cover], standby: usize) -> Misses {
        if !self.needs_covers {
            return Misses([0.0; HOLES.len()]);
        }
        // The chance that so many of the nearer standbys are up, while more are wanted.
        let mut found = [1.0, 0.0, 0.0];
        let (found, mut calls) = (&mut found[..self.callers], [0.0; ROLL]);
        for call in &mut calls[..standby] {
            *call = self.up * found.iter().sum::<f32>();
            for it in (0..found.len()).rev() {
                let one_fewer = if it > 0 { found[it - 1] } else { 0.0 };
                found[it] += (one_fewer - found[it]) * self.up;
            }
        }
        let (mut discs, mut misses) = (Discs::default(), [0.0; HOLES.len()]);
        for threat in self.threats.iter().flatten() {
            let fill = |discs: &mut Discs, raise| {
                discs.count = 0;
                for (cover, call) in covers.iter().zip(&calls) {
                    self.add(discs, cover, raise, threat.hearing, self.up - call);
                }
            };
            let mut last = 1.0;
            let own = match self.raises {
                // A cell that misses at one raise tries the next.
                Some(raises) => std::array::from_fn(|it| {
                    if last < SELDOM {
                        return 0.0;
                    }
                    fill(&mut discs, raises[it]);
                    last = self
                        .raised(threat, &discs, raises[it], self.invites_m[it + 1])
                        .min(last);
                    last
                }),
                None => {
                    fill(&mut discs, 1.0);
                    let callers = covers.iter().zip(calls).take(standby);
                    self.plain(threat, &discs, callers, found.iter().sum())
                }
            };
            misses = std::array::from_fn(|it| either(misses[it], own[it]));
        }
        Misses(misses)
    }

    /// The chance that too few covers lie over a deaf post by the cell's floor, while all are up. A
    /// listener raises no more than it must, so a lone guard can make that worse.
    pub(super) fn thin(&self, covers: &[Cover], rim: &Rim) -> f32 {
        let (true, Some(raises), Some(deaf)) = (self.is_shielded, self.raises, self.threats[0])
        else {
            return 0.0;
        };
        let fill = |discs: &mut Discs, raise, hearing| {
            discs.count = 0;
            for cover in covers.iter().skip(self.callers) {
                self.add(discs, cover, raise, hearing, 1.0);
            }
        };
        let (mut discs, mut left, mut thin) = (Discs::default(), 1.0_f32, 0.0);
        for (raise, &[invite_m, next_m]) in zip(raises, self.invites_m[1..].array_windows()) {
            let mut bared = 0.0_f32;
            for (hearing, [_, too_few]) in SHIELDED {
                // A cover is half a step longer than it proves, on average.
                fill(&mut discs, raise, hearing as f32 * self.step.sqrt());
                let earshot_m = hearing as f32 * self.range_m;
                // The outermost posts hear no caller.
                let called_m = hearing as f32 * invite_m + earshot_m - self.error_m / 2.0;
                let posts = rim.posts(invite_m, earshot_m);
                bared = posts
                    .map(|it| discs.uncalled(too_few, it, called_m))
                    .fold(bared, f32::max);
            }
            let post_m = SHIELDED[1].0 as f32 * self.range_m + rim.aside_m;
            let across = [0.6, 1.0].map(|it| discs.weak(1, [0.0; 2], it * post_m, 0.0));
            bared = across.into_iter().fold(bared, f32::max);
            if bared < SELDOM {
                break;
            }
            // It keeps a raise as long as it invites further than it would at the next.
            fill(&mut discs, raise, deaf.hearing);
            let goes_on = discs
                .weak(deaf.k, [0.0; 2], self.range_m + next_m, 0.0)
                .min(left);
            thin += bared * (left - goes_on);
            left = goes_on;
            if left < SELDOM {
                break;
            }
        }
        (thin - DOUBT).max(0.0) / (1.0 - DOUBT)
    }

    /// The chance that a muffled listener cannot invite so far at this raise.
    fn raised(&self, threat: &Threat, discs: &Discs, raise: f32, invite_m: f32) -> f32 {
        let weak = |radius_m| discs.weak(threat.k, [0.0; 2], radius_m, 0.0);
        let outside = weak((self.range_m + invite_m + self.travel_m) * self.step);
        // Covers that go past the listener leave no hole.
        match self.over * raise * threat.hearing < 1.0 {
            true => either(
                outside,
                weak((threat.hearing * self.range_m - invite_m).max(1.0)),
            ),
            false => outside,
        }
    }

    /// A cell must also stop short of the next listener of its colour, which is `rival_m` away.
    pub(super) fn beside(&self, Misses(misses): Misses, rival_m: f32) -> Misses {
        let most_m = (rival_m - self.error_m) / self.step - self.range_m;
        let over =
            |it: usize| 0.5 + (self.invites_m[it + 1] - most_m) / (4.0 * BLUR * self.range_m);
        Misses(std::array::from_fn(|it| misses[it].max(over(it).min(1.0))))
    }

    /// The misses of a listener that does not muffle. Each of `callers` comes with the chance that it
    /// calls, and the cell is `shut` by that chance for want of them.
    fn plain<'a>(
        &self,
        threat: &Threat,
        discs: &Discs,
        callers: impl Iterator<Item = (&'a Cover, f32)>,
        mut shut: f32,
    ) -> [f32; HOLES.len()] {
        let about_listener = |radius_m| discs.weak(threat.k, [0.0; 2], radius_m, 0.0);
        // With too few callers there may be no hole at all.
        let bears_a_hole = usize::from(threat.k) <= self.callers;
        if !bears_a_hole {
            shut = about_listener(0.4 * self.range_m).max(about_listener(self.range_m));
        }
        // A caller must reach across the hole, and no other weak ground.
        for (cover, chance) in callers {
            let (away_m, error_m) = (cover.away_m, self.error_m);
            let least_m =
                (away_m + USUAL_HOLE * self.range_m + error_m) * self.step.sqrt() / threat.hearing;
            let most_m = least_m * self.doubt * (away_m + error_m) / (away_m - error_m) + error_m;
            let weak = discs.weak(threat.k, cover.at, most_m, self.range_m);
            shut = match chance > 0.5 {
                true => shut.max(chance * weak),
                false => (shut + chance * weak).min(1.0),
            };
        }

        // An invited rover must not be heard on weak ground outside either.
        let [near_m, far_m] = [
            self.invites_m[HOLES.len()],
            self.invites_m[1].min(0.9 * self.range_m),
        ];
        let outside = |invite_m: f32| about_listener((self.range_m + invite_m) * self.step);
        let far = outside(far_m);
        let near = if far > SLIGHT { outside(near_m) } else { 0.0 };
        let mut hole = f32::from(bears_a_hole);
        let mut misses: [f32; HOLES.len()] = std::array::from_fn(|it| {
            let invite_m = self.invites_m[it + 1];
            if hole > SLIGHT {
                hole = about_listener(threat.hearing * self.range_m - invite_m * self.step.sqrt());
            }
            let share = ((invite_m - near_m) / (far_m - near_m)).min(1.0);
            either(hole, either(near + (far - near).max(0.0) * share, shut))
        });
        (1..HOLES.len())
            .rev()
            .for_each(|it| misses[it - 1] = misses[it - 1].max(misses[it]));
        misses
    }

    /// Adds about the disc that the rule would credit a cover with. The survey's error costs it
    /// little at the listener, and most at its back.
    fn add(&self, discs: &mut Discs, cover: &Cover, raise: f32, hearing: f32, live: f32) {
        let drawn_m = (4.0 * self.error_m).min(cover.away_m / 2.0);
        let radius_m = hearing * self.cover_m(cover, raise) - drawn_m - self.error_m / 8.0;
        if live < 1e-3 || radius_m < 1.0 {
            return;
        }
        // A cover that ends at another listener may be a step longer or shorter.
        let steps_m = cover.limit_m * (self.step - 1.0);
        let band_m = BLUR * self.range_m
            + (raise * cover.away_m - cover.limit_m)
                .max(0.0)
                .min(1.5 * steps_m);
        let nth = discs.count;
        [discs.x[nth], discs.y[nth]] = cover.at.map(|it| it * (1.0 - drawn_m / cover.away_m));
        discs.radius_m[nth] = radius_m;
        discs.outer[nth] = radius_m * (radius_m + band_m);
        discs.slope[nth] = 0.5 / (radius_m * band_m);
        discs.live[nth] = live;
        discs.count += 1;
    }
}

/// The chance of either of two failures, which have many causes in common.
fn either(a: f32, b: f32) -> f32 {
    a.max(b) + 0.5 * a.min(b) * (1.0 - a.max(b))
}

fn lanes(column: &Column, first: usize) -> f32x8 {
    f32x8::from_array(column.as_chunks().0[first / LANES])
}

fn share(it: f32x8) -> f32x8 {
    it.fast_max(f32x8::ZERO).fast_min(f32x8::ONE)
}

impl Discs {
    /// The chance that one of these posts is `beyond_m` from the origin, and under `too_few` covers or fewer.
    fn uncalled(&self, too_few: usize, [xs, ys]: [f32x8; 2], beyond_m: f32) -> f32 {
        let mut covers = f32x8::ZERO;
        for nth in 0..self.count {
            let (x, y) = (xs - self.x[nth], ys - self.y[nth]);
            covers += share((self.outer[nth] - x * x - y * y) * self.slope[nth]);
        }
        let is_far = (xs * xs + ys * ys).simd_gt(f32x8::splat(beyond_m * beyond_m));
        let lacking = share((too_few + 1) as f32 - covers) & is_far;
        lacking.to_array().into_iter().fold(0.0, f32::max)
    }

    fn weak(&self, k: u8, middle: [f32; 2], radius_m: f32, beyond_m: f32) -> f32 {
        let broken = [
            Self::broken::<1>,
            Self::broken::<2>,
            Self::broken::<3>,
            Self::broken::<4>,
        ];
        broken[usize::from(k).min(3)](self, middle, radius_m, beyond_m)
    }

    /// The chance that some point of a circle, at least `beyond_m` from the origin, lies under
    /// fewer than `DEEP` live covers.
    ///
    /// A weak arc starts where the circle leaves a live cover and has just `DEEP - 1` others over
    /// it, so the mean number of weak arcs is a sum over those points.
    fn broken<const DEEP: usize>(&self, middle: [f32; 2], radius_m: f32, beyond_m: f32) -> f32 {
        let [mut xs, mut ys, mut weights, mut owners] = [Column::default(); 4];
        let (mut touching, mut touched, mut count) = ([0; ROLL], 0, 0);
        let radius = f32x8::splat(radius_m);
        for first in (0..self.count).step_by(LANES) {
            let [x, y] = [
                lanes(&self.x, first) - middle[0],
                lanes(&self.y, first) - middle[1],
            ];
            let (squared, own) = (x * x + y * y + 1e-3, lanes(&self.radius_m, first));
            let away = squared.sqrt();
            let over = |gap: f32x8| {
                share((lanes(&self.outer, first) - gap * gap) * lanes(&self.slope, first))
            };
            let touches = over(away - radius);
            let crosses = (touches - over(away + radius)) * lanes(&self.live, first);
            // Both are shares of the way from the middle to the cover's station.
            let (scale, most) = (f32x8::ONE / squared, radius / away);
            let along = ((squared + radius * radius - own * own) * scale * 0.5)
                .fast_max(-most)
                .fast_min(most);
            let across = (most * most - along * along).sqrt();
            let at_x = x * along - y * across + middle[0];
            let at_y = y * along + x * across + middle[1];
            let far = at_x * at_x + at_y * at_y;
            let [touches, crosses, at_x, at_y, far] =
                [touches, crosses, at_x, at_y, far].map(f32x8::to_array);
            for lane in 0..LANES.min(self.count - first) {
                touching[touched] = first + lane;
                touched += usize::from(touches[lane] > 0.0);
                (xs[count], ys[count]) = (at_x[lane], at_y[lane]);
                (weights[count], owners[count]) = (crosses[lane], (first + lane) as f32);
                count += usize::from((crosses[lane] > 0.0) & (far[lane] >= beyond_m * beyond_m));
            }
        }
        if count == 0 {
            let away_m = (middle[0] * middle[0] + middle[1] * middle[1]).sqrt();
            let outward = if away_m > 0.0 {
                middle.map(|it| it / away_m)
            } else {
                [1.0, 0.0]
            };
            [xs[0], ys[0]] = outward.map(|it| it * (away_m + radius_m));
            (weights[0], owners[0], count) = (0.0, -1.0, 1);
        }
        let (mut arcs, mut worst) = (0.0, 0.0_f32);
        for first in (0..count).step_by(LANES) {
            let [xs, ys, owners] = [lanes(&xs, first), lanes(&ys, first), lanes(&owners, first)];
            // The chance that exactly so many covers lie over each point.
            let mut under = [f32x8::ZERO; DEEP];
            under[0] = f32x8::ONE;
            for &nth in &touching[..touched] {
                let (x, y) = (xs - self.x[nth], ys - self.y[nth]);
                let over =
                    share((self.outer[nth] - x * x - y * y) * self.slope[nth]) * self.live[nth];
                let over = over & owners.simd_ne(f32x8::splat(nth as f32));
                for deep in (1..DEEP).rev() {
                    under[deep] += (under[deep - 1] - under[deep]) * over;
                }
                under[0] -= under[0] * over;
            }
            let weak = under.into_iter().sum::<f32x8>().to_array();
            let starts = (under[DEEP - 1] * lanes(&weights, first)).to_array();
            for lane in 0..LANES.min(count - first) {
                arcs += starts[lane];
                if weak[lane] > worst {
                    worst = weak[lane];
                }
            }
        }
        worst.max(arcs / (1.0 + arcs * arcs).sqrt())
    }
}
