//! Small histories with one flaw each, beside the sound history that they differ from.

mod epochs;
mod fences;
mod folders;
mod lapses;
mod story;

use quiet_mesh_check::{RecordedFault::*, Rule::*, *};
use serde_json::{Value, json};

use self::story::*;

#[test]
fn a_sound_history_passes() {
    let report = Story::new().add(1, 5).run(&[], 5).add(2, 3).run(&[], 8);
    let report = report.report();
    assert!(report.passed, "{report}");
    assert_eq!((report.committed_runs, report.acks), (2, 2));
}

#[test]
fn outcomes_come_exactly_at_the_deadline() {
    for end_slot in [DEADLINE - 1, DEADLINE + 1] {
        let outcome = OutcomeLine {
            end_slot,
            ..abort(0, 0)
        };
        Story::new().outcome(outcome).breaks(&[OnTime]);
    }
    let (station, run) = (0, 0);
    let seen = RecordedEvent::Seen { station, run };
    Story::new().event(seen.clone()).breaks(&[OnTime]);
    Story::new().run(&[], 0).event(seen).breaks(&[]);
    let late = Story::new().run(&[], 0).run(&[], 0);
    late.event(RecordedEvent::Pending { station, run })
        .breaks(&[Ends]);
    Story::new().joined(run, &[0]).breaks(&[Ends]);
}

#[test]
fn a_late_outcome_is_excused_only_while_a_fault_lasts() {
    let late = |story: Story| {
        let story = story.run(&[], 0).run(&[], 0).run(&[], 0);
        story.event(RecordedEvent::Pending { station: 0, run: 1 })
    };
    let struck = || Story::new().strike(Disk, 0);
    late(struck()).breaks(&[]);
    late(struck().fault(Disk, 0)).breaks(&[]);
    late(struck().heal(Disk, 0)).breaks(&[Ends]);
}

#[test]
fn stations_agree_and_keep_their_word() {
    let played = || Story::new().run(&[1], 0);
    let other_result = commit(2, 0, &[1], census(0, 2, 1));
    played().outcome(other_result).breaks(&[Agreement]);
    let other_members = commit(2, 0, &[2], census(0, 2, 0));
    played().outcome(other_members).breaks(&[Agreement]);
    let wiped = || played().fault(Wipe, 2);
    wiped().outcome(abort(2, 0)).breaks(&[WriteOnce]);
    let forgot = RecordedEvent::NoRecord { station: 2, run: 0 };
    wiped().event(forgot.clone()).breaks(&[]);
    let crashed = played().fault(Crash, 2);
    crashed.event(forgot).breaks(&[Kept]);
}

#[test]
fn a_result_is_exact() {
    let added = || Story::new().add(1, 5).add(2, 3);
    added().run(&[], 9).breaks(&[Exact]);
    added().run(&[], 7).breaks(&[Counted]);
    added().run(&[1], 3).breaks(&[]);
    added().run(&[1], 8).breaks(&[Exact]);
    added().run(&[0], 8).breaks(&[Exact]);
    added().result(&[], census(0, 2, 8)).breaks(&[Exact]);
    added().result(&[], census(9, 3, 8)).breaks(&[Exact]);
    let twice = added().result(&[1, 1], census(0, 1, 3));
    twice.breaks(&[WellFormed]);
}

#[test]
fn an_input_counts_from_its_first_run_and_no_sooner() {
    let late = || Story::new().add_from(1, 5, 1);
    late().run(&[], 0).run(&[], 5).breaks(&[]);
    late().run(&[], 5).breaks(&[Exact]);
    let put_off = Story::new().add_from(1, 5, 9);
    put_off.run(&[], 0).breaks(&[Counted]);
}

#[test]
fn an_unanswered_offer_lands_once_or_never() {
    let offered = || Story::new().offer(1, "tally", OfferedChange::Add(5));
    offered().run(&[], 0).run(&[], 5).run(&[1], 0).breaks(&[]);
    offered().run(&[], 5).run(&[], 0).breaks(&[Counted]);
    offered().run(&[], 4).breaks(&[Exact]);
    let refused = offered().event(RecordedEvent::Refused { offer: 0 });
    refused.run(&[], 5).breaks(&[Exact]);
}

