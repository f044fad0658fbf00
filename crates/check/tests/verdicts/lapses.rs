//! Outcomes and fates that are missing, late or taken back, and what does and does not excuse them.

use quiet_mesh_check::{RecordedFault::*, Rule::*, *};

use crate::story::*;

#[test]
fn a_fault_that_is_long_over_excuses_no_pending_run() {
    let pending = |run| RecordedEvent::Pending { station: 0, run };
    let restarted = || Story::new().run(&[], 0).run(&[], 0).fault(Crash, 0);
    restarted().event(pending(1)).breaks(&[]);
    restarted().event(pending(0)).breaks(&[Kept]);
    let wiped = || Story::new().runs(2, 0).fault(Wipe, 0).run(&[], 0);
    wiped().event(pending(0)).breaks(&[]);
    wiped().run(&[], 0).event(pending(0)).breaks(&[Ends]);
}

#[test]
fn an_outcome_that_is_pending_at_its_deadline_is_no_plain_pass() {
    let pending = RecordedEvent::Pending { station: 0, run: 0 };
    let late = || Story::new().at(0, DEADLINE).event(pending.clone());
    let told = |story: Story| {
        (ALL.into_iter()).fold(story, |it, id| {
            it.outcome(commit(id, 0, &[], census(0, 3, 0)))
        })
    };
    let report = told(late()).joined(0, &ALL).report().to_string();
    assert!(
        report.ends_with("1 outcomes came after their deadlines"),
        "{report}"
    );
    told(late().run(&[], 0)).breaks(&[]);
    told(late().run(&[], 0).run(&[], 0)).breaks(&[Ends]);
}

/// Another shard is two runs ahead when rover 2 tells run 0.
#[test]
fn a_late_outcome_is_judged_by_the_clock_of_its_own_shard() {
    for (own_run, broken) in [(1, &[][..]), (2, &[Ends])] {
        let pending = RecordedEvent::Pending { station: 2, run: 0 };
        let story = Story::new().without_2(census(0, 2, 0)).event(pending);
        let ahead = RecordedEvent::Seen { station: 0, run: 0 };
        let story = story.at(2, 50).event(ahead).outcome(abort(2, 0));
        let seen = RecordedEvent::Seen { station: 2, run: 0 };
        story.at(own_run, 50).event(seen).breaks(broken);
    }
}

#[test]
fn a_rover_that_is_up_owes_an_outcome_though_it_is_not_joined() {
    let played = |story: Story| story.without_2(census(0, 2, 0)).joined(0, &[0, 1]);
    played(Story::new().strike(Cut, 2)).breaks(&[Ends]);
    played(Story::new().strike(Cut, 2).outcome(abort(2, 0))).breaks(&[]);
    played(Story::new().strike(Crash, 2)).breaks(&[]);
}

#[test]
fn a_run_that_was_not_played_is_a_breach_however_large_its_number() {
    let far = 1_000_000_000_000;
    let result = season(&[], [0, 0], Some(far - 1));
    let story = Story::new().season(&[], [0, 0], None);
    story
        .outcome(commit(0, far, &[], result))
        .breaks(&[WellFormed]);
}

#[test]
fn a_rover_that_has_slept_is_owed_its_next_whole_run() {
    let story = Story::new().run(&[], 0).strike(Pause, 2).at(3, 0);
    assert!(!story.heal(Pause, 2).run(&[2], 0).report().passed);
}

#[test]
fn a_rover_that_finds_no_clock_answers_only_for_the_runs_that_it_was_up_for() {
    let without_2 = |story: Story| story.without_2(census(0, 2, 0));
    let back = || {
        let down = without_2(without_2(Story::new().strike(Crash, 2)));
        (0..3).fold(down.heal(Crash, 2), |story, _| without_2(story))
    };
    let pending = |run| RecordedEvent::Pending { station: 2, run };
    back().event(pending(0)).breaks(&[]);
    back().event(pending(2)).breaks(&[Ends]);
    let has_a_clock = back().outcome(abort(2, 4));
    has_a_clock.event(pending(0)).breaks(&[Ends]);
}

