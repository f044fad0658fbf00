//! A fleet that changes in the stand-in, with no help from whoever steers the channel.

mod common;

use std::fs;

use common::process::Process;
use common::{Scratch, json, printed};
use quiet_mesh_testing::wait_until;
use serde_json::{Value, json};

const ROVERS: usize = 6;

/// A fenced row of rovers, which has played run 0.
struct Field {
    stations: Vec<Process>,
    channel: Option<Process>,
    dir: Scratch,
}

impl Field {
    fn start() -> Self {
        let field = Field::before_run_0();
        field.play_through(0);
        field
    }

    fn before_run_0() -> Self {
        let dir = Scratch::new();
        let rows = String::from_iter((0..ROVERS).map(|id| format!("{id},{},0\n", 90 * id)));
        dir.write("rovers.csv", &format!("id,x_m,y_m\n{rows}"));
        dir.write("floor.csv", "x_m,y_m,width_m\n0,0,50\n500,0,50\n");
        printed(
            &dir,
            "plan rovers.csv --ground floor.csv --range 250 --out mesh",
        );
        printed(&dir, "provision mesh --out fleet");
        let mut field = Field {
            stations: Vec::new(),
            channel: None,
            dir,
        };
        field.start_channel("mesh");
        field.switch_on("fleet");
        field
    }

    /// With this patience, no outcome rests on how soon a station gets a core.
    fn start_channel(&mut self, scenario: &str) {
        let line = format!("channel {scenario} --dir air --clock virtual --hold --patience 100000");
        self.channel = None;
        self.channel = Some(Process::start(&self.dir, &line, "air.log"));
        wait_until(|| self.ask("steer air status".into())["attached"] == self.stations.len());
    }

    /// Starts the stations that `epoch` has added.
    fn switch_on(&mut self, epoch: &str) {
        for id in self.stations.len().. {
            let folder = format!("fleet/station-{id}");
            if fs::rename(
                self.dir.join(format!("{epoch}/station-{id}")),
                self.dir.join(&folder),
            )
            .is_err()
            {
                return;
            }
            let line = format!("station {folder} --channel air");
            self.stations
                .push(Process::start(&self.dir, &line, &format!("{id}.log")));
            wait_until(|| {
                ["attached", "refused"]
                    .iter()
                    .any(|it| self.radio(id).starts_with(it))
            });
        }
    }

    /// Returns the first run.
    fn change(&mut self, command: &str, file: &str) -> u64 {
        self.dir.write("change.csv", file);
        let change = json(
            &self.dir,
            &format!("fleet {command} change.csv --via fleet/station-0"),
        );
        self.switch_on(change["out"].as_str().unwrap());
        change["first_run"].as_u64().unwrap()
    }

    /// The runs get longer, so every station opens its radio anew.
    fn add_rovers(&mut self) -> u64 {
        self.change("add fleet", "x_m,y_m\n100,5\n200,5\n300,5\n")
    }

    /// Returns the spare's folder, and its first run.
    fn replace_rover_3(&self) -> (String, u64) {
        let change = json(&self.dir, "fleet replace fleet 3 --via fleet/station-0");
        let folder = change["folders"][0].as_str().unwrap();
        (folder.into(), change["first_run"].as_u64().unwrap())
    }

    /// Returns once the channel has answered it.
    fn start_late(&self, folder: &str) -> Process {
        let line = format!("station {folder} --channel air");
        let spare = Process::start(&self.dir, &line, "spare.log");
        wait_until(|| {
            let status = self.ask(format!("status {folder}"));
            status["radio"] == "attached" || status["radio"] == "refused"
        });
        spare
    }

    fn play_through(&self, run: u64) {
        printed(&self.dir, &format!("steer air hold {run} --wait"));
    }

    /// What the command prints, whether or not it succeeds.
    fn ask(&self, line: String) -> Value {
        self.dir.answer(&format!("{line} --json"))
    }

    fn status(&self, id: usize) -> Value {
        self.ask(format!("status fleet/station-{id}"))
    }

    fn radio(&self, id: usize) -> String {
        self.status(id)["radio"].as_str().unwrap_or_default().into()
    }

    fn outcome(&self, id: usize, run: u64) -> Value {
        self.ask(format!("result fleet/station-{id} --run {run}"))
    }
}

#[test]
fn an_epoch_s_first_run_waits_for_radios_that_are_slow_to_open() {
    let mut field = Field::start();
    let old = field.stations.len();
    let first = field.add_rovers();
    field.stations.truncate(old);
    let [socket, aside] = ["air/air.sock", "air/aside"].map(|it| field.dir.join(it));
    fs::rename(&socket, &aside).unwrap();
    printed(&field.dir, &format!("steer air hold {first}"));
    wait_until(|| (0..old).all(|id| field.radio(id).starts_with("down")));
    fs::rename(&aside, &socket).unwrap();
    // A channel that takes up an epoch waits for the added rovers too, until the next hold.
    wait_until(|| (0..old).all(|id| field.radio(id) == "attached"));
    field.play_through(first);
    for id in 0..ROVERS {
        assert_eq!(field.outcome(id, first)["status"], "committed");
    }
    assert_eq!(field.outcome(0, first)["result"]["relays_down"], json!([]));
}