#[test]
fn only_an_uncounted_input_may_go_with_a_disk() {
    let counted = || Story::new().add(1, 10).run(&[], 10);
    let wiped = |kind| counted().add(1, 5).fault(kind, 1);
    let back = || wiped(Wipe).run(&[1], 0);
    back().run(&[], 15).breaks(&[]);
    assert_eq!(back().run(&[], 10).report().lost_with_disks, 1);
    back().run(&[], 5).breaks(&[Counted]);
    back().run(&[], 10).run(&[], 15).breaks(&[Exact]);
    back().run(&[], 15).run(&[], 10).breaks(&[Counted]);
    back().add(1, 5).run(&[], 10).breaks(&[Counted]);
    let crashed = wiped(Crash).run(&[1], 0);
    crashed.run(&[], 10).breaks(&[Counted]);
}

#[test]
fn only_an_image_may_drop_what_it_takes_and_only_until_its_next_commit() {
    let put_back = || Story::new().add(1, 10).run(&[], 10).fault(Rollback, 1);
    let image = || put_back().event(RecordedEvent::Imaged { station: 1 });
    let dropped = |story: Story| story.add(1, 5).run(&[1], 0).run(&[], 10);
    dropped(image()).fate(1, ToldFate::Unknown).breaks(&[]);
    dropped(put_back()).breaks(&[Counted]);
    dropped(image().run(&[1], 0).run(&[], 10)).breaks(&[Counted]);
}

#[test]
fn a_client_is_told_the_truth_about_a_loss() {
    let at_risk = || Story::new().add(1, 10).run(&[], 10).add(1, 5);
    let recovered = || at_risk().fault(Rollback, 1).run(&[1], 0);
    let back = |sum| recovered().run(&[], sum);
    back(10).fate(1, ToldFate::Lost).breaks(&[]);
    back(15).fate(1, ToldFate::Lost).breaks(&[Exact]);
    back(10).fate(1, ToldFate::Counted).breaks(&[Counted]);
    let silent = back(10).run(&[], 10).fate(1, ToldFate::Waiting);
    silent.breaks(&[Counted]);
    let restarted_at = |slot| {
        let story = recovered().at(2, slot).fault(Crash, 1).at(1, DEADLINE);
        story.run(&[], 10).run(&[1], 0).fate(1, ToldFate::Waiting)
    };
    restarted_at(DEADLINE / 2).breaks(&[]);
    restarted_at(DEADLINE).breaks(&[Counted]);
    back(10).fate(1, ToldFate::Unknown).breaks(&[]);
    back(15).fate(0, ToldFate::Lost).breaks(&[Reported]);
    let hasty = Story::new().add(1, 5).fate(0, ToldFate::Counted);
    hasty.run(&[], 5).breaks(&[Reported]);
}

#[test]
fn the_seasons_sum_has_the_last_counted_tally_and_no_later_input() {
    let counted = || Story::new().add(1, 5).add(2, 3).season(&[], [8, 8], None);
    let gone = |season_sum| counted().add(1, 2).season(&[1], [3, season_sum], Some(0));
    gone(8).season(&[1, 2], [0, 8], Some(1)).breaks(&[]);
    gone(8).season(&[], [10, 10], Some(1)).breaks(&[]);
    gone(3).breaks(&[Season]);
    gone(10).breaks(&[Season]);
    gone(8).season(&[1], [3, 3], Some(1)).breaks(&[Season]);
}

#[test]
fn no_committed_run_is_undone_while_the_spare_disks_suffice() {
    let few = |station, run| match station {
        1 => commit(1, run, &[], season(&[], [7, 7], Some(0))),
        _ => abort(station, run),
    };
    let story = || {
        let first = Story::new().add(1, 5).season(&[], [5, 5], None);
        first.add(1, 2).play(few)
    };
    story().season(&[1], [0, 7], Some(1)).breaks(&[]);
    story().season(&[1], [0, 5], Some(1)).breaks(&[Season]);
    story().season(&[1], [0, 5], Some(0)).breaks(&[Follows]);
    for follows in [None, Some(0), Some(2)] {
        story().season(&[], [7, 7], follows).breaks(&[Follows]);
    }
    let wiped = |stations: &[StationId]| {
        let wipe = |story: Story, &id| story.fault(Wipe, id);
        (stations.iter().fold(story(), wipe)).season(&[], [7, 7], Some(0))
    };
    wiped(&[1]).breaks(&[Follows]);
    wiped(&[0, 2]).breaks(&[Follows]);
    wiped(&[1, 2]).breaks(&[]);
    // Wipes are noticed, so the run waits for a rover that has kept its commit.
    let without_the_keeper = |kind| {
        story()
            .fault(kind, 0)
            .fault(kind, 2)
            .season(&[1], [0, 5], Some(0))
    };
    without_the_keeper(Wipe).breaks(&[Follows]);
    without_the_keeper(Rollback).breaks(&[]);
}

