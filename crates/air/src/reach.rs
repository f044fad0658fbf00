use quiet_mesh_core::StationId;

use crate::Mesh;

/// A station or a post in range of a speaker.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hearer {
    /// A station's id, or a post's index counted on from the last station.
    pub receiver: usize,
    pub loss: f64,
}

/// Who is in range of whom once the cuts are made, laid out for the slot loop.
#[derive(Clone, Debug)]
pub(crate) struct Reach {
    /// For each station, the receivers that hear it, in ascending order.
    pub hearers: Vec<Vec<Hearer>>,
    /// For each receiver, the transmitters that it picks up, its own included.
    pub noise: Vec<Vec<StationId>>,
    /// For each station, the transmitters that one of its hearers picks up.
    pub rivals: Vec<Vec<StationId>>,
}

impl Reach {
    pub fn of(mesh: &Mesh, cuts: &[Vec<StationId>]) -> Self {
        let stations = mesh.stations.len();
        let mut rows = mesh.hearers_with_loss();
        for cut in cuts {
            let mut inside = vec![false; stations];
            for &id in cut {
                inside[usize::from(id)] = true;
            }
            for (station, row) in rows.iter_mut().enumerate() {
                row.retain(|&(id, _)| inside[usize::from(id)] == inside[station]);
            }
        }
        let mut hearers = vec![Vec::new(); stations];
        let mut noise: Vec<Vec<StationId>> = (0..).take(stations).map(|id| vec![id]).collect();
        for (speaker, row) in (0..).zip(rows) {
            for (id, loss) in row {
                let receiver = usize::from(id);
                hearers[usize::from(speaker)].push(Hearer { receiver, loss });
                noise[receiver].push(speaker);
            }
        }
        for (receiver, earshot) in (stations..).zip(mesh.earshots()) {
            for &speaker in &earshot {
                let loss = 0.0;
                hearers[usize::from(speaker)].push(Hearer { receiver, loss });
            }
            noise.push(earshot);
        }
        let mut listed_for = vec![usize::MAX; stations];
        let rivals_of = |(speaker, hearers): (usize, &Vec<Hearer>)| {
            let heard = hearers.iter().flat_map(|hearer| &noise[hearer.receiver]);
            heard
                .copied()
                .filter(|&id| {
                    std::mem::replace(&mut listed_for[usize::from(id)], speaker) != speaker
                })
                .collect()
        };
        Reach {
            rivals: hearers.iter().enumerate().map(rivals_of).collect(),
            hearers,
            noise,
        }
    }
}
