//! The design, the aim and the hardware that follow from a scenario's choices.

use std::f64::consts::PI;

use quiet_mesh_core::ROVER_SPEED_M_S;
use quiet_mesh_core::fence::{Design, range_ratio};

use crate::placer::{Aim, Kit, Region, TOLERANCE, within};
use crate::{Channel, FenceRule, RadioProfile, Scenario};

/// How high antennas are taken to be, unless a scenario says.
pub const USUAL_ANTENNA_M: f64 = 0.5;
/// No crew carries a taller mast, unless a scenario says.
const TALLEST_MAST_M: f64 = 10.0;
/// One invitation lasts a whole poll, which has about so many slots, for frames of so many bytes.
const POLL: (f64, usize) = (1_500.0, 20);
const SLOW_SLOT_NS: u64 = 5_000_000;
const SLOW_COLOURS: u8 = 9;
const THIN_SLOW_COLOURS: u8 = 8;
/// The colours that are added for the share of the ground round a place that is floor, beyond a quarter.
const OPEN_COLOURS: f64 = 12.0;
/// Where powers add, a cell is a whole range wide, and shadows take its rim. So cells must overlap
/// enough to serve this share of flat ground (`journal/a-channel-in-which-powers-add.md`).
const SINR_SERVED: f64 = 0.998;
/// No covers need the room between two cells of one colour.
const SINR_COLOURS: u8 = 6;
/// Under the plain rule each failure that is allowed for takes a caller too.
const PLAIN_K: u8 = 2;
/// Its cells overlap little, so one failure can leave out a whole camp. At this share it counts 99% of camps.
const PLAIN_SERVED: f64 = 0.997;
/// The thin fence's reach, in rovers' ranges. It takes an LR2021 just under 20 dBm, and puts one of the
/// steps down from it just within a listener's hearing (`journal/the-thinner-fence.md`).
const THIN_REACH: f64 = 7.78;
/// It then counts 97% with a bad batch.
const THIN_BEARS: f64 = 0.1;
/// Under this much shadowing cells are smaller by a quarter, so that would take too many relays.
const ROUGH_BEARS: (f64, f64) = (0.15, 0.07);
/// The thin fence's colours for each rover's range of floor within a cover's reach, and the most.
const THIN_COLOURS: (f64, f64) = (1.29, 18.0);
/// In rovers' ranges. A longer floor has a longer table to carry, and so less air to spend on colours.
const LONG_FLOOR: f64 = 160.0;
const WIDTH_SAMPLES: usize = 1_000;

impl Scenario {
    /// The fence's design, with the reach that its radio, masts and region give.
    pub fn design(&self) -> Design {
        self.kit().map_or(self.wanted_design(), |it| it.design)
    }

    /// The design that the settings ask for.
    pub fn wanted_design(&self) -> Design {
        let (asked, muffled) = (self.relays, Design::default());
        let usual = match asked.rule.unwrap_or_default() {
            FenceRule::Muffled => {
                // Every fence is judged against the usual deaf posts. With less margin, guards would
                // have to do what the listeners do for nothing (`journal/bugs/less-margin-laid-more-relays.md`).
                let deaf_db = asked.deaf_db.unwrap_or(0.0).max(muffled.deaf_db);
                // Covers must go as much further past a listener as the posts are deafer.
                let more = ((deaf_db - muffled.deaf_db) / muffled.step_db).ceil() as u8;
                Design {
                    muffle: muffled.muffle.saturating_add(more),
                    deaf_db,
                    ..muffled
                }
            }
            FenceRule::Plain => {
                let plain = Design::reference(asked.k.unwrap_or(PLAIN_K));
                // No other can take the place of one that dies as it is ordered, so one more is ordered.
                let spare = u8::from(plain.k == PLAIN_K && asked.spare_caller != Some(false));
                Design {
                    callers: plain.callers + spare,
                    deaf_db: asked.deaf_db.unwrap_or(plain.deaf_db),
                    ..plain
                }
            }
        };
        let k = asked.k.unwrap_or(usual.k);
        let (range_m, scale) = (self.range_m, self.range_m / usual.range_m);
        let poll_s = POLL.0 * self.class.radio.slot_ns(POLL.1) as f64 / 1e9;
        let travel_m = (ROVER_SPEED_M_S * poll_s).ceil().min(range_m / 10.0);
        let reach_m = if self.is_thin() {
            THIN_REACH * range_m
        } else {
            scale * usual.reach_m
        };
        let mut design = Design {
            range_m,
            reach_m: asked.relay_range_m.unwrap_or(reach_m),
            survey_m: asked.survey_error_m.unwrap_or(scale * usual.survey_m),
            travel_m,
            k,
            deaf_k: muffled.deaf_k.min(k),
            ..usual
        };
        if self.impairments.channel == Channel::Sinr {
            (design.k, design.deaf_k, design.deaf_db) = (0, 0, 0.0);
            (design.callers, design.muffle, design.backoff) = (0, 0, 0);
            design.powers_add = true;
        }
        design.with_steps_of(self.impairments.power_step_db.max(usual.step_db))
    }

