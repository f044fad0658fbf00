use std::fmt;

use itertools::Itertools;
use quiet_mesh_core::{Class, Role, Run, ScheduleKind, StationId};
use serde::Serialize;

use crate::graph::Graph;
use crate::{Mesh, Scenario};

/// How many of the runs with moves are compared with the class, spread evenly.
const MOVES_CHECKED: usize = 8;

/// The shape of the rovers' mesh, in the terms of a [`Class`].
///
/// A one-way link counts in its direction, and a link that loses most frames does not count.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Measures {
    pub rovers: usize,
    /// The fewest rovers that one rover hears, or is heard by.
    pub min_degree: usize,
    /// A rover with that few.
    pub sparsest: StationId,
    /// The number of rovers that the median rover hears.
    pub median_degree: usize,
    /// The most rovers that one rover hears.
    pub max_degree: usize,
    /// A rover that hears that many.
    pub densest: StationId,
    /// How many groups of rovers cannot reach each other. A whole mesh is 1.
    pub parts: usize,
    /// The rovers outside the largest part.
    pub stranded: Vec<StationId>,
    /// The most hops between two rovers of the largest part.
    pub diameter: usize,
    /// The fewest links whose loss splits the largest part, up to [`Self::WIDE_CUT`].
    pub min_cut: usize,
    /// Those links, if there are fewer than [`Self::WIDE_CUT`].
    pub cut: Vec<(StationId, StationId)>,
}

impl Measures {
    /// A cut this wide is not measured further.
    pub const WIDE_CUT: usize = 32;

    /// Measures a scenario's mesh before any move.
    pub fn of(scenario: &Scenario) -> Self {
        Self::of_mesh(scenario.mesh(), &scenario.roles())
    }

    /// Measures a mesh whose stations have `roles`, at least one of them a rover.
    pub fn of_mesh(mesh: Mesh, roles: &[Role]) -> Self {
        let hearers = mesh.working().hearers();
        let mut rovers = Vec::from_iter(0..roles.len() as StationId);
        rovers.retain(|&id| roles[usize::from(id)] == Role::Rover);
        let graph = Graph::among(&hearers, &rovers);
        let mut rovers_heard: Vec<usize> = graph.back.iter().map(Vec::len).collect();
        let fewest =
            (graph.out.iter().zip(&rovers_heard)).map(|(row, &heard)| heard.min(row.len()));
        let (min_degree, &sparsest) = fewest.zip(&rovers).min().expect("a mesh has a rover");
        let heard = rovers_heard.iter().copied().zip(rovers.iter().copied());
        let (max_degree, densest) = heard.max().expect("a mesh has a rover");
        rovers_heard.sort_unstable();

        let parts = graph.parts();
        let largest = Graph::among(&graph.out, &parts[0]);
        let id_in_largest = |node: u16| rovers[usize::from(parts[0][usize::from(node)])];
        let cut = largest.narrowest_cut(Self::WIDE_CUT);
        let outside = parts[1..].iter().flatten();
        let stranded = outside.map(|&node| rovers[usize::from(node)]).sorted();
        Measures {
            rovers: rovers.len(),
            min_degree,
            sparsest,
            median_degree: rovers_heard[rovers.len() / 2],
            max_degree,
            densest,
            parts: parts.len(),
            stranded: stranded.collect(),
            diameter: largest.diameter(),
            min_cut: match &cut {
                Some(cut) => cut.len(),
                None => Self::WIDE_CUT.min(parts[0].len() - 1),
            },
            cut: (cut.into_iter().flatten())
                .map(|(a, b)| (id_in_largest(a), id_in_largest(b)))
                .collect(),
        }
    }

    /// `class` with its bounds drawn tight around this mesh.
    pub fn tightest(&self, class: &Class) -> Class {
        Class {
            max_diameter: self.diameter.max(1),
            min_degree: self.min_degree,
            max_degree: self.max_degree.max(1),
            min_cut: self.min_cut.max(1),
            ..class.clone()
        }
    }

    /// `class` with each bound that this mesh breaks moved just far enough.
    pub fn widened(&self, class: &Class) -> Class {
        Class {
            max_diameter: class.max_diameter.max(self.diameter),
            min_degree: class.min_degree.min(self.min_degree),
            max_degree: class.max_degree.max(self.max_degree),
            min_cut: class.min_cut.min(self.min_cut.max(1)),
            ..class.clone()
        }
    }

