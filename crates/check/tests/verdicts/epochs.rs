//! Records whose roster, algorithms or season change.

use quiet_mesh_check::*;
use serde_json::Value;

use crate::story::*;

fn epoch(story: Story, rovers: &[StationId], season: u32) -> Story {
    let epoch = RecordedEpoch {
        run: story.next_run(),
        rovers: rovers.iter().copied().collect(),
        season,
        ..RecordedEpoch::default()
    };
    story.event(RecordedEvent::Epoch(epoch))
}

/// Plays a run that `rovers` were owed, and commit.
fn play(mut story: Story, rovers: &[StationId], excluded: &[StationId], sums: [u64; 2]) -> Story {
    let run = story.next_run();
    let mut members = rovers.iter().filter(|it| !excluded.contains(it));
    let mut result = season(&[], sums, run.checked_sub(1));
    result["count"] = members.clone().count().into();
    result["coordinator"] = members.next().map_or(Value::Null, |&it| it.into());
    story = story.at(run, DEADLINE);
    for &rover in rovers {
        story = story.outcome(commit(rover, run, excluded, result.clone()));
    }
    story.joined(run, rovers)
}

/// Run 0 has counted 10 at rover 0 and 5 at rover 2, which has taken 3 more since.
fn begun() -> Story {
    play(Story::new().add(0, 10).add(2, 5), &ALL, &[], [15, 15]).add(2, 3)
}

#[test]
fn a_retired_rover_leaves_its_counted_tally_in_the_season_s_sum_alone() {
    let retired = |sums| play(epoch(begun(), &[0, 1], 0), &[0, 1], &[], sums);
    assert!(retired([10, 15]).report().passed);
    retired([15, 15]).breaks(&[Rule::Exact, Rule::Season]);
    retired([10, 10]).breaks(&[Rule::Season]);
    retired([10, 18]).breaks(&[Rule::Season]);
    retired([10, 15]).outcome(abort(2, 1)).breaks(&[]);
    let commits = commit(2, 1, &[], Value::Null);
    retired([10, 15])
        .outcome(commits)
        .breaks(&[Rule::WellFormed]);
}

#[test]
fn an_added_rover_is_counted_and_owed_from_its_epoch_on() {
    let added = || epoch(begun(), &[0, 1, 2, 3], 0).add(3, 4);
    assert!(play(added(), &[0, 1, 2, 3], &[], [22, 22]).report().passed);
    play(added(), &[0, 1, 2, 3], &[], [18, 18]).breaks(&[Rule::Counted]);
    play(added(), &ALL, &[], [22, 22]).breaks(&[Rule::Ends, Rule::Exact]);
}

#[test]
fn a_new_season_has_only_the_inputs_that_no_run_had_counted() {
    let opened = || play(epoch(begun(), &ALL, 1), &ALL, &ALL, [0, 0]);
    assert!(
        play(epoch(begun(), &ALL, 1), &ALL, &[], [3, 3])
            .report()
            .passed
    );
    play(opened(), &ALL, &[], [3, 3]).breaks(&[]);
    play(opened(), &ALL, &[], [18, 18]).breaks(&[Rule::Exact]);
    play(opened(), &ALL, &[], [0, 0]).breaks(&[Rule::Counted]);
    play(epoch(begun(), &ALL, 1), &ALL, &ALL, [0, 15]).breaks(&[Rule::Season]);
    assert!(!opened().report().passed);
}

#[test]
fn later_inputs_excuse_no_rover_from_a_season_s_first_run() {
    for left_out_before in [&[][..], &[1]] {
        let story = play(Story::new(), &ALL, left_out_before, [0, 0]);
        let story = play(epoch(story, &ALL, 1), &ALL, &[1], [0, 0]).add(1, 5);
        let story = story.take(1, "tally", OfferedChange::Subtract(2));
        assert!(story.report().progress.short_runs.contains(&1));
    }
}

#[test]
fn a_new_season_elects_afresh_though_its_first_run_aborts() {
    for aborted in 0..2 {
        let elects = |coordinator| {
            let story = play(Story::new(), &ALL, &[0], [0, 0]);
            let story = (0..aborted).fold(epoch(story, &ALL, 1), |it, _| it.play(abort));
            let [mut empty, mut next] = [(&ALL[..], 0), (&[], 1 + aborted)]
                .map(|(excluded, follows)| season(excluded, [0, 0], Some(follows)));
            (empty["coordinator"], next["coordinator"]) = (Value::Null, coordinator);
            story.result(&ALL, empty).result(&[], next)
        };
        elects(0.into()).breaks(&[]);
        elects(1.into()).breaks(&[Rule::Exact]);
    }
}