#[test]
fn a_run_that_nobody_committed_may_be_followed_with_the_tallies_of_its_time() {
    let after = |season_sum| {
        let story = Story::new().add(1, 5).season(&[], [5, 5], None).add(1, 2);
        (story.play(abort).add(1, 10)).season(&[1], [0, season_sum], Some(1))
    };
    after(5).breaks(&[]);
    after(7).breaks(&[]);
    after(4).breaks(&[Season]);
    after(17).breaks(&[Season]);
}

#[test]
fn corrections_and_clears_count_as_other_inputs_do() {
    let unanswered = || (Story::new().add(1, 9)).offer(1, "tally", OfferedChange::Subtract(4));
    let corrected = || (Story::new().add(1, 9)).take(1, "tally", OfferedChange::Subtract(4));
    corrected().run(&[], 5).breaks(&[]);
    corrected().run(&[], 9).breaks(&[Exact]);
    unanswered().run(&[], 9).run(&[], 5).breaks(&[]);
    unanswered().run(&[], 5).run(&[], 9).breaks(&[Exact]);
    let cleared = |elected| {
        let story = Story::new().priority(1, 50).priority(2, 10);
        let story = story.take(1, "priority", OfferedChange::Clear);
        story.result(&[], census(elected, 3, 0))
    };
    cleared(2).breaks(&[]);
    cleared(1).breaks(&[Exact]);
}

