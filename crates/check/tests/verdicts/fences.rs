//! Records in which the fixed stations vote.

use quiet_mesh_check::{RecordedFault::*, Rule::*, *};

use crate::story::*;

/// Four are a quorum, and one disk is spare.
const FENCE: [StationId; 5] = [3, 4, 5, 6, 7];

fn fenced() -> Story {
    Story::with(|it| {
        (it.stations, it.non_rovers) = (Some(8), FENCE.to_vec());
        it.voters = FENCE.into();
    })
}

/// Says who was there for the run that has just been played.
fn there(story: Story, relays: &[StationId], rovers: &[StationId]) -> Story {
    let (run, up, down) = (story.next_run() - 1, relays.to_vec(), Vec::new());
    (story.joined(run, rovers)).event(RecordedEvent::Relays { run, up, down })
}

fn lose(story: Story, kind: RecordedFault, stations: &[StationId]) -> Story {
    stations.iter().fold(story, |it, &id| it.fault(kind, id))
}

#[test]
fn one_rover_is_owed_a_run_by_a_quorum_of_relays_that_know_their_disks() {
    let owed = |story: Story, relays: &[_], rovers: &[_]| {
        let progress = there(story.play(abort), relays, rovers).report().progress;
        [progress.commits.owed, progress.members.owed]
    };
    let (quorum, wiped) = (&FENCE[..4], |ids| lose(fenced(), Wipe, ids));
    assert_eq!(owed(fenced(), quorum, &[0]), [1, 1]);
    assert_eq!(owed(fenced(), &FENCE[..3], &ALL), [0, 0]);
    assert_eq!(owed(lose(fenced(), Crash, &FENCE), quorum, &[0]), [1, 1]);
    assert_eq!(owed(wiped(&[1, 2]), quorum, &ALL), [3, 1]);
    assert_eq!(owed(wiped(&[3]), quorum, &[0]), [0, 0]);
    assert_eq!(owed(wiped(&FENCE[..3]), &FENCE, &[0]), [1, 1]);
    assert_eq!(owed(wiped(quorum), &FENCE, &[0]), [0, 0]);
    assert_eq!(owed(wiped(&FENCE), &FENCE, &ALL), [3, 0]);
    let keep = |story: Story, &station| story.event(RecordedEvent::LogKept { station });
    let stores_alone = FENCE.iter().fold(wiped(&FENCE), keep);
    assert_eq!(owed(stores_alone, &FENCE, &[0]), [1, 1]);

    // A relay catches up at night too, and a rover can show that no commit is missing.
    let night = there(wiped(&[3]).at(0, DEADLINE), &FENCE, &[]);
    let idle = there(night.at(1, DEADLINE), &[], &[]);
    assert_eq!(owed(idle, quorum, &[0]), [1, 1]);
    let day = || there(fenced().run(&[], 0), &FENCE, &ALL);
    assert_eq!(owed(lose(day(), Wipe, &FENCE), quorum, &[0]), [4, 3]);
    assert_eq!(owed(lose(day(), Wipe, &[3, 4]), quorum, &[0]), [4, 4]);

    // After a gap too, the run that fetches a rover's snapshot is owed.
    let gap = || lose(there(day().play(abort), &[], &[]), Wipe, &FENCE);
    assert_eq!(owed(gap(), &FENCE, &ALL), [6, 3]);
    assert_eq!(
        owed(there(gap().play(abort), &FENCE, &ALL), &FENCE, &ALL),
        [9, 3]
    );
}

#[test]
fn only_the_disks_of_relays_excuse_a_run_that_is_undone() {
    let undone = |losses: &[(RecordedFault, &[StationId])]| {
        let story = fenced().season(&[], [0, 0], None);
        let story = (losses.iter()).fold(story, |it, loss| lose(it, loss.0, loss.1));
        story.season(&[0, 1, 2], [0, 0], None).report()
    };
    for (losses, is_excused) in [
        (&[(Wipe, &ALL[..])][..], false),
        (&[(Wipe, &ALL), (Rollback, &[3])], false),
        (&[(Wipe, &ALL), (Wipe, &FENCE[..3])], false),
        (&[(Wipe, &FENCE)], false),
        (&[(Wipe, &ALL), (Wipe, &FENCE)], true),
        (&[(Rollback, &[3, 4])], true),
    ] {
        let is_breach = undone(losses).breach_counts.contains_key(&Follows);
        assert_eq!(is_breach, !is_excused, "{losses:?}");
    }
}

#[test]
fn a_night_counts_no_input_of_a_rover_that_is_off() {
    let morning = |season_sum| {
        let evening = fenced().add(1, 5).season(&[], [5, 5], None).add(1, 2);
        let night = ALL.iter().fold(evening, |it, &id| it.strike(Crash, id));
        let result = season(&[1, 2], [0, season_sum], Some(3));
        let back = night.at(3, DEADLINE).heal(Crash, 0).at(4, DEADLINE);
        let seen = RecordedEvent::Seen { station: 0, run: 4 };
        back.outcome(commit(0, 4, &[1, 2], result)).event(seen)
    };
    morning(5).breaks(&[]);
    morning(7).breaks(&[Season]);
    morning(5).fate(1, ToldFate::Counted).breaks(&[Reported]);
}
