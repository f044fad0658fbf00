//! Records from `submit --record` to base camp's station, in a fleet that gets its reports by a change.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use quiet_mesh_client::{NewCondition, RecordFate};
use quiet_mesh_core::reports::{Acknowledgement, Assembler, CampKey, Condition, Position};
use quiet_mesh_testing::wait_until;

use crate::common::json;
use crate::field::in_the_field;
use crate::fleet::Fleet;

/// A gateway at rover 0.
#[derive(Default)]
struct Camp {
    next_run: u64,
    next_window: u64,
    assemblers: BTreeMap<u16, Assembler>,
    conditions: BTreeMap<u16, Condition>,
    records: Vec<(u16, String, Vec<u8>)>,
}

impl Camp {
    #[track_caller]
    fn play_until(&mut self, fleet: &Fleet, is_done: impl Fn(&Camp) -> bool) {
        let key =
            CampKey::from_bytes(&fs::read(fleet.dir().join("fleet/camp-key")).unwrap()).unwrap();
        let last = fleet.play_until(self.next_run..self.next_run + 200, |_| {
            let heard = fleet
                .client(0)
                .reports(self.next_window, Duration::ZERO)
                .unwrap();
            assert_eq!(heard.camp, key.public());
            for window in heard.windows {
                assert!(window.form.has_keys);
                let answers = window.reports.iter().map(|sealed| {
                    let report = key.open(sealed, &window.form).unwrap();
                    let taken = self
                        .assemblers
                        .entry(report.station)
                        .or_default()
                        .take(&report);
                    let records = taken.records.into_iter();
                    self.records
                        .extend(records.map(|it| (report.station, it.key, it.data)));
                    self.conditions.insert(report.station, report.condition);
                    taken.answer
                });
                let answers =
                    Acknowledgement::new((&key, 0), (window.form.clone(), 0), None, answers);
                fleet.client(0).acknowledge(&answers).unwrap();
                self.next_window = window.run + 1;
            }
            is_done(self)
        });
        self.next_run = last + 1;
    }
}

#[test]
fn a_record_outlasts_a_kill_a_lost_store_and_a_change_and_the_camp_key_is_in_no_station_s_folder() {
    let (mut fleet, long) = (in_the_field(), "x".repeat(9_000));
    fleet.write("long", &long);
    fleet.write("short", "");
    fleet.refuses("submit fleet/station-3 --record long", "no reports");
    assert!(!fleet.has("fleet/camp-key"));
    fleet.run("plan mesh --reports 1000 --runs 0 --out with");
    let next_run = fleet.see_through(2, &fleet.change("apply fleet with")) + 1;
    fleet.await_all_in(1);
    let mut camp = Camp {
        next_run,
        ..Camp::default()
    };

    let submit = |fleet: &Fleet, file| {
        json(
            fleet.dir(),
            &format!("submit fleet/station-3 --record {file} --key {file}"),
        )
    };
    let sent = [
        submit(&fleet, "long"),
        submit(&fleet, "short"),
        submit(&fleet, "long"),
    ];
    assert_eq!(
        sent.each_ref().map(|it| it["repeat"] == true),
        [false, false, true]
    );
    assert_eq!(sent[0]["fate"], "waiting");
    fleet.refuses(
        "submit fleet/station-3 --record short --key long",
        "other data",
    );
    fleet.refuses("submit fleet/station-9 --record short", "only a rover");
    let (lat, lon, battery) = (36.25, -112.5, Some(12));
    let told = NewCondition {
        lat: Some(lat),
        lon: Some(lon),
        battery,
        ..NewCondition::default()
    };
    fleet.client(5).set_condition(&told).unwrap();
    camp.play_until(&fleet, |it| {
        it.conditions.len() == 8 && it.conditions[&5].battery == battery
    });
    assert_eq!(
        camp.conditions[&5].position,
        Some(Position::Degrees { lat, lon })
    );
    assert!(matches!(
        camp.conditions[&4].position,
        Some(Position::Metres { .. })
    ));

    fleet.stations.remove(&3);
    fleet.erase("fleet/station-3/state");
    fleet.start_station(3);
    camp.next_run = fleet.see_through(camp.next_run, &fleet.change("stolen fleet 6")) + 1;
    let fate = |fleet: &Fleet, key| fleet.client(3).record(key, Duration::ZERO).unwrap().fate;
    camp.play_until(&fleet, |_| fate(&fleet, "short") == RecordFate::Delivered);
    let whole = [(3, "long".into(), long.into()), (3, "short".into(), vec![])];
    assert_eq!(camp.records, whole);
    fleet.restart(3);
    assert_eq!(
        [fate(&fleet, "long"), fate(&fleet, "other")],
        [RecordFate::Delivered, RecordFate::Unknown]
    );
    fleet.run("submit fleet/station-3 --record long --key long --wait");

    (camp.assemblers, camp.records) = Default::default();
    camp.play_until(&fleet, |it| it.records.len() == 2);
    assert_eq!(camp.records, whole);

    fleet.write("full", &"x".repeat(65_536));
    for key in (0..15)
        .map(|it| format!(" --key {it}"))
        .chain(["".into(), "".into()])
    {
        fleet.run(&format!("submit fleet/station-2 --record full{key}"));
    }
    fleet.refuses("submit fleet/station-2 --record long", "the queue is full");
    let queue = fs::read_dir(fleet.dir().join("fleet/station-2/identity/records")).unwrap();
    let places = queue
        .flatten()
        .flat_map(|it| it.file_name().into_string().unwrap().parse::<u64>());
    let place = places.max().unwrap() - 1;
    // Each copy is mended from the other, so they can go in turn.
    let owned = fs::read_dir(fleet.dir().join("fleet/station-2/state/records")).unwrap();
    let owner = owned.flatten().next().unwrap().file_name();
    let copies = [
        "identity/records",
        &format!("state/records/{}", owner.display()),
    ];
    let file = |copy| format!("fleet/station-2/{copy}/{place}");
    for copy in copies {
        fs::remove_file(fleet.dir().join(file(copy))).unwrap();
        fleet.restart(2);
        assert!(!fleet.alarms(2).contains("identity/records"));
        wait_until(|| fleet.has(&file(copy)));
    }
    for copy in copies {
        fs::remove_file(fleet.dir().join(file(copy))).unwrap();
    }
    [2, 3].into_iter().for_each(|id| fleet.restart(id));
    assert_eq!(
        [2, 3].map(|id| fleet.alarms(id).contains("identity/records")),
        [true, false]
    );
    camp.play_until(&fleet, |it| {
        it.conditions[&2]
            .alarms
            .names()
            .any(|it| it == "lost-records")
    });

    fleet.stations.remove(&3);
    fleet.erase("fleet/station-3/state/records");
    // Another rover's copy is not its own.
    let cards = [2, 3].map(|id| {
        fleet
            .dir()
            .join(format!("fleet/station-{id}/state/records"))
    });
    fs::rename(&cards[0], &cards[1]).unwrap();
    fleet.erase("fleet/station-3/identity/records");
    fleet.start_station(3);
    assert!(fleet.alarms(3).contains("identity/records"));
    assert_eq!(fate(&fleet, "0"), RecordFate::Unknown);

    let key = fs::read(fleet.dir().join("fleet/camp-key")).unwrap();
    let files = std::process::Command::new("tar")
        .args(["-cC", "fleet", "station-0"])
        .current_dir(fleet.dir())
        .output();
    let files = files.unwrap().stdout;
    assert!(files.len() > 10_000 && memchr::memmem::find(&files, &key).is_none());
}
