use quiet_mesh_core::Radio;
use serde::Serialize;

/// A kind of radio that a fleet could carry. `docs/planning.md` has the source of each figure.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct RadioProfile {
    /// What `scenario.toml` and `--radio` call it.
    pub name: &'static str,
    /// Its timing.
    pub radio: Radio,
    /// The longest frame that it can send, in bytes.
    pub max_frame_len: usize,
    /// What it draws from the battery, where that is known.
    pub power: Option<Power>,
}

/// What a radio draws in each state, in milliwatts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Power {
    /// Speaking or covering.
    pub transmit_mw: f64,
    /// With the receiver on.
    pub listen_mw: f64,
    /// Through a slot of a run that it has no use for, which is too short for deep sleep.
    pub idle_mw: f64,
}

const fn power(volts: f64, transmit_ma: f64, listen_ma: f64, idle_ma: f64) -> Option<Power> {
    Some(Power {
        transmit_mw: volts * transmit_ma,
        listen_mw: volts * listen_ma,
        idle_mw: volts * idle_ma,
    })
}

const fn profile(
    name: &'static str,
    bits_per_s: u64,
    overhead_us: u64,
    max_frame_len: usize,
    power: Option<Power>,
) -> RadioProfile {
    RadioProfile {
        name,
        radio: Radio {
            bits_per_s,
            overhead_us,
        },
        max_frame_len,
        power,
    }
}

const ESP32_S2: Option<Power> = power(3.3, 310.0, 63.0, 14.0);
const ESP32_S2_AT_54: Option<Power> = power(3.3, 220.0, 63.0, 14.0);
const NRF52840: Option<Power> = power(3.0, 4.8, 4.6, 0.5);
const SX1262: Option<Power> = power(3.3, 45.0, 4.6, 1.6);

impl RadioProfile {
    /// Every profile, fastest first.
    #[rustfmt::skip]
    pub const ALL: &[RadioProfile] = &[
        profile("wifi-54", 54_000_000, 60, 2_304, ESP32_S2_AT_54),
        profile("reference", Radio::REFERENCE.bits_per_s, Radio::REFERENCE.overhead_us, 2_304, ESP32_S2),
        profile("nrf52840", 2_000_000, 90, 255, NRF52840),
        profile("sx1280", 1_300_000, 100, 127, None),
        profile("halow", 650_000, 400, 1_500, None),
        profile("sx1262-fsk", 300_000, 400, 255, SX1262),
        profile("802.15.4", 250_000, 350, 125, NRF52840),
        profile("lora", 5_470, 20_000, 255, SX1262),
    ];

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
    pub fn of(radio: Radio) -> Option<&'static RadioProfile> {
        Self::ALL.iter().find(|it| it.radio == radio)
    }
}