#[test]
fn a_pass_outside_the_class_says_that_nothing_was_owed() {
    let said = |bounds: &[&str]| {
        let story = Story::with(|it| {
            it.outside_class
                .extend(bounds.iter().map(|it| it.to_string()))
        });
        story.run(&[], 0).report().to_string()
    };
    assert!(said(&[]).ends_with("PASS"));
    assert!(said(&["too deep"]).ends_with("0% of the rovers' commits were owed"));
}

#[test]
fn an_input_is_not_put_off_by_one_run_while_the_clock_stands() {
    let seen = RecordedEvent::Seen { station: 0, run: 0 };
    let named = |first_run| {
        Story::new()
            .run(&[], 0)
            .add_from(1, 5, first_run)
            .joined(0, &ALL)
    };
    named(1).event(seen.clone()).breaks(&[]);
    named(2).event(seen.clone()).breaks(&[Counted]);
    named(2).run(&[], 0).event(seen).breaks(&[]);
}

#[test]
fn every_fate_that_is_told_is_judged() {
    use ToldFate::{Counted, Unknown, Waiting};
    let counted = |runs| Story::new().add(1, 5).runs(runs, 5);
    counted(2).fate(0, Waiting).breaks(&[]);
    counted(3).fate(0, Waiting).breaks(&[Reported]);
    counted(3).fault(Crash, 1).fate(0, Waiting).breaks(&[]);
    for [first, later] in [[Counted, Unknown], [Unknown, Counted]] {
        counted(2).fate(0, first).fate(0, later).breaks(&[Reported]);
    }
    let wiped_later = counted(2).fate(0, Unknown).run(&[], 5).fault(Wipe, 1);
    wiped_later.breaks(&[Reported]);
    counted(2).fault(Wipe, 1).fate(0, Unknown).breaks(&[]);
}

#[test]
fn each_run_is_held_to_the_deadline_of_its_own_epoch() {
    let ended = |station, run, end_slot| OutcomeLine {
        end_slot,
        ..commit(station, run, &[], census(0, 3, 0))
    };
    let told = |story: Story, run, end_slots: [u64; 3]| {
        let mut story = story.at(run, end_slots[0]);
        for (station, end_slot) in ALL.into_iter().zip(end_slots) {
            let seen = RecordedEvent::Seen { station, run };
            story = story.outcome(ended(station, run, end_slot)).event(seen);
        }
        story.joined(run, &ALL)
    };
    for new in [60, 150] {
        let change = || RecordedEvent::Retimed { slots_per_run: new };
        let retimed = |run, slot| Story::new().run(&[], 0).at(run, slot).event(change());
        for (run, slot) in [(0, new), (1, 10), (1, new)] {
            told(told(retimed(run, slot), 1, [new; 3]), 2, [new; 3]).breaks(&[]);
        }
        told(retimed(1, new), 1, [DEADLINE; 3]).breaks(&[]);
        let seen = RecordedEvent::Seen { station: 0, run: 1 };
        told(retimed(1, new).event(seen.clone()), 1, [DEADLINE; 3]).breaks(&[]);
        told(retimed(1, 10).event(seen), 1, [new; 3]).breaks(&[OnTime]);

        told(Story::new().run(&[], 0), 1, [new; 3]).breaks(&[OnTime]);
        told(retimed(0, new), 1, [DEADLINE; 3]).breaks(&[OnTime]);
        told(retimed(1, 10), 1, [DEADLINE; 3]).breaks(&[OnTime]);
        told(retimed(1, new), 1, [DEADLINE, new, new]).breaks(&[OnTime]);
        retimed(0, new).outcome(ended(0, 0, new)).breaks(&[OnTime]);
    }
}
