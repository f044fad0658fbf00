//! The radios that a fleet could carry. `journal/choosing-a-radio.md` has the sources.

use quiet_mesh_core::RadioRate;
use quiet_mesh_core::fence::range_ratio;
use serde::Serialize;

/// A kind of radio that a fleet could carry.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct RadioProfile {
    /// What `scenario.toml` and `--radio` call it.
    pub name: &'static str,
    /// Its timing and its longest frame. No other profile has the same.
    pub radio: RadioRate,
    pub band: Band,
    /// Its greatest output, as stated.
    pub output_dbm: f64,
    pub lowest_dbm: f64,
    /// From one level of output to the next.
    pub power_step_db: f64,
    /// Whether its steps are all that large, so that a fence can count on them.
    pub has_even_steps: bool,
    /// What is known of a radio that can send on time, cover, and set its power for each slot.
    /// The others are only yardsticks.
    pub usable: Option<UsableRadio>,
    /// What it draws from the battery, where that is known.
    pub power: Option<PowerDraw>,
}

/// A band that needs no licence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Band {
    /// 863 to 870 MHz.
    #[serde(rename = "868 MHz")]
    Mhz868,
    /// 2,400 to 2,483.5 MHz.
    #[serde(rename = "2.4 GHz")]
    Mhz2400,
}

/// What decides how far a radio reaches.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct UsableRadio {
    /// The weakest frame that it receives.
    pub sensitivity_dbm: f64,
    /// Whether that is from the maker's datasheet, and not assumed.
    pub sensitivity_checked: bool,
}

/// What a radio draws in each state, in milliwatts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct PowerDraw {
    /// Speaking or covering, at full power.
    pub transmit_mw: f64,
    pub listen_mw: f64,
    /// Through a slot of a run that it has no use for, which is too short for deep sleep.
    pub idle_mw: f64,
    /// Between runs, and through a run's silences.
    pub sleep_mw: f64,
}

const fn rate(
    bits_per_s: u64,
    overhead_us: u64,
    turnaround_slots: u64,
    max_frame_len: usize,
) -> RadioRate {
    RadioRate {
        bits_per_s,
        overhead_us,
        turnaround_slots,
        max_frame_len,
    }
}

impl RadioProfile {
    /// Every profile, fastest first. A turnaround of two slots is for a host that needs one to
    /// fetch a frame and load its answer. Slower radios have that time in their overhead.
    #[rustfmt::skip]
    pub const ALL: &[RadioProfile] = &[
        Self::new("wifi-54", rate(54_000_000, 60, 2, 4_095), Band::Mhz2400, [15.0, -10.0, 1.0]).drawing(3.3, [220.0, 63.0, 14.0, 0.02]),
        Self::new("reference", RadioRate::REFERENCE, Band::Mhz2400, [19.5, -10.5, 1.0]).drawing(3.3, [310.0, 63.0, 14.0, 0.02]),
        Self::new("nrf54l15", rate(4_000_000, 75, 2, 255), Band::Mhz2400, [7.0, -10.0, 1.0]).usable(-90.0, true).drawing(3.0, [10.0, 3.4, 0.5, 0.003]),
        Self::new("nrf54l15-pa", rate(4_000_000, 90, 2, 255), Band::Mhz2400, [20.0, 3.0, 1.0]).usable(-90.0, true).drawing(3.0, [115.0, 5.0, 0.5, 0.003]),
        Self::new("nrf52840", rate(2_000_000, 90, 2, 255), Band::Mhz2400, [0.0, -20.0, 4.0]).drawing(3.0, [4.8, 4.6, 0.5, 0.0015]),
        Self::new("lr2021", rate(1_950_000, 180, 2, 511), Band::Mhz2400, [12.0, -17.0, 1.0]).uneven().usable(-99.0, true).drawing(3.3, [22.5, 10.4, 1.8, 0.0014]),
        Self::new("sx1280", rate(1_300_000, 100, 2, 127), Band::Mhz2400, [12.5, -18.0, 1.0]),
        Self::new("halow", rate(650_000, 400, 2, 1_500), Band::Mhz868, [14.0, 0.0, 1.0]),
        Self::new("sx1262-fsk", rate(300_000, 1_750, 1, 255), Band::Mhz868, [14.0, -9.0, 1.0]).uneven().usable(-102.0, false).drawing(3.3, [45.0, 4.2, 1.6, 0.0006]),
        Self::new("802.15.4", rate(250_000, 350, 1, 125), Band::Mhz2400, [0.0, -20.0, 4.0]).drawing(3.0, [4.8, 4.6, 0.5, 0.0015]),
        Self::new("sx1262-sf5", rate(62_500, 3_400, 1, 255), Band::Mhz868, [14.0, -9.0, 1.0]).uneven().usable(-111.0, false).drawing(3.3, [45.0, 4.6, 1.6, 0.0006]),
        Self::new("lora", rate(5_470, 29_300, 1, 255), Band::Mhz868, [14.0, -9.0, 1.0]).drawing(3.3, [45.0, 4.6, 1.6, 0.0006]),
    ];