#[test]
fn a_sender_is_told_the_truth_about_its_order() {
    use ToldOrder::*;
    let sent = |to| Story::new().order(to, None);
    let delivered = |run, unconfirmed| Delivered { run, unconfirmed };
    for (to, told, is_true) in [
        (Some(1), delivered(0, 0), true),
        (Some(1), delivered(1, 0), false),
        (Some(2), Carried { run: 0 }, true),
        (Some(2), delivered(0, 0), false),
        (None, delivered(0, 1), true),
        (None, delivered(0, 0), false),
        (None, Expired, false),
        (None, Unknown, false),
        (None, Withdrawn, true),
    ] {
        let story = sent(to).carry(to).run(&[], 0);
        story.tell(told).keeps_orders(is_true);
    }
    // Rover 2 is down through the run that carries it, and tells nothing.
    let missed = |to| {
        let (story, result) = (sent(to).strike(Crash, 2), with_order(census(0, 2, 0), to));
        story.without_2(result).joined(0, &[0, 1])
    };
    let no_record = RecordedEvent::NoRecord { station: 2, run: 0 };
    let back = |to| missed(to).heal(Crash, 2).event(no_record.clone());
    let learned = RecordedEvent::Learned {
        station: 2,
        run: 0,
        excluded: vec![2],
        result: with_order(census(0, 2, 0), Some(2)),
    };
    let too_soon = sent(None).tell(Unknown).run(&[], 0);
    let expired = Story::new().order(None, Some(0)).run(&[], 0);
    // The sender misses so many runs after the one that carries its order.
    let away = |last_run, runs| {
        let miss = |id, run| match id {
            0 => abort(id, run),
            _ => commit(id, run, &[], census(0, 3, 0)),
        };
        let carried = Story::new().order(None, last_run).carry(None);
        let story = (0..runs).fold(carried, |story, _| story.play(miss));
        story.run(&[], 0).tell(Unknown)
    };
    let received = |station, text: &str| {
        let (run, from, text) = (1, 0, text.into());
        (back(Some(2)).run(&[], 0)).event(RecordedEvent::Received {
            station,
            run,
            from,
            text,
        })
    };
    // Rover 2 has it in a run whose result lacks it.
    let spread = |urgent| {
        let order = RecordedEvent::Order {
            station: 0,
            text: "go".into(),
            to: Some(2),
            last_run: None,
            urgent,
        };
        let received = RecordedEvent::Received {
            station: 2,
            run: 0,
            from: 0,
            text: "go".into(),
        };
        Story::new().event(order).run(&[], 0).event(received)
    };
    let bad_disk = || sent(None).fault(Disk, 0);
    for (story, is_true) in [
        (missed(Some(1)).delivered(0, 0), true),
        (missed(Some(2)).delivered(0, 0), false),
        (back(Some(2)).delivered(0, 0), false),
        (received(2, "go").delivered(0, 0), true),
        (received(1, "go").delivered(0, 0), false),
        (received(2, "stop"), false),
        (spread(true).run(&[], 0).delivered(0, 0), true),
        (spread(false).run(&[], 0).delivered(0, 0), false),
        // It is back for the next run, in which an order to all is confirmed.
        (back(None).run(&[], 0).delivered(0, 1), true),
        (back(None).run(&[], 0).delivered(0, 0), false),
        (sent(None).fault(Rollback, 0).tell(Unknown), true),
        (bad_disk().fault(Crash, 0).tell(Unknown), true),
        (bad_disk().tell(Unknown), false),
        (away(Some(1), 1), true),
        (away(Some(1), 0), false),
        (away(Some(9), 1), false),
        (away(None, 1), false),
        (too_soon.fault(Rollback, 0), false),
        (sent(Some(1)).carry(None), false),
        (expired.carry(None), false),
        (sent(None).tell(Withdrawn).carry(None), false),
        (sent(None).tell(Withdrawing).carry(None), false),
        (
            sent(None).tell(Withdrawing).fault(Wipe, 0).carry(None),
            true,
        ),
        (sent(None).tell(Withdrawn).fault(Wipe, 0).carry(None), false),
        (back(Some(2)).event(learned.clone()).delivered(0, 0), true),
        // A run has counted it since, but it learns the result only after the answer.
        (back(Some(2)).run(&[], 0).delivered(0, 0), false),
        (
            (back(Some(2)).run(&[], 0).delivered(0, 0).run(&[], 0)).event(learned.clone()),
            false,
        ),
        (
            back(Some(2)).delivered(0, 0).run(&[], 0).event(learned),
            false,
        ),
    ] {
        story.keeps_orders(is_true);
    }
}

#[test]
fn a_rover_has_an_order_to_all_from_any_run_that_has_carried_it() {
    let sent = || Story::new().order(None, None);
    let to_all = || sent().result(&[], with_order(census(0, 3, 0), None));
    for (first, is_true) in [(to_all(), true), (sent().carry(None), false)] {
        let story = first.carry(None).run(&[], 0);
        story.delivered(1, 0).keeps_orders(is_true);
    }
}

#[test]
fn relays_are_no_members_and_those_that_are_down_are_named() {
    let fenced = |excluded: &[StationId], relays_down: &[StationId]| {
        let story = Story::with(|it| (it.stations, it.non_rovers) = (Some(5), vec![3, 4]));
        let mut result = census(0, 3, 0);
        result["relays_down"] = json!(relays_down);
        let (run, up, down) = (0, vec![3], vec![4]);
        (story.result(excluded, result)).event(RecordedEvent::Relays { run, up, down })
    };
    assert!(fenced(&[], &[4]).report().passed);
    assert!(!fenced(&[], &[]).report().passed);
    assert!(!fenced(&[], &[3, 4]).report().passed);
    fenced(&[4], &[4]).breaks(&[WellFormed, Exact]);
    fenced(&[], &[4]).outcome(abort(3, 0)).breaks(&[WellFormed]);
}

#[test]
fn a_relay_that_loses_its_disk_does_not_become_a_rover() {
    let story = Story::with(|it| (it.stations, it.non_rovers) = (Some(5), vec![3, 4]));
    let unnoticed = RecordedEvent::Unnoticed { station: 3 };
    assert_eq!(story.fault(Wipe, 3).event(unnoticed).report().rovers, 3);
}

