//! A ground's centre lines, measured along their length.

use std::ops::Range;

use geo::Vector2DOps;
use itertools::Itertools;
use quiet_mesh_core::{Ground, GroundPoint, Place};

use crate::geometry::{coord, place};

/// A ground's lines laid end to end, so that one distance names any cross-section of the floor.
#[derive(Clone, Debug)]
pub struct Floor {
    /// The straight pieces, each with the distance at which it starts.
    pieces: Vec<(f64, [GroundPoint; 2])>,
    lines: Vec<Range<f64>>,
}

impl Floor {
    /// The floor of a valid ground.
    pub fn of(ground: &Ground) -> Self {
        let (mut pieces, mut lines, mut along_m) = (Vec::new(), Vec::new(), 0.0);
        for line in &ground.lines {
            let start_m = along_m;
            for ends in line.windows(2).filter(|it| it[0].place != it[1].place) {
                pieces.push((along_m, [ends[0], ends[1]]));
                along_m += ends[0].place.distance(ends[1].place);
            }
            lines.push(start_m..along_m);
        }
        Floor { pieces, lines }
    }

    /// The length of all the lines.
    pub fn length_m(&self) -> f64 {
        self.lines.last().map_or(0.0, |line| line.end)
    }

    /// Where each line starts and ends.
    pub fn lines(&self) -> &[Range<f64>] {
        &self.lines
    }

    /// The floor's width at a distance along it.
    pub fn width_m(&self, along_m: f64) -> f64 {
        let ([from, to], share) = self.piece(along_m);
        from.width_m + (to.width_m - from.width_m) * share.clamp(0.0, 1.0)
    }

    /// The place `left_m` to the left of the centre line. The first and last lines go on straight.
    pub fn place(&self, along_m: f64, left_m: f64) -> Place {
        let ([from, to], share) = self.piece(along_m);
        let step = coord(to.place) - coord(from.place);
        place(coord(from.place) + step * share + step.left() * (left_m / step.x.hypot(step.y)))
    }

    /// The piece at a distance, and the share of it that lies before.
    fn piece(&self, along_m: f64) -> ([GroundPoint; 2], f64) {
        let next = self.pieces.partition_point(|piece| piece.0 <= along_m);
        let (start_m, ends) = self.pieces[next.saturating_sub(1)];
        let length_m = ends[0].place.distance(ends[1].place);
        (ends, (along_m - start_m) / length_m)
    }
}

/// Makes one line of pieces wherever exactly two ends meet, in whatever order and direction.
pub(crate) fn joined(mut pieces: Vec<Vec<GroundPoint>>) -> Vec<Vec<GroundPoint>> {
    let spot = |it: &GroundPoint| [it.place.x_m, it.place.y_m].map(|it| it.round() as i64);
    let ends = |(index, it): (usize, &Vec<_>)| [0, it.len() - 1].map(|end| (spot(&it[end]), index));
    let ends = pieces.iter().enumerate().flat_map(ends).into_group_map();
    for index in 0..pieces.len() {
        let mut line = std::mem::take(&mut pieces[index]);
        for _each_end in 0..2 {
            while let Some(end) = line.last().map(spot)
                && let Some(pair @ [_, _]) = ends.get(&end).map(Vec::as_slice)
                && let Some(&next) = pair.iter().find(|&&it| !pieces[it].is_empty())
            {
                let mut next = std::mem::take(&mut pieces[next]);
                if spot(&next[0]) != end {
                    next.reverse();
                }
                let joint = line.len() - 1;
                line[joint].width_m = line[joint].width_m.max(next[0].width_m);
                line.extend(&next[1..]);
            }
            line.reverse();
        }
        pieces[index] = line;
    }
    pieces.retain(|it| !it.is_empty());
    pieces
}
