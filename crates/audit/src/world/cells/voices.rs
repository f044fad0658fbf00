//! Whom the gate lets speak in which cell, and how far.

use quiet_mesh_core::{Cues, FenceMap, Gate, Place, Run, StationId};

use super::{Beats, Cells, Lives};
use crate::world::{Control, Subject, Trial, a_step_lower};

/// One station's frames in one cell, from one roll call until the next.
pub(crate) struct Voice {
    pub station: usize,
    pub listener: usize,
    pub colour: usize,
    pub range: u16,
    /// Empty unless a post may hear it.
    pub beats: Beats,
}

/// The voices of some stations after a roll call, in the order of the stations.
pub(super) fn voices(
    (subject, trial, run): (&Subject, &Trial, Run),
    lives: &Lives,
    roll_call: usize,
    stations: impl Iterator<Item = usize>,
) -> Vec<Voice> {
    let (Cells { map, relays, .. }, control) = (subject.cells(), subject.conditions.control);
    let running = &lives.running[roll_call];
    let answered = (map.fence().relays.iter()).map(|it| running[usize::from(it.id)] > 0);
    let answered = Vec::from_iter(answered);
    let range = |listener: usize, fix| {
        let is_up = |relay: usize| match control {
            Some(Control::NoRollCall) if relay != listener => true,
            Some(Control::DeadListener) if relay == listener => true,
            _ => answered[relay],
        };
        let range = map.speaking_range(listener, fix, is_up)?;
        Some(match control {
            Some(Control::TooQuiet) => a_step_lower(range, map.fence().power_step_db),
            _ => range,
        })
    };
    let mut voices = Vec::new();
    for station in stations.filter(|&it| running[it] > 0) {
        let voice = |listener, range| {
            Some(Voice {
                station,
                listener,
                colour: map.colour(listener)?,
                range,
                beats: Beats::new(),
            })
        };
        if let Some(relay) = relays[station] {
            voices.extend(voice(relay, map.call(relay)));
        } else if subject.scenario.stations[station].is_free_rover() {
            let fix = trial.mesh.fix(station as StationId, run);
            if !is_contradicted(map, trial.mesh.stations[station], fix) {
                let listeners = map.listeners_for(fix).into_iter();
                voices.extend(listeners.filter_map(|it| voice(it, range(it, fix)?)));
            }
        }
    }
    voices
}

/// One station's among `voices`.
pub(crate) fn voices_of(voices: &[Voice], station: StationId) -> &[Voice] {
    let first = |station| voices.partition_point(|it| it.station < station);
    &voices[first(station.into())..first(usize::from(station) + 1)]
}

fn is_contradicted(map: &FenceMap, place: Place, fix: Place) -> bool {
    if fix.distance(place) <= map.fence().fix_error_m {
        return false;
    }
    let mut heard = map.within_reach(place);
    heard.retain(|&it| map.place(it).distance(place) <= map.fence().relay_range_m);
    let cues = Cues {
        heard: heard.into_iter().map(|it| (it, 0)).collect(),
        ..Cues::default()
    };
    cues.gate(map, Some(fix)) == Gate::Contradicted
}
