//! An epoch that never began shapes none of those after it.

use serde_json::json;

use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

const PERIOD_NS: i128 = 600_000_000_000;

impl Fleet {
    /// Makes an epoch of a changed scenario, gives it to nobody, and erases it.
    fn draft(&self, first_run: u64, change: impl FnOnce(&mut quiet_mesh_scenario::Scenario)) {
        let scenario = self.scenario();
        self.change_scenario(change);
        self.make("draft", "fleet", first_run, AIR);
        self.erase("draft");
        self.change_scenario(|it| *it = scenario);
    }
}

#[test]
fn an_erased_period_moves_neither_a_theft_nor_a_season() {
    for (period_s, draft_run) in [(60, 3), (1200, 3), (60, 20), (1200, 20)] {
        let fleet = in_the_field();
        fleet.draft(draft_run, |it| it.class.period_s = period_s);
        fleet.play(2..=6);
        let line =
            "provision mesh --after fleet --out season --first-run 106 --over-the-air --new-season";
        fleet.refuses(line, "--via");
        fleet.run(&format!("{line} {VIA}"));
        assert_eq!(fleet.change("stolen fleet 3")["first_run"], 9);
        for (epoch, run) in [
            ("season", 106),
            ("fleet/epoch-3", 9),
            ("fleet/epoch-4", 106),
        ] {
            let start = fleet.roster(epoch).link().start;
            assert_eq!(start.ns, i128::from(run) * PERIOD_NS);
            // Until the theft cancels it, a draft that is still to come may be on its way.
            let may_come = (epoch, period_s, draft_run) == ("season", 60, 20);
            assert_eq!(start.run, if may_come { 880 } else { run });
        }
    }
}

#[test]
fn a_period_that_came_too_late_does_not_time_the_epoch_after_it() {
    let fleet = in_the_field();
    fleet.change_scenario(|it| it.class.period_s = 60);
    fleet.make("late", "fleet", 1, AIR);
    fleet.refuses("rekey fleet/station-0 --from late", "too soon");
    fleet.make("next", "late", 50, &format!("{AIR} {VIA}"));
    assert_eq!(fleet.roster("next").link().start.ns, 50 * PERIOD_NS);
}

#[test]
fn a_season_is_cancelled_by_the_first_run_that_it_was_told_with_or_an_earlier_one() {
    for asked in [31, 25] {
        let fleet = Fleet::provision("one-speaker");
        fleet.change_scenario(|it| {
            it.class.period_s = 2 * fleet.roster("fleet").link().start.period_ns / 1_000_000_000
        });
        fleet.make("longer", "fleet", 5, AIR);
        assert_eq!(
            fleet.make("season", "longer", 18, "--over-the-air --new-season")["first_run"],
            31
        );
        let due_ns = fleet.roster("season").link().start.ns;
        fleet.erase("season");
        fleet.make("back", "longer", asked, AIR);
        assert_eq!(fleet.roster("back").link().start.ns, due_ns);
    }
}

#[test]
fn an_erased_era_gives_the_vote_to_its_rovers_only_if_it_has_begun() {
    for has_begun in [false, true] {
        let mut fleet = Fleet::huddled();
        fleet.make("era", "fleet", 3, "--retire 3,4,5,6,7 --without-old-quorum");
        if has_begun {
            fleet.give(0..3, "era");
            fleet.stations.retain(|&id, _| id < 3);
            fleet.play(1..=3);
            assert_eq!(fleet.result(0, 3)["count"], 3);
        }
        fleet.erase("era");
        fleet.refuses(
            "provision mesh --after fleet --out back --first-run 3",
            "--via",
        );
        fleet.make("back", "fleet", 3 + 2 * u64::from(has_begun), VIA);
        fleet.make("later", "back", 9, "");
        for it in ["back", "later"] {
            assert_eq!(fleet.roster(it).floor.epoch, u32::from(has_begun));
        }
    }
}

#[test]
fn an_erased_doubling_blocks_no_theft() {
    let mut fleet = in_the_field();
    fleet.draft(3, |it| {
        it.stations.extend_from_within(..ROVERS);
        it.class.stations += ROVERS;
    });
    let run = fleet.see_through(2, &fleet.change("stolen fleet 3"));
    assert_eq!(fleet.result(0, run)["sum"], 255 - 8);
}

#[test]
fn a_rover_whose_retirement_is_twice_taken_back_keeps_its_vote() {
    let mut fleet = in_the_field();
    for (after, out, first_run) in [("fleet", "first", 4), ("first", "second", 10)] {
        fleet.make("draft", after, first_run, "--over-the-air --retire 4");
        fleet.erase("draft");
        fleet.make(out, after, first_run, AIR);
        fleet.give([0], out);
        fleet.stations.retain(|id, _| !(5..ROVERS).contains(id));
        fleet.play(first_run - 2..=first_run + 3);
        assert_eq!(fleet.result(0, first_run + 3)["count"], 5);
    }
}

#[test]
fn a_name_that_was_taken_back_means_no_other_rover() {
    let fleet = in_the_field();
    let name_at = |id| json!(fleet.client(id).roster().unwrap().last().unwrap().name);
    let add = |name: &str, via: usize| {
        fleet.write("new.csv", &format!("name,x_m,y_m\n{name},300,5\n"));
        fleet.run(&format!(
            "fleet add fleet new.csv --via fleet/station-{via}"
        ));
    };
    add("Zed", 0);
    fleet.play(2..=4);
    assert_eq!(name_at(0), "Zed");
    fleet.erase("fleet/epoch-1");
    fleet.announce(7, "");
    fleet.play(5..=7);
    add("Yan", 1);
    fleet.play(8..=10);
    assert_eq!([0, 1].map(name_at), [json!(null), json!("Yan")]);
}

#[test]
fn added_rovers_keep_free_ids_and_are_told_any_other() {
    let fleet = in_the_field();
    let free = fleet.stations.len();
    fleet.write(
        "new.csv",
        &format!("id,name,x_m,y_m\n101,Ada,300,5\n{free},Bo,310,5\n"),
    );
    let output = crate::common::run(fleet.dir(), &format!("fleet add fleet new.csv {VIA}"));
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(
        said.contains(&format!("101 on line 2 is station {}", free + 1)),
        "{said}"
    );
    assert_eq!(fleet.roster("fleet/epoch-1").name(free as u16), Some("Bo"));
}

#[test]
fn an_epoch_that_was_cancelled_bars_no_first_run_before_its_own() {
    let fleet = in_the_field();
    fleet.make("distant", "fleet", 1000, AIR);
    fleet.make("sooner", "distant", 4, AIR);
    fleet.give([0], "sooner");
    fleet.play(2..=4);
    fleet.erase("sooner");
    fleet.refuses(
        &format!("provision mesh --after distant --out back --first-run 4 {VIA}"),
        "after run 4",
    );
    fleet.make("back", "distant", 9, VIA);
}

#[test]
fn a_take_back_allows_for_an_epoch_that_has_had_no_time_to_spread() {
    let fleet = in_the_field();
    fleet.change_scenario(|it| it.class.period_s = 200);
    fleet.make("wrong", "fleet", 5, AIR);
    fleet.give([1], "wrong");
    fleet.erase("wrong");
    fleet.change_scenario(|it| it.class.period_s = 600);
    assert_eq!(
        fleet.make("back", "fleet", 12, &format!("{AIR} {VIA}"))["first_run"],
        26
    );
}
