//! The hardware that gives a fixed station its reach, and what a fence takes to buy, lay and run.

use quiet_mesh_core::fence::{Design, Fence, decibels, range_ratio};
use serde::{Deserialize, Serialize};

use crate::path_loss::{height_gain_db, height_m};
use crate::{Band, RadioProfile};

/// The rule counts on each step changing a range by the law, down to this share of a rover's.
const LAWFUL_FROM: f64 = 0.8;
/// The share of its draw that an amplifier radiates. It is an estimate.
const EFFICIENCY: f64 = 0.3;
/// One step attenuator spans this much, as a PE43711 does.
const ATTENUATOR_SPAN_DB: f64 = 31.75;
/// What a switch loses, as a SKY13276 does.
const SWITCH_DB: f64 = 0.7;

/// What a PE43711 on its board loses when it is set to nothing.
fn attenuator_loss_db(band: Band) -> f64 {
    match band {
        Band::Mhz868 => 1.5,
        Band::Mhz2400 => 2.0,
    }
}

/// Whose rules a fleet's radios must keep. This is no certification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Region {
    /// EN 300 328 and EN 300 220-2, with no listening first.
    Europe,
    /// FCC 15.247, on one channel of 500 kHz or more. 915 MHz stands in for 868.
    UnitedStates,
}

impl Region {
    /// The most that a fixed station may radiate, its antenna's gain included. Covers are too long for the bursts that Europe
    /// allows from 10 dBm at 2.4 GHz.
    pub fn most_dbm(self, band: Band) -> f64 {
        match (self, band) {
            (Region::Europe, Band::Mhz2400) => 9.9,
            (Region::Europe, Band::Mhz868) => 14.0,
            (Region::UnitedStates, _) => 30.0,
        }
    }

    /// The share of any hour for which it may send.
    pub fn most_duty(self, band: Band) -> f64 {
        match (self, band) {
            (Region::Europe, Band::Mhz868) => 0.01,
            _ => 1.0,
        }
    }
}

/// What each fixed station carries. A mast comes first, since it takes no energy; then the
/// radio's own output, and last an amplifier.
///
/// The radio feeds an attenuator and then a switch. One way leads to the antenna that it hears on.
/// The other leads through any more attenuators and the amplifier to the one that it sends from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Kit {
    /// The design that was asked for, with the reach that this kit gives. Lay the fence for it.
    pub design: Design,
    /// Its radio, which is the rovers' too.
    #[serde(skip)]
    pub radio: &'static RadioProfile,
    /// The height of the antenna that it sends from.
    pub mast_m: f64,
    /// The height of a rover's antenna, and of the one that it hears on. From its mast a listener would
    /// push the covers away, and a guard would hear far senders collide.
    pub antenna_m: f64,
    /// What a rover radiates (e.i.r.p.).
    pub rover_dbm: f64,
    /// What it radiates itself at the top step.
    pub output_dbm: f64,
    /// The gain that an amplifier must have, for the weakest radio and after the losses.
    pub amplifier_db: f64,
    /// The span of the attenuator that gives the steps which the radio lacks.
    pub attenuator_db: f64,
    /// The attenuators in a row that span as much.
    pub attenuators: usize,
    /// What those and the switch lose of what it sends.
    pub send_loss_db: f64,
    /// What it loses of what it hears. The gain of its low antenna makes that up, so it hears as a rover does.
    pub hear_loss_db: f64,
}

/// A line of a parts list.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Part {
    pub count: usize,
    pub name: String,
}