    /// How far one radio's output may be from what is stated. It is the nRF54L15's, and assumed of the others.
    pub const TOLERANCE_DB: f64 = 2.0;

    const fn new(
        name: &'static str,
        radio: RadioRate,
        band: Band,
        [output_dbm, lowest_dbm, power_step_db]: [f64; 3],
    ) -> Self {
        RadioProfile {
            name,
            radio,
            band,
            output_dbm,
            lowest_dbm,
            power_step_db,
            has_even_steps: true,
            usable: None,
            power: None,
        }
    }

    const fn usable(mut self, sensitivity_dbm: f64, sensitivity_checked: bool) -> Self {
        self.usable = Some(UsableRadio {
            sensitivity_dbm,
            sensitivity_checked,
        });
        self
    }

    const fn uneven(mut self) -> Self {
        self.has_even_steps = false;
        self
    }

    const fn drawing(mut self, volts: f64, milliamps: [f64; 4]) -> Self {
        let [transmit, listen, idle, sleep] = milliamps;
        self.power = Some(PowerDraw {
            transmit_mw: volts * transmit,
            listen_mw: volts * listen,
            idle_mw: volts * idle,
            sleep_mw: volts * sleep,
        });
        self
    }

    /// The greatest output that every radio of its kind gives.
    pub fn sure_dbm(&self) -> f64 {
        self.output_dbm - Self::TOLERANCE_DB
    }

    /// The reach of its lowest power, as a share of the reach of its greatest.
    pub fn shortest_share(&self) -> f64 {
        range_ratio(self.lowest_dbm - self.output_dbm)
    }

    /// The profile called `name`, in any letter case.
    pub fn named(name: &str) -> Result<&'static RadioProfile, String> {
        let is_it = |it: &&RadioProfile| it.name.eq_ignore_ascii_case(name);
        Self::ALL.iter().find(is_it).ok_or_else(|| {
            let names = Vec::from_iter(Self::ALL.iter().map(|it| it.name)).join(", ");
            format!("no radio is called {name:?}; choose from {names}")
        })
    }

    /// The profile that has this timing, or has it behind a line that lengthens the turnaround.
    pub fn of(radio: RadioRate) -> Option<&'static RadioProfile> {
        Self::ALL.iter().find(|it| {
            let mut bare = radio;
            bare.turnaround_slots = radio.turnaround_slots.min(it.radio.turnaround_slots);
            it.radio == bare
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timing_names_one_profile_and_the_fastest_comes_first() {
        for profile in RadioProfile::ALL {
            assert_eq!(RadioProfile::of(profile.radio), Some(profile));
        }
        assert!(RadioProfile::ALL.is_sorted_by(|a, b| a.radio.bits_per_s >= b.radio.bits_per_s));
    }

    /// The times on air are by the formulas in the makers' drivers.
    #[test]
    fn a_slot_holds_its_frame_and_the_switch_to_transmit() {
        let lora_us = |symbol_us: u64, symbols: u64, bits: u64, per_five: u64| {
            symbol_us * (4 * symbols + 1 + 20 * bits.div_ceil(per_five)) / 4
        };
        for bytes in 1..=125 {
            let bits = 8 * bytes + 16;
            for (name, least_us) in [
                ("lora", lora_us(1_024, 20, bits, 28) + 92),
                ("sx1262-sf5", lora_us(64, 26, bits, 20) + 92),
                ("sx1262-fsk", 8_000 * bytes / 300 + 267 + 92),
                ("802.15.4", 32 * bytes + 192 + 64 + 40),
                ("lr2021", 8_000 * bytes / 1_950 + 52 + 107),
            ] {
                let radio = RadioProfile::named(name).unwrap().radio;
                let slot_ns = radio.slot_ns(bytes as usize);
                assert!(slot_ns >= 1_000 * least_us, "{name}, {bytes} bytes");
            }
        }
    }
}