#[test]
fn the_last_line_says_when_runs_aborted_everywhere_and_little_was_owed() {
    let last_line = |story: Story| {
        let text = story.report().to_string();
        text.lines().last().unwrap().to_owned()
    };
    assert_eq!(last_line(Story::new().run(&[], 0)), "PASS");
    let story = Story::with(|it| it.runs = 2).run(&[], 0).play(abort);
    assert_eq!(
        last_line(story.joined(1, &[])),
        "PASS, but 1 of 2 runs aborted everywhere, and 50% of the rovers' commits were owed"
    );
}

#[test]
fn the_coordinator_stays_while_it_is_fit() {
    let sitting = || Story::new().priority(1, 50).result(&[], census(1, 3, 0));
    let next = |level, won| (sitting().priority(2, level)).result(&[], census(won, 3, 0));
    next(100, 1).breaks(&[]);
    next(100, 2).breaks(&[Exact]);
    next(101, 2).breaks(&[]);
    next(101, 1).breaks(&[Exact]);
}

#[test]
fn a_coordinator_that_was_deposed_does_not_sit() {
    let away = |station, run| match station {
        0 => abort(station, run),
        _ => commit(station, run, &[0], census(1, 2, 0)),
    };
    let back = |elected| {
        let story = Story::new().priority(0, 50).result(&[], census(0, 3, 0));
        let story = story.priority(1, 90).priority(2, 80).play(away);
        story.result(&[1], census(elected, 2, 0))
    };
    back(2).breaks(&[]);
    back(0).breaks(&[Exact]);
}

#[test]
fn progress_is_owed_to_the_joined() {
    assert!(!Story::new().play(abort).report().passed);
    assert!(!Story::new().run(&[1], 0).report().passed);
    let restarted = || Story::new().run(&[], 0).fault(Crash, 1);
    assert!(restarted().run(&[], 0).report().passed);
    assert!(!restarted().run(&[1], 0).run(&[], 0).report().passed);
    let away = |id, run| match id {
        1 => abort(id, run),
        _ => commit(id, run, &[1], census(0, 2, 0)),
    };
    for unseen in 1..4 {
        let crash = |story: Story, run| story.play(away).joined(run, &[]).fault(Crash, 1);
        let restless = || (1..=unseen).fold(restarted(), crash);
        assert_eq!(restless().run(&[], 0).report().progress.members.owed, 6);
        assert!(!restless().run(&[1], 0).report().passed);
    }
    let recovering = || Story::new().fault(Wipe, 1).run(&[1], 0);
    assert!(recovering().run(&[], 0).report().passed);
    assert!(!recovering().run(&[1], 0).report().passed);
}

#[test]
fn progress_is_not_owed_to_a_quorum_of_lost_disks() {
    let owed = |rovers, story: fn(Story) -> Story| {
        let story = story(Story::with(|it| it.stations = Some(rovers)));
        story.play(abort).report().progress.commits.owed
    };
    assert_eq!(owed(4, |it| it.fault(Crash, 1)), 3);
    assert_eq!(owed(4, |it| it.fault(Wipe, 1)), 0);
    const UNNOTICED: RecordedEvent = RecordedEvent::Unnoticed { station: 1 };
    assert_eq!(owed(4, |it| it.fault(Rollback, 1)), 0);
    assert_eq!(owed(4, |it| it.fault(Rollback, 1).event(UNNOTICED)), 3);
    assert_eq!(owed(4, |it| it.fault(Wipe, 1).event(UNNOTICED)), 0);
    assert_eq!(owed(3, |it| it.fault(Wipe, 1)), 3, "every rover is there");
    assert_eq!(
        owed(4, |it| it.run(&[], 0).fault(Wipe, 1)),
        6,
        "it follows a commit"
    );
    assert_eq!(owed(4, |it| it.run(&[], 0).play(abort).fault(Wipe, 1)), 6);
}

