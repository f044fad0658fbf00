//! The station's own battery, and what runs have told of the fence's.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use quiet_mesh_client::{Battery, LOW_BATTERY};
use quiet_mesh_core::{Numbering, Run, StationId};

use crate::daemon::State;

/// In a station's folder. It holds a percentage, or links to a file that does.
const FILE: &str = "battery";

#[derive(Default)]
pub(super) struct Batteries {
    pub own: Option<u8>,
    fault: Option<io::Error>,
    /// Each run brings only some of the levels.
    heard: BTreeMap<StationId, (u8, Run)>,
}

impl Batteries {
    /// Reads the station's own. A gauge can be slow, so do not hold the state meanwhile.
    pub fn measure(&mut self, folder: &Path) {
        let file = folder.join(FILE);
        let level = file.symlink_metadata().is_ok().then(|| percent(&file));
        (self.own, self.fault) = match level.transpose() {
            Ok(level) => (level, None),
            Err(error) => (None, Some(error)),
        };
    }

    /// Gives the node the level for its next run, and takes those of its last.
    pub fn exchange(&mut self, state: &mut State) {
        state.node.set_battery(self.own);
        if let Some(report) = state.node.status().last_run {
            let down = report.relays_down.as_deref();
            self.hear((report.run, state.node.numbering()), report.batteries, down);
        }
    }

    /// A relay that is up and has twice told no level has no gauge.
    fn hear(
        &mut self,
        (run, numbering): (Run, &Numbering),
        levels: impl IntoIterator<Item = (StationId, u8)>,
        down: Option<&[StationId]>,
    ) {
        (self.heard).extend(levels.into_iter().map(|(id, percent)| (id, (percent, run))));
        if let Some(down) = down {
            (self.heard).retain(|id, it| {
                !Battery::was_due_again_in(it.1, run, numbering) || down.contains(id)
            });
        }
    }

    /// Those of today's fence, the emptiest first.
    pub fn of_fence(&self, state: &State) -> Vec<Battery> {
        let layout = state
            .identity
            .fleet
            .fence()
            .filter(|_| !self.heard.is_empty());
        let relays = layout.iter().flat_map(|it| &it.fence().stations);
        let mut levels = Vec::from_iter(relays.filter_map(|relay| {
            let &(percent, run) = self.heard.get(&relay.id)?;
            Some(Battery {
                station: relay.id,
                place: relay.place(),
                percent,
                run,
            })
        }));
        levels.sort_by_key(|it| (it.percent, it.station));
        levels
    }

    pub fn alarms(&self, state: &State) -> impl Iterator<Item = String> + use<> {
        let is_any_low = self.heard.values().any(|it| it.0 < LOW_BATTERY)
            && self.of_fence(state).first().is_some_and(Battery::is_low);
        let alarms = [
            (self.fault.as_ref()).map(|it| format!("the file `{FILE}` gives no level: {it}")),
            (self.own.filter(|&it| it < LOW_BATTERY)).map(|_| format!("the station's battery is under {LOW_BATTERY}%")),
            is_any_low.then(|| format!("a relay's battery is under {LOW_BATTERY}%: `quiet-mesh status` says which to visit")),
        ];
        alarms.into_iter().flatten()
    }
}

fn percent(file: &Path) -> io::Result<u8> {
    let mut text = String::new();
    // A pipe or a device could keep the station's clients waiting for ever.
    if file.metadata()?.is_file() {
        File::open(file)?.take(64).read_to_string(&mut text)?;
    }
    let level = text.trim().parse::<f32>().ok();
    // A gauge that is new to its cell reads a little over full. A share, such as 0.87, would pass for a flat battery.
    let level = level.filter(|&it| it == 0.0 || (1.0..=110.0).contains(&it));
    (level.map(|it| (it as u8).min(100)))
        .ok_or_else(|| io::Error::other("it must hold a percentage, such as 87"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_level_is_forgotten_after_two_turns_with_none_unless_its_relay_is_down() {
        let mut batteries = Batteries::default();
        batteries.hear((0, &Numbering::default()), [(7, 10), (8, 10)], Some(&[]));
        let known = Vec::from_iter((1..=16).map(|run| {
            batteries.hear((run, &Numbering::default()), [], Some(&[8]));
            Vec::from_iter(batteries.heard.keys().copied())
        }));
        assert_eq!(known[14..], [vec![7, 8], vec![8]]);
    }

    #[test]
    fn a_bad_reading_is_a_fault_and_no_level() {
        let (folder, mut batteries) = (tempfile::tempdir().unwrap(), Batteries::default());
        batteries.measure(folder.path());
        assert!(batteries.own.is_none() && batteries.fault.is_none());
        let good = [
            ("87\n", Some(87)),
            ("19.9", Some(19)),
            ("0", Some(0)),
            ("104", Some(100)),
        ];
        let bad = ["", "0.87", "3700", "-1", "NaN", "full"].map(|text| (text, None));
        for (text, level) in good.into_iter().chain(bad) {
            std::fs::write(folder.path().join(FILE), text).unwrap();
            batteries.measure(folder.path());
            assert_eq!(
                (batteries.own, batteries.fault.is_none()),
                (level, level.is_some())
            );
        }
    }
}
