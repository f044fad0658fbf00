use quiet_mesh_core::fence::PATH_LOSS_EXPONENT;
use quiet_mesh_core::{FULL_RANGE, Place, Run, StationId};
use serde::{Deserialize, Serialize};

use crate::Impairments;

/// A transmission is left out of the sum beyond so many of its sender's full ranges, where it is
/// 30 dB under the threshold.
const FAINTEST_RANGES: f64 = 8.0;

/// A radio link between two stations.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub a: StationId,
    pub b: StationId,
    /// The share of clean frames lost, from 0 to 1. A lost frame still collides with others.
    pub loss: f64,
    /// Whether `b` hears `a` while `a` does not hear `b`.
    pub one_way: bool,
}

/// The way between a transmitter and a receiver.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RadioPath {
    /// The station at the other end.
    pub station: StationId,
    /// The least range that spans it, in the units of [`Plan::ranges`](quiet_mesh_core::Plan).
    pub needs: u16,
    /// Its length with its shadow, as a share of the sender's full range.
    pub share: f32,
    /// The share of clean frames lost.
    pub loss: f64,
}

impl RadioPath {
    /// The strength of its sender's full power. No path is shorter than the least range of a plan.
    pub fn strength(&self) -> f32 {
        (self.share.max(1.0 / f32::from(FULL_RANGE))).powf(-PATH_LOSS_EXPONENT as f32)
    }
}

/// Where the stations and the listening posts are, and who is in range of whom.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mesh {
    /// The greatest distance at which a radio is heard.
    pub range_m: f64,
    /// Each station's own full range, by id, where some differ from `range_m`, as relays on masts
    /// do. A transmission reaches as far as its sender's range, whoever listens.
    pub ranges_m: Vec<f64>,
    /// Each station's position, by id.
    pub stations: Vec<Place>,
    /// Replaces the distance rule between stations. Posts go by distance either way.
    pub links: Option<Vec<Link>>,
    /// Each post's position, by id.
    pub posts: Vec<Place>,
    /// Measured paths between relays, which replace the shadowing of those.
    #[serde(default)]
    pub soundings: crate::Soundings,
    pub impairments: Impairments,
    /// The source of the shadowing and of the fixes' errors.
    pub seed: u64,
}

impl Mesh {
    /// Stations that are linked by distance, with no posts.
    pub(crate) fn of(stations: &[Place], range_m: f64) -> Self {
        Mesh {
            range_m,
            stations: stations.to_vec(),
            ..Mesh::default()
        }
    }

    /// For each station, the other stations that hear it at full power, in ascending order.
    pub fn hearers(&self) -> Vec<Vec<StationId>> {
        ends(self.paths())
    }

    /// For each post, the stations that it hears at full power, in ascending order.
    pub fn earshots(&self) -> Vec<Vec<StationId>> {
        ends(self.post_paths())
    }

    /// For each station, the paths to its [hearers](Self::hearers). A listed link holds at full
    /// power however long it is, and one listed twice has its first loss.
    pub fn paths(&self) -> Vec<Vec<RadioPath>> {
        let mut rows = match &self.links {
            None => self.paths_by_distance(1.0),
            Some(links) => {
                let mut rows = vec![Vec::new(); self.stations.len()];
                for link in links {
                    let (a, b) = (usize::from(link.a), usize::from(link.b));
                    let path = |sender, station| {
                        let share =
                            self.path_m(self.stations[a], [a, b]) / self.full_range_m(sender);
                        RadioPath {
                            station,
                            needs: in_plan_units(self.impairments.range_needed(share)),
                            share: share.min(1.0) as f32,
                            loss: link.loss,
                        }
                    };
                    rows[a].push(path(a, link.b));
                    if !link.one_way {
                        rows[b].push(path(b, link.a));
                    }
                }
                rows
            }
        };
        for (station, row) in rows.iter_mut().enumerate() {
            row.retain(|path| usize::from(path.station) != station);
            row.sort_by_key(|path| path.station);
            row.dedup_by_key(|path| path.station);
        }
        rows
    }

    /// As [`Self::paths`], in no order, with those that are too long for a frame but still carry power.
    pub fn arrivals(&self) -> Vec<Vec<RadioPath>> {
        let mut rows = self.paths_by_distance(FAINTEST_RANGES);
        for (row, paths) in rows.iter_mut().zip(self.paths()) {
            let is_listed = |id| paths.binary_search_by_key(&id, |it| it.station).is_ok();
            row.retain(|it| it.share > 1.0 && !is_listed(it.station));
            row.extend(paths);
        }
        rows
    }

    fn paths_by_distance(&self, ranges: f64) -> Vec<Vec<RadioPath>> {
        let range_m = |here, _| self.full_range_m(here);
        self.paths_from(&self.stations, 0.., ranges, range_m)
    }

    /// The same mesh without the links that lose most frames.
    #[must_use]
    pub fn working(mut self) -> Mesh {
        if let Some(links) = &mut self.links {
            links.retain(|link| link.loss <= 0.5);
        }
        self
    }

