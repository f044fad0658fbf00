//! Places the fence: listeners along the floor, guards beside it, and the listeners' colours.
//!
//! A fence follows from a [`Terrain`], a [`Design`] and an [`Aim`] alone, and the same ones always
//! give the same fence. A search lays it by a smooth forecast of the floor that it would lose. The
//! core's rule then judges it, and the search goes on until the rule is content.
//!
//! ```
//! use quiet_mesh_core::fence::Design;
//! use quiet_mesh_scenario::generate::CanyonRecipe;
//! use quiet_mesh_scenario::placer::{Aim, Terrain};
//!
//! let ground = CanyonRecipe::new(40).ground();
//! let terrain = Terrain::new(Some(&ground), &[], &[]);
//! let laid = terrain.lay(Design::default(), &Aim::default()).unwrap();
//! assert!(laid.meets_aim);
//! ```

mod bridges;
pub(crate) mod colours;
mod exposure;
mod forecast;
mod kit;
mod odds;
mod partings;
mod search;
mod terrain;
mod trial;

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use quiet_mesh_core::fence::{Design, Fence, Station};
use quiet_mesh_core::{MAX_STATIONS, Place};

pub use self::exposure::Exposure;
pub use self::kit::{Kit, Part, Region};
use self::search::Search;
pub use self::terrain::Terrain;
pub use self::trial::{Disaster, Trial, Unserved, Verdict};

/// A crew must put each station this near its place, as a share of a rover's range.
pub const TOLERANCE: f64 = 0.02;

/// In squares of a rover's range. On a smaller floor one cell may hold a quorum, and a few more
/// stations cut the loss to a third.
const SMALL_FLOOR: f64 = 16.0;

/// What a fence is to achieve, with as few stations as can be found.
#[derive(Clone, Debug, PartialEq)]
pub struct Aim {
    /// The fence has the first of these, unless the floor is so wide that it cannot be served with
    /// so few. Each colour lengthens a run, and saves stations.
    pub colours: RangeInclusive<u8>,
    /// The share of the stations that are down, each by chance.
    pub down_share: f64,
    /// The mean share of the floor that must then be served.
    pub served_share: f64,
    /// The stations should stay one network through any one of these, with that share down too.
    pub disasters: Vec<Disaster>,
}

/// With 5% down and a bad batch of a tenth, 98% of the rovers are counted.
impl Default for Aim {
    fn default() -> Self {
        Aim::bearing(0.14)
    }
}

impl Aim {
    /// For this share of the stations being down. It serves 99.1% with 5% down, and 98.3% with 14%.
    pub fn bearing(down_share: f64) -> Self {
        Aim {
            // The most that keep a run of 800 rovers under a second.
            colours: 11..=32,
            down_share,
            served_share: 0.991 - (down_share - 0.05) * 0.008 / 0.09,
            disasters: vec![Disaster::Flood(1_500.0), Disaster::Rockfall(1_000.0)],
        }
    }
}

/// A fence, and what the rule makes of it.
#[derive(Clone, Debug)]
pub struct Laid {
    /// New stations come after any that stood, in the order of a short walk, with the next ids.
    pub fence: Fence,
    /// How it bears the aim's share being down.
    pub verdict: Verdict,
    /// The floor that it leaves out with all stations up.
    pub unserved: Unserved,
    /// Whether it serves the aim's share, and all of the floor with all up.
    pub meets_aim: bool,
}

impl Terrain {
    /// Lays a new fence. If the aim cannot be met, this is the nearest that was found.
    pub fn lay(&self, design: Design, aim: &Aim) -> Result<Laid> {
        self.check(design, aim)?;
        let search = Search::new(self, design, aim, &[]);
        let listeners = search.listeners();

        let mut colours = *aim.colours.start();
        let mut best = search.drafted(&listeners, colours);

        let mut least = best.judged_loss();
        // Colours cost air time, so they come only where a fifth more stations would not do.
        while best.is_hopeless(least / 2.0) && colours < *aim.colours.end() {
            colours = (colours + colours.div_ceil(4)).min(*aim.colours.end());
            let mut wider = search.drafted(&listeners, colours);
            // Where a keep-out area is at fault, more colours are no cure.
            let lost = wider.judged_loss();
            if lost < 0.75 * least {
                (best, least) = (wider, lost);
            }
        }

        best.refine();
        best.finish()
    }

    /// Adds stations to a fence that stands, if it falls short. None that stands is changed.
    pub fn mend(&self, fence: &Fence, aim: &Aim) -> Result<Laid> {
        fence.validate()?;
        self.check(fence.design, aim)?;
        Search::new(self, fence.design, aim, &fence.stations).finish()
    }

    /// The share of this floor that a fence may lose while the aim's share of it is down.
    pub(crate) fn allowed_loss(&self, aim: &Aim, range_m: f64) -> f64 {
        let size = self.floor.area_m2() / range_m.powi(2) / SMALL_FLOOR;
        (1.0 - aim.served_share) * size.clamp(1.0 / 3.0, 1.0)
    }

    fn check(&self, design: Design, aim: &Aim) -> Result<()> {
        let (least, most) = (*aim.colours.start(), *aim.colours.end());
        ensure!(
            0 < least && least <= most,
            "a fence cannot have from {least} to {most} colours"
        );
        let stations = vec![Station::new(0, Place::default(), Some(most - 1))];
        Fence::new(design, stations).validate()?;
        ensure!(
            (0.0..=0.3).contains(&aim.down_share) && (0.5..=0.999).contains(&aim.served_share),
            "a fence can be laid for 0 to 30% down, and to serve 50 to 99.9% of the floor"
        );
        ensure!(
            aim.disasters
                .iter()
                .all(|it| (0.0..=5_000.0).contains(&it.radius_m())),
            "a disaster may be up to 10 km across"
        );
        ensure!(self.floor.area_m2() > 0.0, "there is no floor to fence");
        // Each station serves at most a rover's disc, or two ranges of a thin floor.
        let range_m = design.range_m;
        let least = (self.floor.area_m2() / range_m.powi(2)).max(self.rim_m() / range_m) / 1.5;
        ensure!(
            least < MAX_STATIONS as f64,
            "this floor needs more stations than the {MAX_STATIONS} that a roster holds"
        );
        ensure!(
            self.within_reach(range_m).floor.area_m2() > 0.0,
            "no listener can stand near this floor: all of it is deep in keep-out areas"
        );
        Ok(())
    }
}
