//! A station's folder as format 1 wrote it. A change that cannot read it needs a new format.

use std::path::Path;

use quiet_mesh_client::{Fate, RunStatus, Submission};
use quiet_mesh_radio::control::Clock;

use crate::fixture::*;

fn golden() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1"))
}

const ADVICE: &str = "format 1 has changed. If no release has written it, write it again with \
                      `cargo test -p quiet-mesh-station -- --ignored write_format_1`";

#[test]
fn a_folder_of_format_1_still_runs() {
    let mut site = Site::provision(&rovers(4));
    std::fs::remove_dir_all(site.folder(0).path()).unwrap();
    copy_folder(golden(), site.folder(0).path());
    let daemon = site.open(&site.folder(0)).expect(ADVICE);
    site.stations.insert(0, Running::start(daemon));
    let runs = site.client(0).runs(0).expect(ADVICE);
    let statuses: Vec<_> = runs.iter().map(|report| report.status).collect();
    use RunStatus::{Committed, NoRecord};
    assert_eq!(statuses, [Committed, NoRecord, Committed, Committed]);
    assert_eq!(runs[1].learned.as_ref().unwrap().result["sum"], 20);
    assert_eq!(runs[2].recovery.as_ref().unwrap().input["tally"], Some(5));
    assert_eq!(site.census(0, 3), (4, 25));
    assert_eq!(
        site.client(0).fate(0, Some("a")).unwrap(),
        Fate::Counted { run: 0 }
    );

    // Its keys still open the fleet's frames, and its archive gives station 1 its tally back.
    site.start_air(Clock::Virtual);
    site.await_time();
    site.start_stations(1..4);
    assert!(
        site.client(0)
            .submit(&Submission::add(7).key("b"))
            .unwrap()
            .repeat
    );
    site.play_through(5);
    assert_eq!(site.census(1, 5), (4, 32));
}

#[test]
#[ignore = "rewrites the golden folder"]
fn write_format_1() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "a");
    site.add(1, 20, "a");
    site.play_through(0);
    site.stop(0);
    site.play_through(1);
    site.start_stations([0]);
    site.play_through(3);
    site.add(0, 7, "b");
    site.stop(0);
    copy_folder(site.folder(0).path(), golden());
}