    /// The pairs that hear each other, the lower id first, with the share of its range that it needs.
    pub fn two_way_links(&self) -> Vec<(StationId, StationId, f64)> {
        let (paths, mut links) = (self.paths(), Vec::new());
        for (a, row) in (0..).zip(&paths) {
            for path in row.iter().filter(|it| a < it.station) {
                let back =
                    paths[usize::from(path.station)].binary_search_by_key(&a, |it| it.station);
                let share = f64::from(path.needs) / f64::from(FULL_RANGE);
                links.extend(back.is_ok().then_some((a, path.station, share)));
            }
        }
        links
    }

    /// For each post, the paths from the stations [that it hears](Self::earshots).
    pub fn post_paths(&self) -> Vec<Vec<RadioPath>> {
        self.paths_to_posts(1.0)
    }

    /// The same, with those that are too long for a frame but still carry power.
    pub fn post_arrivals(&self) -> Vec<Vec<RadioPath>> {
        self.paths_to_posts(FAINTEST_RANGES)
    }

    fn paths_to_posts(&self, ranges: f64) -> Vec<Vec<RadioPath>> {
        // A post's shadowing goes with its place, to the centimetre, so a search can keep a find.
        let number = |place: &Place| {
            let [east, north] = [place.x_m, place.y_m].map(|it| (100.0 * it).round() as i64);
            (east.rotate_left(32) ^ north) as usize | 1 << (usize::BITS - 1)
        };
        let hearing = self.impairments.hearing();
        let range_m = |_, there| hearing * self.full_range_m(there);
        self.paths_from(&self.posts, self.posts.iter().map(number), ranges, range_m)
    }

    /// The paths from one station that a range of `range_m` spans, whatever links are listed.
    pub fn paths_within(&self, from: StationId, range_m: f64) -> Vec<RadioPath> {
        let (here, place) = (usize::from(from), self.stations[usize::from(from)]);
        let full_m = self.full_range_m(here);
        let others = (0..self.stations.len() as StationId).filter(|&it| it != from);
        Vec::from_iter(others.filter_map(|it| self.path((here, place), it, [range_m, full_m])))
    }

    /// Where a station believes itself to be in `run`.
    pub fn fix(&self, station: StationId, run: Run) -> Place {
        let place = self.stations[usize::from(station)];
        self.impairments.fix(place, station, run, self.seed)
    }

    /// How far a station is heard at full power.
    pub fn full_range_m(&self, station: usize) -> f64 {
        self.ranges_m.get(station).copied().unwrap_or(self.range_m)
    }

    /// The first of the `ends` is at `place`, and the second is a station.
    fn path_m(&self, place: Place, ends: [usize; 2]) -> f64 {
        if let Some(share) = self.soundings.share(ends) {
            return share * self.full_range_m(ends[0]);
        }
        let ends = [(ends[0], place), (ends[1], self.stations[ends[1]])];
        self.impairments.path_m(ends, self.seed)
    }

    /// The path between a radio and a station, if `range_m` of the sender's `full_m` spans it.
    fn path(
        &self,
        (number, place): (usize, Place),
        station: StationId,
        [range_m, full_m]: [f64; 2],
    ) -> Option<RadioPath> {
        let there = self.stations[usize::from(station)];
        let (east_m, north_m) = (there.x_m - place.x_m, there.y_m - place.y_m);
        if east_m.abs().max(north_m.abs()) > range_m * self.impairments.horizon() {
            return None;
        }
        let share = self.path_m(place, [number, station.into()]) / full_m;
        let needed = self.impairments.range_needed(share);
        (needed <= range_m / full_m).then(|| RadioPath {
            station,
            needs: in_plan_units(needed),
            share: share as f32,
            loss: 0.0,
        })
    }

    /// The shadowing knows the radios at `places` by their `numbers`. Of such a number
    /// and a station, `range_m` gives the full range of the one that transmits. Paths go to so many `ranges`.
    fn paths_from(
        &self,
        places: &[Place],
        numbers: impl Iterator<Item = usize>,
        ranges: f64,
        range_m: impl Fn(usize, usize) -> f64,
    ) -> Vec<Vec<RadioPath>> {
        let longest_m = ranges * self.ranges_m.iter().copied().fold(self.range_m, f64::max);
        let horizon_m =
            longest_m * self.impairments.horizon() * self.impairments.hearing().max(1.0);
        let mut by_x: Vec<(Place, StationId)> = self.stations.iter().copied().zip(0..).collect();
        by_x.sort_by(|a, b| a.0.x_m.total_cmp(&b.0.x_m));
        let near = |(end, &centre): (usize, &Place)| {
            let west = by_x.partition_point(|(at, _)| centre.x_m - at.x_m > horizon_m);
            let mut paths: Vec<RadioPath> = by_x[west..]
                .iter()
                .take_while(|(at, _)| at.x_m - centre.x_m <= horizon_m)
                .filter_map(|&(_, it)| {
                    let full_m = range_m(end, it.into());
                    self.path((end, centre), it, [ranges * full_m, full_m])
                })
                .collect();
            paths.sort_unstable_by_key(|path| path.station);
            paths
        };
        numbers.zip(places).map(near).collect()
    }
}

/// Never 0, which in a plan is no transmission.
fn in_plan_units(share: f64) -> u16 {
    ((share * f64::from(FULL_RANGE)).ceil() as u16).max(1)
}

fn ends(rows: Vec<Vec<RadioPath>>) -> Vec<Vec<StationId>> {
    let ids = |row: Vec<RadioPath>| row.iter().map(|path| path.station).collect();
    rows.into_iter().map(ids).collect()
}