    /// Each bound of `class` that this mesh breaks: its key, and a sentence that says how.
    pub fn broken_bounds(&self, class: &Class) -> Vec<(&'static str, String)> {
        let mut broken = Vec::new();
        let mut report = |key, bound, how: String| {
            broken.push((key, format!("{how}, outside the class's {key} of {bound}")));
        };
        if self.diameter > class.max_diameter {
            let how = format!("the mesh is {} hops deep", self.diameter);
            report("max_diameter", class.max_diameter, how);
        }
        if self.min_degree < class.min_degree {
            let how = format!("station {} has degree {}", self.sparsest, self.min_degree);
            report("min_degree", class.min_degree, how);
        }
        if self.max_degree > class.max_degree {
            let how = format!("station {} has degree {}", self.densest, self.max_degree);
            report("max_degree", class.max_degree, how);
        }
        let (parts, min_cut) = (self.parts, self.min_cut);
        if let Some(first) = self.stranded.first() {
            let how = format!(
                "the mesh is split into {parts} parts, which leaves {} of the rovers, such as station {first}, cut off from the largest",
                self.stranded.len()
            );
            report("min_cut", class.min_cut, how);
        } else if let Some((a, b)) = self.cut.first().filter(|_| min_cut < class.min_cut) {
            let how =
                format!("the narrowest cut is {min_cut}, at the link from station {a} to {b}");
            report("min_cut", class.min_cut, how);
        }
        broken
    }
}

impl fmt::Display for Measures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (least, median, most) = (self.min_degree, self.median_degree, self.max_degree);
        let (hops, cut) = (self.diameter, self.min_cut);
        write!(f, "{} rovers, ", self.rovers)?;
        write!(f, "degree {least} to {most} (median {median}), ")?;
        if self.parts > 1 {
            write!(f, "split into {} parts, the largest ", self.parts)?;
        }
        match cut {
            Self::WIDE_CUT => write!(f, "{hops} hops deep, narrowest cut {cut} or more"),
            _ => write!(f, "{hops} hops deep, narrowest cut {cut}"),
        }
    }
}

impl Scenario {
    /// A sentence for each bound of the class that the mesh breaks, at the start or after moves.
    /// Such a mesh is as safe and as well hidden as any, but its runs may abort.
    /// On `cells` the only bounds are `max_degree` and the floor that is served.
    pub fn class_warnings(&self) -> Vec<String> {
        let on_cells = self.class.schedule == ScheduleKind::Cells;
        let moved = self.moves.iter().map(|step| step.run).dedup();
        let runs = moved.filter(|run| (1..self.runs).contains(run) && self.links.is_none());
        let runs = Vec::from_iter(runs);
        let stride = runs.len().div_ceil(MOVES_CHECKED).max(1);
        let broken = [0]
            .iter()
            .chain(runs.iter().step_by(stride))
            .flat_map(|&run| {
                let broken = match on_cells {
                    true => Vec::from_iter(self.crowding(run)),
                    false => Measures::of_mesh(self.mesh_at(run), &self.roles())
                        .broken_bounds(&self.class),
                };
                broken.into_iter().map(move |(key, how)| match run {
                    0 => (key, how),
                    _ => (key, format!("in run {run}, {how}")),
                })
            });
        let mut warnings = Vec::new();
        if on_cells && let Some((run, id)) = self.unserved_rovers().first() {
            warnings.push(format!(
                "in run {run}, station {id} is where the fence serves no rover, so it stays silent"
            ));
        }
        warnings.extend(broken.unique_by(|it| it.0).map(|it| it.1));
        warnings
    }

    /// Whether the rovers that could be owed `run` break the class. One that has strayed out of
    /// reach only loses its own place.
    pub fn is_outside_class(&self, run: Run) -> bool {
        if self.class.schedule == ScheduleKind::Cells {
            return self.crowding(run).is_some();
        }
        let mut roles = self.roles();
        let mut measures = Measures::of_mesh(self.mesh_at(run), &roles);
        if !measures.stranded.is_empty() {
            (measures.stranded.iter()).for_each(|&id| roles[usize::from(id)] = Role::Retired);
            measures = Measures::of_mesh(self.mesh_at(run), &roles);
        }
        !measures.broken_bounds(&self.class).is_empty()
    }

    /// How the rovers in `run` break `max_degree`, for which the cells are sized, if they do.
    /// Only those within a cell's radius count.
    fn crowding(&self, run: Run) -> Option<(&'static str, String)> {
        let all = self.mesh_at(run).stations.into_iter().enumerate();
        let (ids, places): (Vec<usize>, Vec<_>) =
            all.filter(|it| self.stations[it.0].is_free_rover()).unzip();
        let rows = Mesh::of(&places, self.cell_m()).hearers();
        let degrees = rows.iter().map(Vec::len).zip(ids);
        let (bound, (degree, id)) = (self.class.max_degree, degrees.max()?);
        let how =
            format!("station {id} has degree {degree}, outside the class's max_degree of {bound}");
        (degree > bound).then_some(("max_degree", how))
    }

    /// The rovers that start beyond the ground on `apertures`, or unserved on `cells`. They stay
    /// silent, and are excluded.
    pub fn strays(&self) -> Vec<StationId> {
        if self.class.schedule == ScheduleKind::Cells {
            let unserved = self.unserved_rovers().into_iter();
            return unserved.filter(|it| it.0 == 0).map(|it| it.1).collect();
        }
        let site = self.site_in_use();
        let is_off = |place| site.iter().any(|it| !it.is_on_ground(place));
        self.ids(|it| it.role == Role::Rover && is_off(it.place))
    }
}
