use quiet_mesh_core::StationId;
use quiet_mesh_scenario::{Channel, Mesh, RadioPath};

use super::strengths::Strengths;

/// One end of a path, and the least range that spans it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hop {
    pub end: u16,
    pub needs: u16,
}

/// Who reaches whom with what range once the cuts are made, laid out for the slot loop. Distance,
/// listed links, shadowing and power steps all come down to this.
#[derive(Clone, Debug)]
pub(crate) struct Reach {
    /// For each station, the stations that hear it.
    pub hearers: Vec<Vec<Hop>>,
    /// For each station, those of its hearers whose link loses frames, and how often.
    pub lossy: Vec<Vec<(StationId, f64)>>,
    /// For each station, the posts that hear it.
    pub posts: Vec<Vec<Hop>>,
    /// For each station and then each post, the stations that it hears.
    pub sources: Vec<Vec<Hop>>,
    /// Where powers add.
    pub strengths: Option<Strengths>,
}

impl Reach {
    pub fn of(mesh: &Mesh, cuts: &[Vec<StationId>]) -> Self {
        let stations = mesh.stations.len();
        let rows = cut(mesh.paths(), cuts);
        let lossy = |row: &Vec<RadioPath>| {
            let lossy = row.iter().filter(|path| path.loss > 0.0);
            lossy.map(|path| (path.station, path.loss)).collect()
        };
        let (hearers, earshots) = (hops(&rows), hops(&mesh.post_paths()));
        let posts = invert(&earshots, stations);
        let mut sources = invert(&hearers, stations);
        sources.extend(earshots);
        Reach {
            hearers,
            lossy: rows.iter().map(lossy).collect(),
            posts,
            sources,
            strengths: (mesh.impairments.channel == Channel::Sinr)
                .then(|| Strengths::of(mesh, cut(mesh.arrivals(), cuts))),
        }
    }
}

/// Removes the paths that cross a cut.
pub(super) fn cut(mut rows: Vec<Vec<RadioPath>>, cuts: &[Vec<StationId>]) -> Vec<Vec<RadioPath>> {
    for cut in cuts {
        let mut inside = vec![false; rows.len()];
        for &id in cut {
            inside[usize::from(id)] = true;
        }
        for (station, row) in rows.iter_mut().enumerate() {
            row.retain(|path| inside[usize::from(path.station)] == inside[station]);
        }
    }
    rows
}

fn hops(rows: &[Vec<RadioPath>]) -> Vec<Vec<Hop>> {
    let hop = |path: &RadioPath| Hop {
        end: path.station,
        needs: path.needs,
    };
    rows.iter()
        .map(|row| row.iter().map(hop).collect())
        .collect()
}

/// For each station, the rows that list it.
fn invert(rows: &[Vec<Hop>], stations: usize) -> Vec<Vec<Hop>> {
    let mut inverse = vec![Vec::new(); stations];
    for (end, row) in (0..=u16::MAX).zip(rows) {
        for hop in row {
            inverse[usize::from(hop.end)].push(Hop { end, ..*hop });
        }
    }
    inverse
}
