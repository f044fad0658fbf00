//! The radios that a fleet could carry. `docs/planning.md` has the source of each figure.

use quiet_mesh_core::RadioRate;
use serde::Serialize;

/// A kind of radio that a fleet could carry.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct RadioProfile {
    /// What `scenario.toml` and `--radio` call it.
    pub name: &'static str,
    /// Its timing, which no other profile has.
    pub radio: RadioRate,
    /// The longest frame that it can send, in bytes.
    pub max_frame_len: usize,
    /// Its band.
    pub band: Band,
    /// Its greatest output.
    pub output_dbm: f64,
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

/// What decides how far a radio reaches, and how finely it can trim that.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct UsableRadio {
    /// The weakest frame that it receives.
    pub sensitivity_dbm: f64,
    /// Whether that is from the maker's datasheet, and not assumed.
    pub sensitivity_checked: bool,
    /// From one level of output to the next.
    pub power_step_db: f64,
}

/// What a radio draws in each state, in milliwatts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct PowerDraw {
    /// Speaking or covering, at full power.
    pub transmit_mw: f64,
    /// With the receiver on.
    pub listen_mw: f64,
    /// Through a slot of a run that it has no use for, which is too short for deep sleep.
    pub idle_mw: f64,
}

impl RadioProfile {
    /// Every profile, fastest first.
    #[rustfmt::skip]
    pub const ALL: &[RadioProfile] = &[
        Self::new("wifi-54", 54_000_000, 60, 2_304, Band::Mhz2400, 15.0).drawing(3.3, [220.0, 63.0, 14.0]),
        Self::new("reference", RadioRate::REFERENCE.bits_per_s, RadioRate::REFERENCE.overhead_us, 2_304, Band::Mhz2400, 19.5).drawing(3.3, [310.0, 63.0, 14.0]),
        Self::new("nrf54l15", 4_000_000, 75, 255, Band::Mhz2400, 7.0).usable(-90.0, true, 1.0),
        Self::new("nrf54l15-pa", 4_000_000, 90, 255, Band::Mhz2400, 20.0).usable(-90.0, true, 1.0).drawing(3.0, [115.0, 5.0, 0.5]),
        Self::new("lr2021", 2_600_000, 150, 511, Band::Mhz2400, 12.0).usable(-100.0, false, 0.5),
        Self::new("nrf52840", 2_000_000, 90, 255, Band::Mhz2400, 0.0).drawing(3.0, [4.8, 4.6, 0.5]),
        Self::new("sx1280", 1_300_000, 100, 127, Band::Mhz2400, 12.5),
        Self::new("halow", 650_000, 400, 1_500, Band::Mhz868, 14.0),
        Self::new("sx1262-fsk", 300_000, 400, 255, Band::Mhz868, 14.0).drawing(3.3, [45.0, 4.6, 1.6]),
        Self::new("802.15.4", 250_000, 350, 125, Band::Mhz2400, 0.0).drawing(3.0, [4.8, 4.6, 0.5]),
        Self::new("lora", 5_470, 20_000, 255, Band::Mhz868, 14.0).drawing(3.3, [45.0, 4.6, 1.6]),
    ];

    const fn new(
        name: &'static str,
        bits_per_s: u64,
        overhead_us: u64,
        max_frame_len: usize,
        band: Band,
        output_dbm: f64,
    ) -> Self {
        let radio = RadioRate {
            bits_per_s,
            overhead_us,
            ..RadioRate::REFERENCE
        };
        RadioProfile {
            name,
            radio,
            max_frame_len,
            band,
            output_dbm,
            usable: None,
            power: None,
        }
    }

    const fn usable(
        mut self,
        sensitivity_dbm: f64,
        sensitivity_checked: bool,
        power_step_db: f64,
    ) -> Self {
        self.usable = Some(UsableRadio {
            sensitivity_dbm,
            sensitivity_checked,
            power_step_db,
        });
        self
    }

    const fn drawing(mut self, volts: f64, [transmit_ma, listen_ma, idle_ma]: [f64; 3]) -> Self {
        self.power = Some(PowerDraw {
            transmit_mw: volts * transmit_ma,
            listen_mw: volts * listen_ma,
            idle_mw: volts * idle_ma,
        });
        self
    }

    /// The profile called `name`, in any letter case.
    pub fn named(name: &str) -> Result<&'static RadioProfile, String> {
        let found = Self::ALL
            .iter()
            .find(|it| it.name.eq_ignore_ascii_case(name));
        found.ok_or_else(|| {
            let names: Vec<&str> = Self::ALL.iter().map(|it| it.name).collect();
            format!(
                "no radio is called {name:?}; choose from {}",
                names.join(", ")
            )
        })
    }

    /// The profile that has this timing.
    pub fn of(radio: RadioRate) -> Option<&'static RadioProfile> {
        Self::ALL.iter().find(|it| it.radio == radio)
    }
}
