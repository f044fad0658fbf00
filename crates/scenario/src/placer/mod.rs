//! Places the fence: listeners along the floor, guards beside it, and the listeners' colours.
//!
//! A fence follows from a [`Terrain`], a [`Design`] and an [`Aim`] alone, and the same ones always
//! give the same fence. Listeners are spaced evenly, and a search places the guards by a smooth forecast
//! of the floor that would be lost. The core's rule then judges the fence, and the search goes on until
//! the rule is content.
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

mod aim;
mod bridges;
pub(crate) mod colours;
mod draft;
mod exposure;
mod forecast;
mod kit;
mod odds;
mod partings;
mod search;
mod spacing;
mod terrain;
mod trial;

use anyhow::{Result, ensure};
use quiet_mesh_core::fence::{Design, Fence, Station};
use quiet_mesh_core::{MAX_STATIONS, Place};
use rayon::prelude::*;

pub use self::aim::{Aim, Laid, TOLERANCE};
pub(crate) use self::bridges::{JOINED, STRIDE};
pub use self::exposure::{Exposure, Leak};
pub use self::kit::{Kit, Part, Region};
use self::search::Search;
pub use self::terrain::Terrain;
pub(crate) use self::terrain::{apart_m, within};
pub(crate) use self::trial::invitations;
pub use self::trial::{Disaster, Trial, Unserved, Verdict};

/// In squares of a rover's range. On a smaller floor one cell may hold a quorum, and a few more
/// stations cut the loss to a third.
const SMALL_FLOOR: f64 = 16.0;

/// Two searches differ by about three relays in 200, so several are made side by side. A small floor would gain too little.
const SEARCHES: u64 = 4;

impl Terrain {
    /// Lays a new fence. If the aim cannot be met, this is the nearest that was found.
    pub fn lay(&self, design: Design, aim: &Aim) -> Result<Laid> {
        self.check(design, aim)?;
        let search = |seed| self.search(design, aim, seed);
        let is_small = self.size(design.range_m) < 1.0;
        let searches = if is_small { 1 } else { SEARCHES };
        let found = Vec::from_par_iter((0..searches).into_par_iter().map(search));
        let rank = |it: &Result<Laid>| match it {
            Ok(it) if it.meets_aim => it.fence.stations.len(),
            _ => usize::MAX,
        };
        found
            .into_iter()
            .min_by_key(rank)
            .expect("there is a search")
    }

    fn search(&self, design: Design, aim: &Aim, seed: u64) -> Result<Laid> {
        let search = Search::new(self, design, aim, &[], seed);

        let mut colours = *aim.colours.start();
        let mut best = search.drafted(colours);

        let mut least = best.judged_loss();
        // Colours cost air time, so they come only where a fifth more stations would not do.
        while best.is_hopeless(least / 2.0) && colours < *aim.colours.end() {
            colours = (colours + colours.div_ceil(4)).min(*aim.colours.end());
            let mut wider = search.drafted(colours);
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
        Search::new(self, fence.design, aim, &fence.stations, 0).finish()
    }

    /// The share of this floor that a fence may lose while the aim's share of it is down.
    pub(crate) fn allowed_loss(&self, aim: &Aim, range_m: f64) -> f64 {
        (1.0 - aim.served_share) * self.size(range_m).clamp(1.0 / 3.0, 1.0)
    }

    /// Under 1 for a small floor.
    fn size(&self, range_m: f64) -> f64 {
        self.floor.area_m2() / range_m.powi(2) / SMALL_FLOOR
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
        let mut radii_m = aim.disasters.iter().map(|it| it.radius_m());
        let are_small = radii_m.all(|it| (0.0..=5_000.0).contains(&it));
        ensure!(are_small, "a disaster may be up to 10 km across");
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