    /// What each relay carries, if the radio can be bought and a rover may use it. With no region,
    /// any that allows it will do.
    pub fn kit(&self) -> Option<Kit> {
        let region = self.relays.region.unwrap_or(Region::UnitedStates);
        let (radio, asked) = (RadioProfile::of(self.class.radio)?, self.relays);
        let antenna_m = self.antenna_m.unwrap_or(USUAL_ANTENNA_M);
        let mast_m = asked.mast_m.unwrap_or(TALLEST_MAST_M);
        let kit = Kit::of(radio, self.wanted_design(), region, antenna_m, mast_m)?;
        Some(asked.power_span_db.map_or(kit, |it| kit.with_span(it)))
    }

    /// What its fence is laid to achieve.
    pub fn aim(&self) -> Aim {
        let mut usual = Aim::bearing(self.relays.bears.unwrap_or(self.usual_bears()));
        if self.impairments.channel == Channel::Sinr {
            if self.relays.bears.is_none() {
                (usual.down_share, usual.served_share) = (0.05, SINR_SERVED);
            }
            usual.colours = SINR_COLOURS..=*usual.colours.end();
        }
        let is_new = self.relays.bears.is_none() && self.relays.thin != Some(false);
        if is_new && self.relays.rule == Some(FenceRule::Plain) {
            usual.served_share = usual.served_share.max(PLAIN_SERVED);
        }
        let (least, most) = usual.colours.clone().into_inner();
        let least = (self.relays.colours).unwrap_or_else(|| self.usual_colours(least));
        Aim {
            colours: least..=most.max(least),
            ..usual
        }
    }

    fn usual_bears(&self) -> f64 {
        // These would need over ten relays a kilometre to bear a bad batch.
        match self.is_slow() || self.relays.rule == Some(FenceRule::Plain) {
            true => 0.05,
            false if self.is_thin() => {
                let rough = (self.impairments.shadowing / ROUGH_BEARS.0).min(1.0);
                (100.0 * (THIN_BEARS + rough * (ROUGH_BEARS.1 - THIN_BEARS))).round() / 100.0
            }
            false => Aim::default().down_share,
        }
    }

    /// A slow radio has fewer than a `narrow` floor's, for its air time. Open country has more, or
    /// cells of one colour would stand so close that guards must part them (`journal/planning-the-thin-fence.md`).
    fn usual_colours(&self, narrow: u8) -> u8 {
        let floor = self.floor();
        let places = floor.spread(WIDTH_SAMPLES, 0);
        // The share of the floor that lies so near a place of it.
        let near = |radius_m: f64| {
            let all = || places.iter().copied();
            let near = within(all(), all().enumerate(), radius_m);
            near.iter().map(|it| it.len() - 1).sum::<usize>() as f64
                / places.len().max(1).pow(2) as f64
        };
        let radius_m = 3.0 * self.range_m;
        let openness = floor.area_m2() * near(radius_m) / (PI * radius_m * radius_m);
        let more = (OPEN_COLOURS * (openness - 0.25)).round() as u8;
        // Those of one colour should stand two covers apart as the crow flies, however the floor winds.
        let range = near(self.range_m).max(1e-9) / 2.0;
        let cover_m = 0.72 * self.relay_range_m().min(THIN_REACH * self.range_m);
        let reached = (THIN_COLOURS.0 * near(cover_m) / range).min(THIN_COLOURS.1);
        let reached = (reached * (LONG_FLOOR * range).min(1.0).powf(0.2)).round() as u8;
        let usual = match self.is_slow() {
            true => {
                more + narrow.min(if self.is_thin() {
                    THIN_SLOW_COLOURS
                } else {
                    SLOW_COLOURS
                })
            }
            false if self.is_thin() => reached.max(more + narrow),
            false => more + narrow,
        };
        // A wider margin shrinks the cells, which brings those of one colour closer too.
        let deafer_db = self.wanted_design().deaf_db - Design::default().deaf_db;
        (f64::from(usual) * range_ratio(deafer_db.max(0.0) / 2.0)).round() as u8
    }

    /// Only covers that pass a listener gain by more reach.
    fn is_thin(&self) -> bool {
        self.relays.thin != Some(false)
            && self.relays.rule != Some(FenceRule::Plain)
            && self.impairments.channel != Channel::Sinr
    }

    fn is_slow(&self) -> bool {
        self.class.radio.slot_ns(POLL.1) > SLOW_SLOT_NS
    }

    /// How far a station of the fence is heard.
    pub fn relay_range_m(&self) -> f64 {
        self.design().reach_m
    }

    /// How far an open listener hears a rover.
    pub fn cell_m(&self) -> f64 {
        self.range_m * self.design().hearing(0)
    }

    /// How far from its place the crew may put a relay.
    pub fn tolerance_m(&self) -> f64 {
        TOLERANCE * self.range_m
    }
}
