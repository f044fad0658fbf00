//! The aperture schedule: the key, not the mesh, decides where a frame can be heard.
//!
//! Each run lays overlapping apertures along the ground and draws packings of them. Each slot opens
//! one packing. Stations that reach all of an open aperture contend for it, and those around it
//! cover up to its edge.

mod aperture;
mod duty;
mod ground;
mod laying;
mod packing;
mod site;
mod slots;
mod smoothing;
mod tickets;
mod tuning;

use alloc::vec;
use alloc::vec::Vec;

pub use aperture::Aperture;
pub use duty::{ApertureDuty, Standpoint};
use ground::{CentreLine, Stretches};
pub use ground::{Ground, GroundError, GroundPoint};
pub use site::{LINK_BOUNDS, Site, SiteError, advised_cover_backoff};
pub(super) use slots::ApertureSchedule;
pub use smoothing::Unsuited;
pub use tuning::ApertureTuning;

use crate::basics::vector::Disc;

use super::draws::Draws;
use crate::fleet::levels::{self, ContentionLevel};
use crate::{Class, Place, Role, Timing};

/// The consecutive apertures that a search passes over together.
const CHUNK: usize = 16;

/// The rules of the aperture schedule on one site. Planners follow them slot by slot, and an audit
/// can take rates from them directly.
#[derive(Clone)]
pub struct ApertureRules {
    site: Site,
    lines: Vec<CentreLine>,
    surveyed: Stretches,
    smoothed: Stretches,
    tuning: ApertureTuning,
    levels: Vec<ContentionLevel>,
    blocks: u64,
}

/// The apertures of one run, and its packings.
#[derive(Clone)]
pub struct ApertureRun {
    /// The apertures, in order of their ids.
    pub apertures: Vec<Aperture>,
    /// For each aperture, the packings that open it, in order.
    pub openings: Vec<Vec<u16>>,
    /// A disc round each `CHUNK` of apertures.
    chunks: Vec<Disc>,
}

impl ApertureRules {
    /// The rules that a fleet of this class follows on a valid site.
    pub fn new(class: &Class, site: &Site) -> Self {
        Self::tuned(class, site, ApertureTuning::for_links(site.longest_link))
    }

    /// The rules under another tuning, for controls and experiments.
    pub fn tuned(class: &Class, site: &Site, tuning: ApertureTuning) -> Self {
        let smoothed = site.ground.smoothed(site.range_m);
        ApertureRules {
            site: site.clone(),
            lines: smoothed.centre_lines().collect(),
            surveyed: Stretches::of(&site.ground),
            smoothed: Stretches::of(&smoothed),
            tuning,
            blocks: Timing::of(class).blocks_per_run(),
            levels: levels::law(class.max_degree.min(class.stations)),
        }
    }

    /// The tuning.
    pub fn tuning(&self) -> &ApertureTuning {
        &self.tuning
    }

    /// The law from which each open aperture draws its own level in each slot.
    pub fn levels(&self) -> &[ContentionLevel] {
        &self.levels
    }

    /// The whole of the run that has this schedule key. It does not depend on the mesh.
    pub fn run(&self, schedule_key: &[u8; 32]) -> ApertureRun {
        self.part_of_run(&Draws::new(schedule_key), |_| true)
    }

    /// Where a station with this fix stands, or None if it keeps off the air.
    pub fn standpoint(&self, role: Role, place: Place) -> Option<Standpoint> {
        Standpoint::new(self, role, place)
    }

    /// A station's duty while `aperture` is the only one open.
    pub fn duty(&self, aperture: &Aperture, standpoint: &Standpoint) -> ApertureDuty {
        standpoint.duty(aperture, &self.site, &self.tuning)
    }

    /// A station's duty in each packing of a run.
    pub fn duties(&self, run: &ApertureRun, standpoint: &Standpoint) -> Vec<ApertureDuty> {
        let mut duties = vec![ApertureDuty::default(); self.tuning.packings];
        let all = run.apertures.chunks(CHUNK).zip(run.openings.chunks(CHUNK));
        let near = all
            .zip(&run.chunks)
            .filter(|it| self.is_near(it.1, standpoint, 0.0));
        for (aperture, openings) in near.flat_map(|(it, _)| it.0.iter().zip(it.1)) {
            let duty = self.duty(aperture, standpoint);
            if duty != ApertureDuty::default() {
                for packing in openings.iter().map(|&it| usize::from(it)) {
                    duties[packing] = duties[packing].and(duty);
                }
            }
        }
        duties
    }

    /// The packings that a slot of `block` draws from, each once for every ticket that it holds.
    pub fn tickets(&self, schedule_key: &[u8; 32], block: u64) -> Vec<u16> {
        tickets::tickets(&Draws::new(schedule_key), &self.tuning, self.stage(block))
    }

    /// The packing that the run with this key opens at `offset` slots into `block`.
    pub fn packing_at(&self, schedule_key: &[u8; 32], block: u64, offset: usize) -> u16 {
        let tickets = self.tickets(schedule_key, block);
        slots::packing_at(&Draws::new(schedule_key), block, offset, &tickets)
    }

    fn stage(&self, block: u64) -> u64 {
        block.min(self.blocks) * tickets::STAGES / self.blocks
    }

    /// Whether an aperture in `disc` can give a duty to a station within `leeway_m` of `standpoint`.
    fn is_near(&self, disc: &Disc, standpoint: &Standpoint, leeway_m: f64) -> bool {
        let zone_m = self.tuning.cover_zone * self.site.range_m;
        disc.is_within(zone_m + leeway_m, standpoint.anchor)
    }

    fn part_of_run(&self, draws: &Draws, wanted: impl Fn(&Disc) -> bool) -> ApertureRun {
        let all = laying::lay(&self.site, &self.lines, &self.tuning, draws);
        let (mut apertures, mut chunks) = (Vec::new(), Vec::new());
        for chunk in all.chunks(CHUNK) {
            let disc = Disc::around(chunk.iter().map(Aperture::disc));
            if wanted(&disc) {
                apertures.extend_from_slice(chunk);
                chunks.push(disc);
            }
        }
        let ids: Vec<u32> = apertures.iter().map(|it| it.id).collect();
        ApertureRun {
            openings: packing::openings(&all, &ids, &self.tuning, self.site.range_m, draws),
            apertures,
            chunks,
        }
    }
}
