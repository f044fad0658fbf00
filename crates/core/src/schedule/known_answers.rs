//! Pins each schedule's plans to the layout that the key names. Stations whose draws differ would
//! jam each other's listeners and leave each other's frames uncovered.

use std::vec;

use crate::crypto::golden::pin;
use crate::{Class, FleetPlanner, Ground, GroundPoint, Place, Plan, Role, ScheduleKind, Site};

const STATIONS: usize = 24;

fn class(schedule: ScheduleKind) -> Class {
    Class {
        schedule,
        laps: Some(512),
        ..Class::new(STATIONS, 20, 4, 12)
    }
}

fn at(x_m: f64, y_m: f64) -> Place {
    Place { x_m, y_m }
}

/// Pins a digest of every station's plans for two blocks, some of the stations off the floor.
fn pin_plans(name: &str, mut planner: FleetPlanner) {
    let (mut plans, mut digest) = (vec![Plan::default(); STATIONS], blake3::Hasher::new());
    let fix = |id: u16| Some(at(70.0 * f64::from(id), 45.0 * f64::from(id % 7) - 90.0));
    planner.start_run(&[1; 32]);
    for block in [0, 41] {
        planner.plan(block, fix, &mut plans);
        assert!(plans.iter().all(|it| it.muffled.is_empty()));
        let plans = plans
            .iter()
            .map(|it| (&it.transmit, &it.listen, &it.speak, &it.ranges));
        digest.update(&postcard::to_allocvec(&Vec::from_iter(plans)).unwrap());
    }
    pin(name, digest.finalize().as_bytes());
}

#[test]
fn one_speaker_and_aloha() {
    for kind in [ScheduleKind::OneSpeaker, ScheduleKind::Aloha] {
        pin_plans(&format!("plans-{kind}"), FleetPlanner::new(&class(kind)));
    }
}

#[test]
fn apertures() {
    let point = |x_m, y_m, width_m| GroundPoint {
        place: at(x_m, y_m),
        width_m,
    };
    let main = vec![
        point(0.0, 0.0, 100.0),
        point(800.0, 90.0, 80.0),
        point(1700.0, -50.0, 300.0),
    ];
    let branch = vec![point(400.0, 45.0, 60.0), point(700.0, 700.0, 60.0)];
    let site = Site {
        ground: Ground {
            lines: vec![main, branch],
        },
        range_m: 250.0,
        secret: [2; 32],
        cover_backoff: 0.9,
        longest_link: 0.9,
        shortest_cover: 0.12,
    };
    let (class, roles) = (class(ScheduleKind::Apertures), [Role::Rover; STATIONS]);
    let planner = FleetPlanner::apertures(&class, &roles, &site);
    pin_plans("plans-apertures", planner);
}
