use quiet_mesh_core::Radio;

/// A kind of radio that a fleet could carry.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct RadioProfile {
    /// What `scenario.toml` and `--radio` call it.
    pub name: &'static str,
    /// Its timing.
    pub radio: Radio,
}

impl RadioProfile {
    /// Every profile, fastest first.
    pub const ALL: &[RadioProfile] = &[RadioProfile {
        name: "reference",
        radio: Radio::REFERENCE,
    }];

    /// The profile called `name`.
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
}
