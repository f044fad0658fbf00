//! Nodes driven by hand, for what a simulated fleet cannot do to them.

mod clocks;
mod clones;
mod endorsements;
mod frames;
mod guards;
mod shuffles;
mod turns;

use quiet_mesh_core::{Input, Keys, MemoryStore, Run, Slot, StationId, Time, insecure_secret};
use quiet_mesh_sim::{Host, Setup};

fn at(run: Run, slot: Slot) -> Time {
    Time::At { run, slot }
}

/// A new station that has acknowledged `tally` under the key "first".
fn start(setup: &Setup, id: StationId, salt: u64, tally: u32) -> Host {
    let keys = (Keys::new(&insecure_secret(0), 0), salt);
    let mut host = Host::new(&setup.fleet, id, keys, MemoryStore::default()).unwrap();
    host.advance(Time::BeforeFirstRun);
    host.submit(0, &Input::add(tally).key("first"));
    host
}

/// Another start from a station's folder as it is now.
fn restarted(setup: &Setup, host: &Host, salt: u64) -> Host {
    let mut host = host.clone();
    host.restart(&setup.fleet, salt).unwrap();
    host.events.clear();
    host
}

fn frame(setup: &Setup, host: &Host, slot: Slot) -> Vec<u8> {
    let mut frame = vec![0; setup.fleet.timing().frame_len];
    host.node.frame(slot, &mut frame);
    frame
}

/// Plays `run` with the stations speaking in turn, and all with another id hearing.
fn play_run(setup: &Setup, stations: &mut [Host], run: Run) {
    for slot in 0..=setup.fleet.timing().slots_per_run {
        play_slot(setup, stations, run, slot);
    }
}

fn play_slot(setup: &Setup, stations: &mut [Host], run: Run, slot: Slot) {
    if slot.is_multiple_of(setup.fleet.timing().block_slots) {
        for station in stations.iter_mut() {
            station.advance(Time::At { run, slot });
        }
    }
    let speaker = &stations[slot as usize % stations.len()];
    let (id, frame) = (speaker.id, frame(setup, speaker, slot));
    for listener in stations.iter_mut().filter(|it| it.id != id) {
        listener.node.hear(slot, &frame);
    }
}