#[test]
fn an_added_rover_misses_its_store_only_once_it_has_had_one() {
    let mut field = Field::start();
    field.add_rovers();
    let id = field.stations.len() - 1;
    let misses_store = |field: &Field| {
        field.status(id)["alarms"]
            .to_string()
            .contains("store.redb")
    };
    assert!(!misses_store(&field));
    field.stations.pop();
    fs::remove_dir_all(field.dir.join(format!("fleet/station-{id}/state"))).unwrap();
    field.switch_on("fleet");
    assert!(misses_store(&field));
}

#[test]
fn a_rover_that_is_cut_off_over_a_change_of_timing_aborts_at_each_deadline() {
    let mut field = Field::start();
    printed(&field.dir, "steer air cut 5");
    let first = field.add_rovers();
    for run in 1..first + 4 {
        field.play_through(run);
        assert_eq!(field.outcome(5, run)["status"], "aborted", "run {run}");
    }
    printed(&field.dir, "steer air heal");
    field.play_through(first + 9);
    assert_eq!(field.outcome(5, first + 9)["result"]["count"], ROVERS + 3);
}

#[test]
fn so_does_one_that_has_seen_no_run() {
    let mut field = Field::before_run_0();
    printed(&field.dir, "steer air cut 5");
    field.stations[5].0.kill().unwrap();
    field.play_through(0);
    let first = field.add_rovers();
    // A channel that takes up an epoch waits for its whole roster, until the next hold.
    (first - 1..=first).for_each(|run| field.play_through(run));
    let _rover = field.start_late("fleet/station-5");
    field.play_through(first + 1);
    assert_eq!(field.outcome(5, first + 1)["status"], "aborted");
}

#[test]
fn a_rover_that_missed_an_epoch_by_hand_aborts_at_each_deadline() {
    let field = Field::start();
    printed(
        &field.dir,
        "provision mesh --out next --after fleet --first-run 3",
    );
    for id in (0..field.stations.len()).filter(|&id| id != 5) {
        printed(&field.dir, &format!("rekey fleet/station-{id} --from next"));
    }
    (1..=3).for_each(|run| field.play_through(run));
    assert!(field.outcome(0, 3)["status"] == "committed");
    assert_eq!(field.outcome(5, 3)["status"], "aborted");
}

#[test]
fn relays_stand_where_a_move_puts_them_and_its_scenario_can_be_played() {
    let mut field = Field::start();
    let first = field.change("move fleet --ground", "x_m,y_m\n0,2000\n500,2000\n");
    // The new relays hear of their epoch one hop a run, and those furthest out are two away.
    (first - 1..=first).for_each(|run| field.play_through(run));
    let first = first + 1;
    for (run, restart) in (first..).zip([None, Some("mesh"), Some("fleet/epoch-1/scenario")]) {
        restart.inspect(|it| field.start_channel(it));
        for id in (0..ROVERS).filter(|_| run < first + 2) {
            printed(&field.dir, &format!("steer air move {id} {} 2000", 90 * id));
        }
        field.play_through(run);
        let result = &field.outcome(0, run)["result"];
        assert!(
            result["count"] == ROVERS && result["relays_down"] == json!([]),
            "{restart:?}: {result}"
        );
    }
}

#[test]
fn a_replacement_gets_the_endpoint_of_hardware_that_still_runs() {
    let field = Field::start();
    let (folder, first) = field.replace_rover_3();
    let _spare = field.start_late(&folder);
    field.play_through(first - 1);
    assert_eq!(field.outcome(0, first - 1)["result"]["count"], ROVERS);
    field.play_through(first + 2);
    assert_eq!(field.outcome(0, first + 2)["result"]["count"], ROVERS);
}

#[test]
fn a_replacement_gets_the_endpoint_of_hardware_that_missed_the_news() {
    let field = Field::start();
    printed(&field.dir, "steer air cut 3");
    let (folder, first) = field.replace_rover_3();
    field.play_through(first);
    let _spare = field.start_late(&folder);
    let status = field.ask(format!("status {folder}"));
    assert_eq!(status["radio"], "attached", "{status}");
}

#[test]
fn old_hardware_gets_its_endpoint_back_from_a_replacement_that_is_early() {
    let mut field = Field::start();
    let (folder, first) = field.replace_rover_3();
    drop(field.stations.remove(3));
    let _both = [&folder, "fleet/station-3"].map(|it| field.start_late(it));
    for run in [first - 1, first + 2] {
        field.play_through(run);
        assert_eq!(field.outcome(0, run)["result"]["count"], ROVERS);
    }
}

#[test]
fn the_spare_of_an_epoch_that_never_took_force_gets_no_endpoint() {
    let field = Field::start();
    let line = "provision mesh --after fleet --over-the-air --first-run 6 --out";
    printed(&field.dir, &format!("{line} swap --replace 3"));
    std::fs::rename(field.dir.join("swap/station-3"), field.dir.join("spare")).unwrap();
    std::fs::remove_dir_all(field.dir.join("swap")).unwrap();
    printed(&field.dir, &format!("{line} back"));
    printed(&field.dir, "rekey fleet/station-0 --from back");
    (1..=7).for_each(|run| field.play_through(run));
    let _spare = field.start_late("spare");
    assert_eq!(field.ask("status spare".into())["radio"], "refused");
    field.play_through(8);
    assert_eq!(field.outcome(3, 8)["result"]["count"], ROVERS);
}
