//! Fuzzes the frame parser: noise and replays from outside, and garbage under a valid seal.

use quiet_mesh_core::{Keys, Seal, Slot, TAG_LEN};
use quiet_mesh_search::clique;
use quiet_mesh_sim::{Host, Setup};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{at, frame, restarted, start};

/// Sizes on both sides of a word of the station sets, and of a bit of the ids.
const SIZES: [usize; 7] = [2, 5, 63, 64, 65, 130, 800];

/// The variable `QUIET_MESH_FUZZ_SEEDS` asks for a longer search.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("QUIET_MESH_FUZZ_SEEDS").map_or(28, |seeds| seeds.parse().unwrap())
}

/// Calls `play` at about 200 slots of each of three runs, with station 0 and two copies of
/// station 1 at that time.
fn fuzz(play: impl Fn(&Setup, &mut [Host; 3], Slot, &mut SmallRng)) {
    for seed in seeds() {
        let mut rng = SmallRng::seed_from_u64(seed);
        let setup = clique(SIZES[seed as usize % SIZES.len()]);
        let timing = setup.fleet.timing().clone();
        let mut stations = [0, 1, 1].map(|id| start(&setup, id, 0, u32::from(id) + 1));
        let per_block = 200_u64.div_ceil(timing.blocks_per_run());
        for run in 0..3 {
            for slot in (0..=timing.slots_per_run).step_by(timing.block_slots as usize) {
                for station in &mut stations {
                    station.advance(at(run, slot));
                }
                for offset in 0..per_block {
                    play(&setup, &mut stations, slot + offset, &mut rng);
                }
            }
        }
    }
}

#[test]
fn a_frame_that_was_not_sealed_for_its_slot_changes_nothing() {
    let play = |setup: &Setup, stations: &mut [Host; 3], slot, rng: &mut SmallRng| {
        let [speaker, abused, spared] = stations;
        let real = frame(setup, speaker, slot);
        let mut bad = real.clone();
        match rng.random_range(0..6) {
            0 => rng.fill(&mut bad[..]),
            1 => bad[rng.random_range(0..real.len())] ^= 1 << rng.random_range(0..8),
            2 => bad.truncate(rng.random_range(0..real.len())),
            3 => bad.resize(real.len() + rng.random_range(1..5000), 0),
            4 => bad = frame(setup, speaker, slot ^ 1 << rng.random_range(0..64)),
            _ => {
                let mut later = speaker.node.keys().clone();
                let seal = |keys: &Keys| Seal::new(&setup.fleet, keys).unwrap();
                seal(&later).open(slot, &mut bad);
                later.advance_to(later.run() + 1);
                seal(&later).seal(slot, &mut bad);
            }
        }
        abused.node.hear(slot, &bad);
        // Real frames now and then, so that there is something to spoil, and something to learn.
        if rng.random_ratio(1, 16) {
            abused.node.hear(slot, &real);
            spared.node.hear(slot, &real);
        }
        assert_eq!(abused.node.status(), spared.node.status());
        assert_eq!(frame(setup, abused, slot), frame(setup, spared, slot));
        assert_eq!(abused.store, spared.store);
    };
    fuzz(play);
}

/// Whoever holds the key can lie, so nothing is asked of the results. A panic would silence the
/// radio, and a store that does not load would keep it silent.
#[test]
fn garbage_under_a_valid_seal_never_stops_a_station() {
    let opened = std::cell::Cell::new(0);
    let play = |setup: &Setup, stations: &mut [Host; 3], slot, rng: &mut SmallRng| {
        let speaker = &stations[rng.random_range(0..3)];
        let seal = Seal::new(&setup.fleet, speaker.node.keys()).unwrap();
        let mut frame = frame(setup, speaker, slot);
        opened.set(opened.get() + u32::from(seal.open(slot, &mut frame).is_some()));
        let body_len = frame.len() - TAG_LEN;
        let body = &mut frame[..body_len];
        // The header decides the most, so most changes start early.
        let reach = [3, 16, body_len][rng.random_range(0..3)];
        let from = rng.random_range(0..reach);
        match rng.random_range(0..6) {
            0 => rng.fill(&mut body[from..]),
            1 => body[from..].fill([0, 0xFF][rng.random_range(0..2)]),
            2 => body[from] = rng.random(),
            3 | 4 => body[from] ^= 1 << rng.random_range(0..8),
            _ => {}
        }
        seal.seal(slot, &mut frame);
        let listener = &mut stations[rng.random_range(0..3)];
        listener.node.hear(slot, &frame);
        if rng.random_ratio(1, 200) {
            *listener = restarted(setup, listener, slot);
        }
    };
    fuzz(play);
    assert!(opened.get() > 0);
}