#[test]
fn a_correction_can_be_lost_only_with_its_season() {
    let lost = |season, sums: [[u64; 2]; 2]| {
        let story = begun().take(2, "tally", OfferedChange::Subtract(4));
        let story = play(story, &ALL, &[2], [10, 15]);
        let story = play(epoch(story, &ALL, season), &ALL, &ALL, sums[0]);
        play(story, &ALL, &[], sums[1]).fate(3, ToldFate::Lost)
    };
    lost(1, [[0, 0], [3, 3]]).breaks(&[]);
    lost(0, [[0, 15], [14, 14]]).breaks(&[Rule::Reported]);
}

#[test]
fn a_correction_can_be_lost_if_its_first_run_begins_a_season_and_not_after() {
    let correct = |story: Story| story.take(2, "tally", OfferedChange::Subtract(2));
    let open = |story| play(epoch(story, &ALL, 1), &ALL, &ALL, [0, 0]);
    let lost = |story| play(story, &ALL, &[], [3, 3]).fate(3, ToldFate::Lost);
    lost(open(correct(begun()))).breaks(&[]);
    lost(correct(open(begun()))).breaks(&[Rule::Exact, Rule::Reported]);
}

#[test]
fn only_an_untold_run_before_the_answer_can_have_counted_an_input_unseen() {
    let opened = |story| play(epoch(story, &ALL, 1), &ALL, &ALL, [0, 0]);
    let counted = |story: Story| story.fate(2, ToldFate::Counted);
    counted(opened(begun().play(abort))).breaks(&[]);
    counted(opened(begun())).breaks(&[Rule::Reported]);
    opened(counted(begun()).play(abort)).breaks(&[Rule::Reported]);
    let without_2 = || counted(play(begun().play(abort), &ALL, &[2], [10, 18]));
    play(without_2(), &ALL, &[], [18, 18]).breaks(&[]);
    play(without_2(), &ALL, &[], [15, 15]).breaks(&[Rule::Counted]);
}

/// Rover 2 aborts the run that carries an order to all, and rovers 3 and 4 have been added two runs later.
#[test]
fn an_order_to_all_is_confirmed_by_the_roster_of_a_run_that_may_have_counted_it() {
    const FIVE: [StationId; 5] = [0, 1, 2, 3, 4];
    for (follows, true_counts) in [(0, &[][..]), (1, &[1])] {
        for unconfirmed in 0..4 {
            let story = epoch(
                Story::new().order(None, None).carry(None).play(abort),
                &FIVE,
                0,
            );
            let mut result = season(&[], [0, 0], Some(follows));
            result["count"] = FIVE.len().into();
            let story = story
                .outcome(abort(3, 2))
                .outcome(abort(4, 2))
                .result(&[], result);
            story
                .delivered(0, unconfirmed)
                .keeps_orders(true_counts.contains(&unconfirmed));
        }
    }
}

/// Rover 2 lacks the order, so the count is true only of a roster without it.
#[test]
fn the_roster_of_a_run_that_came_to_nothing_confirms_no_order() {
    let sent = || Story::new().order(None, None).carry(None).run(&[], 0);
    let aborted = epoch(sent(), &[0, 1], 0).play(abort);
    aborted.delivered(0, 0).keeps_orders(false);
    let committed = play(epoch(sent(), &[0, 1], 0), &[0, 1], &[], [0, 0]);
    committed.delivered(0, 0).keeps_orders(true);
}

/// Four rovers are added to three, of which rover 2 aborts the run that carries an order to all.
#[test]
fn added_rovers_must_have_an_order_to_all_only_once_enough_have_come_to_take_the_vote() {
    const SEVEN: [StationId; 7] = [0, 1, 2, 3, 4, 5, 6];
    for (come, true_counts) in [(0, &[5][..]), (1, &[5]), (2, &[]), (4, &[])] {
        for unconfirmed in 5..=7 {
            let (on, off) = SEVEN.split_at(ALL.len() + come);
            let story = play(epoch(Story::new().runs(1, 0), &SEVEN, 0), on, off, [0, 0]);
            let crated = &SEVEN[ALL.len()..];
            let story = story.play(|id, run| match id {
                2 => abort(id, run),
                _ => commit(id, run, crated, with_order(census(0, 3, 0), None)),
            });
            let story = story.order(None, None).result(crated, census(0, 3, 0));
            let report = story.delivered(2, unconfirmed).report();
            let is_believed = !report.breach_counts.contains_key(&Rule::Orders);
            assert_eq!(is_believed, true_counts.contains(&unconfirmed), "{report}");
        }
    }
}