impl Kit {
    /// The kit that comes nearest to the design's reach, within the region's rules and with no
    /// mast over `tallest_m`. There is none if the radio is only a yardstick, or if a rover could
    /// not span its range.
    pub fn of(
        radio: &'static RadioProfile,
        design: Design,
        region: Region,
        antenna_m: f64,
        tallest_m: f64,
    ) -> Option<Kit> {
        let (band, most_dbm) = (radio.band, region.most_dbm(radio.band));
        let rover_dbm =
            radio.usable?.sensitivity_dbm + band.loss_db(design.range_m, [antenna_m; 2]);
        if rover_dbm > radio.output_dbm.min(most_dbm) {
            return None;
        }
        let tallest_m = band
            .lawful_mast_m(LAWFUL_FROM * design.range_m, antenna_m)
            .min(tallest_m);
        let wanted_db = decibels(design.reach_m / design.range_m);
        let mast_db = (height_gain_db(tallest_m) - height_gain_db(antenna_m))
            .min(wanted_db)
            .max(0.0);
        let wanted_dbm = rover_dbm + wanted_db - mast_db;
        let output_dbm = wanted_dbm.min(most_dbm);
        let reach_m = design.reach_m * range_ratio(output_dbm - wanted_dbm);
        let design = Design { reach_m, ..design };
        let kit = Kit {
            design,
            radio,
            mast_m: height_m(height_gain_db(antenna_m) + mast_db),
            antenna_m,
            rover_dbm,
            output_dbm,
            amplifier_db: 0.0,
            attenuator_db: 0.0,
            attenuators: 0,
            send_loss_db: 0.0,
            hear_loss_db: attenuator_loss_db(band) + SWITCH_DB,
        };
        Some(kit.with_span(rover_dbm - radio.lowest_dbm))
    }

    /// The same for a radio whose lowest power lies only `span_db` under a rover's. One whose steps
    /// are uneven stays at one power, and leaves them all to the attenuator.
    #[must_use]
    pub fn with_span(mut self, span_db: f64) -> Kit {
        let Kit { radio, design, .. } = self;
        let ladder_db = f64::from(design.ladder().top().0) * design.step_db;
        let own_db = match radio.has_even_steps {
            true => self.output_dbm.min(radio.sure_dbm()) - (self.rover_dbm - span_db),
            false => (self.output_dbm - radio.lowest_dbm).min(0.0),
        };
        let needed_db = (ladder_db - own_db).max(radio.power_step_db);
        self.attenuator_db = self.attenuator_db.max(needed_db);
        self.attenuators = (self.attenuator_db / ATTENUATOR_SPAN_DB).ceil() as usize;
        self.send_loss_db = self.attenuators as f64 * attenuator_loss_db(radio.band) + SWITCH_DB;
        self.amplifier_db = (self.output_dbm + self.send_loss_db - radio.sure_dbm()).max(0.0);
        self
    }

    /// What to buy for a fence.
    pub fn parts(&self, fence: &Fence) -> Vec<Part> {
        let Kit {
            attenuator_db,
            amplifier_db,
            output_dbm,
            mast_m,
            antenna_m,
            hear_loss_db,
            ..
        } = *self;
        let (relays, step_db) = (fence.stations.len(), self.design.step_db);
        let mut parts = Vec::new();
        let mut buy = |count, name| parts.push(Part { count, name });
        buy(relays, format!("{} radio", self.radio.name));
        buy(
            relays * self.attenuators,
            format!(
                "attenuator of {ATTENUATOR_SPAN_DB} dB, in steps of {step_db} dB: {} for each relay, to span {:.0} dB",
                self.attenuators,
                attenuator_db.ceil()
            ),
        );
        buy(
            relays,
            "switch between sending and hearing, after the first attenuator".into(),
        );
        if amplifier_db > 0.0 {
            buy(
                relays,
                format!("amplifier of {amplifier_db:.1} dB, to {output_dbm:.1} dBm"),
            );
        }
        if mast_m > antenna_m + 0.05 {
            buy(relays, format!("mast of {mast_m:.1} m"));
        }
        buy(
            relays,
            format!(
                "antenna to send from, {mast_m:.1} m up. Its gain counts toward the {output_dbm:.1} dBm"
            ),
        );
        buy(
            relays,
            format!(
                "antenna to listen on, {antenna_m} m up, with {hear_loss_db:.1} dB more gain than a rover's"
            ),
        );
        buy(
            1,
            format!(
                "power meter, to bring what each relay radiates to {output_dbm:.1} dBm, and each rover to {:.1}, within 1 dB and under any legal limit",
                self.rover_dbm
            ),
        );
        parts
    }

    /// What its amplifier draws at the top step, if it has one.
    pub fn amplifier_mw(&self) -> f64 {
        f64::from(self.amplifier_db > 0.0) * 10_f64.powf(self.output_dbm / 10.0) / EFFICIENCY
    }
}