#[test]
fn a_rover_behind_a_long_link_is_counted_apart_and_still_owes_an_outcome() {
    let by_long_links =
        |story: Story, stations| story.event(RecordedEvent::JoinedByLongLinks { run: 0, stations });
    let behind_a_long_link = |story| by_long_links(story, ALL.to_vec()).joined(0, &ALL[1..]);
    let report = behind_a_long_link(Story::new().run(&[1], 0)).report();
    assert!(!report.passed, "the others are still owed");
    let story = Story::new().result(&[0], census(1, ALL.len() - 1, 0));
    let progress = behind_a_long_link(story).report().progress;
    assert_eq!(progress.verdict, Verdict::Held);
    let members = progress.with_long_links.unwrap().members;
    assert_eq!(members.owed - members.done, 1);

    let silent = by_long_links(Story::new(), vec![0]);
    silent.joined(0, &[]).breaks(&[Ends]);
}

#[test]
fn a_quorum_is_counted_over_links_between_stations_that_are_up() {
    let line = [(0, 1), (1, 2), (2, 3), (3, 4), (4, 5)];
    assert_eq!(joined_to_quorum(6, &[0, 2, 3, 4, 5], line), [2, 3, 4, 5]);
    assert!(joined_to_quorum(6, &[0, 1, 3, 4, 5], line).is_empty());
}

struct Maximum;

impl Functions for Maximum {
    fn evaluate(
        &self,
        _: &str,
        members: &[(StationId, Inputs<'_>)],
        _: &mut AlgorithmState,
    ) -> Option<Value> {
        let values = members.iter().filter_map(|it| it.1.get("priority"));
        Some(json!(values.max()))
    }
}

#[test]
fn another_algorithm_is_judged_by_the_callers_function() {
    for (result, sound) in [(7, true), (4, false)] {
        let story = Story::with(|it| it.algorithms = vec!["maximum".to_owned()]);
        let story = story.priority(1, 7).priority(2, 4);
        let judge = story.result(&[], json!({ "maximum": result })).judge;
        assert_eq!(judge.finish(Some(&Maximum), MIN_PROGRESS).passed, sound);
    }
}

/// Counts the runs.
struct Counter;

impl Functions for Counter {
    fn evaluate(
        &self,
        _: &str,
        _: &[(StationId, Inputs<'_>)],
        state: &mut AlgorithmState,
    ) -> Option<Value> {
        let count = match state {
            AlgorithmState::Initial => 1,
            AlgorithmState::Kept(bytes) => bytes[0] + 1,
            AlgorithmState::Unknown => return None,
        };
        *state = AlgorithmState::Kept(vec![count]);
        Some(count.into())
    }
}

#[test]
fn a_state_is_judged_along_the_runs_that_follow_each_other_or_said_to_be_unknown() {
    let report = |results: &[(Option<Run>, u8)]| {
        let mut story = Story::with(|it| it.algorithms = vec!["counter".to_owned()]);
        for &(follows, count) in results {
            story = match count {
                0 => story.play(abort),
                _ => story.result(&[], json!({ "counter": count, "follows": follows })),
            };
        }
        story.judge.finish(Some(&Counter), 0.0)
    };
    let sound = report(&[(None, 1), (None, 0), (Some(0), 2)]);
    assert!(sound.passed && sound.notes.is_empty(), "{sound}");
    assert!(!report(&[(None, 1), (Some(0), 1)]).passed);
    let unseen = report(&[(None, 1), (None, 0), (Some(1), 3)]);
    assert!(unseen.passed && unseen.notes[0].contains("agreement only"));
}

#[test]
fn nothing_is_said_to_hold_without_evidence() {
    use Verdict::{Broken, Held, Untested};
    let verdicts = |story: Story| {
        let report = story.report();
        let text = report.to_string();
        assert_eq!(text.contains("PASS"), report.passed, "{text}");
        (report.promises, report.progress.verdict, report.verdict)
    };
    assert_eq!(verdicts(Story::new()), ([Untested; 3], Untested, Broken));
    let apart = ALL.into_iter().map(|id| abort(id, 0));
    let apart = apart
        .fold(Story::new().add(1, 5), Story::outcome)
        .joined(0, &[]);
    let untested = ([Held, Untested, Untested], Untested, Untested);
    assert_eq!(verdicts(apart), untested);
    let (idle, busy) = (Story::new(), Story::new().add(1, 5));
    assert_eq!(
        verdicts(idle.run(&[], 0)),
        ([Held, Held, Untested], Held, Held)
    );
    assert_eq!(verdicts(busy.run(&[], 5)), ([Held; 3], Held, Held));
}
