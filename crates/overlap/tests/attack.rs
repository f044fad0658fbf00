//! A small attack, with the undefended schedule as its control.

use quiet_mesh_overlap::{Conditions, Defence, Findings, Layout, Trial, attack};

fn findings(defence: Defence) -> Findings {
    let conditions = Conditions {
        stations: 300,
        down: 0.05,
        radio_outlives_host: false,
        moving: 0.2,
        move_m: 50,
        laps: 3_000,
        seed: 1,
    };
    let trial = Trial {
        defence,
        layout: Layout::Pairs,
        gap_m: None,
        aside_m: 0,
        posts: 18,
        runs: 100,
        train: 240,
        test: 150,
        conditions,
    };
    attack(&trial).unwrap()
}

#[test]
fn close_pairs_find_the_chokepoint_unless_there_are_windows() {
    let (plain, windows) = (findings(Defence::Plain), findings(Defence::Windows));
    assert!(plain.chokepoint.lower > 0.6, "{plain:?}");
    assert!(windows.chokepoint.upper < 0.3, "{windows:?}");
    assert!(plain.density > 0.8 && windows.density < 0.5);
}
