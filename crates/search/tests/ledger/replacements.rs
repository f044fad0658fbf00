//! X's id goes to other hardware, and that epoch is taken back.

use quiet_mesh_client::Delivery;
use quiet_mesh_core::{Change, Fate, Input, MemoryStore, Receipt, Refusal, Stamp, Time, Tracked};
use quiet_mesh_sim::Host;

use crate::{Fleet, Kept, Lost, X, again, by, priority};

impl Fleet {
    /// X's reading in the last run, as the row holds it.
    fn counted_priority(&self) -> u32 {
        let outcome = self.0.outcome(X, self.next_run() - 1).unwrap().unwrap();
        let at = outcome.fields.iter().position(|it| it == "priority");
        outcome.counted.unwrap()[at.unwrap()]
    }
}

#[test]
fn an_input_that_the_replacement_has_called_lost_does_not_come_back() {
    for restarts in [false, true] {
        let input = by(500).key("k");
        let (mut fleet, mut receipt, original) = Fleet::replaced_after(&input);
        fleet.track(&mut receipt);
        if restarts {
            fleet.restart(X);
            fleet.track(&mut receipt);
            fleet.play(1);
        }
        fleet.play(1);
        assert!(matches!(fleet.track(&mut receipt), Fate::Lost { .. }));
        fleet.offer(again(input, &receipt)).unwrap();
        assert_eq!(fleet.play(1), 600);
        fleet.take_back(&original);
        assert_eq!(fleet.play(3), 600);
    }
}

#[test]
fn only_the_replacement_calls_an_uncounted_input_lost_since_it_may_have_taken_it_again() {
    for (is_resent, sum) in [(true, 600), (false, 100)] {
        let input = by(500).key("k");
        let (mut fleet, receipt, original) = Fleet::replaced_after(&input);
        assert!(fleet.is_lost(&receipt));
        is_resent.then(|| fleet.offer(again(input.clone(), &receipt)).unwrap());
        fleet.play(1);
        fleet.take_back(&original);
        let recovery = fleet.recover();
        assert!(!recovery.disk_was_old && recovery.was_replaced);
        assert_eq!(fleet.play(1), sum);
        assert!(fleet.is_in_doubt(&receipt));
        assert_eq!(fleet.offer(again(input, &receipt)), Err(Refusal::Unsettled));
        assert_eq!(fleet.play(1), sum);
    }
}

#[test]
fn the_replacement_calls_no_input_lost_that_can_still_come_back() {
    for claims in [0, 1] {
        let mut fleet = Fleet::new();
        let mut receipt = fleet.add(500);
        let original = fleet.swap_hardware();
        (0..claims).for_each(|_| _ = fleet.recover());
        assert!(matches!(fleet.track(&mut receipt), Fate::Waiting { .. }));
        fleet.take_back(&original);
        assert_eq!(fleet.play(3), 600);
        assert!(fleet.is_counted(&receipt));
    }
}

#[test]
fn an_input_from_after_the_replacement_s_last_run_counts() {
    let mut fleet = Fleet::new();
    let original = fleet.swap_hardware();
    fleet.play(2);
    // It is up again, and claims its row unheard, while the replacement has one more run.
    let mut earlier = fleet.0[X].clone();
    earlier.store = original;
    earlier.restart(fleet.0.fleet(), 1).unwrap();
    earlier.advance(fleet.0.time());
    let (run, slot) = (fleet.next_run(), fleet.0.fleet().timing().slots_per_run);
    assert!(earlier.submit(0, &by(500)));
    (0..=slot).for_each(|slot| _ = earlier.advance(Time::At { run, slot }));
    fleet.play(1);
    fleet.0[X] = earlier;
    fleet.0.take_events();
    fleet.replace(false);
    let late = fleet.add(20);
    assert_eq!(fleet.play(3), 120);
    assert!(fleet.is_counted(&late));
}

#[test]
fn hardware_that_never_stopped_tells_its_inputs_apart_with_no_store() {
    let mut fleet = Fleet::new();
    let (counted, _) = (fleet.add(7), fleet.play(1));
    let (lost, mut earlier) = (fleet.add(500), fleet.0[X].clone());
    fleet.swap_hardware();
    fleet.play_without(&mut earlier, 3);
    fleet.0[X] = earlier;
    fleet.replace(false);
    fleet.play(3);
    let later = fleet.add(20);
    for is_wiped in [false, true] {
        if is_wiped {
            fleet.wipe(Kept);
        }
        assert_eq!(fleet.play(2), 127);
        assert!(fleet.is_counted(&counted) && fleet.is_in_doubt(&lost) && fleet.is_counted(&later));
    }
}

#[test]
fn a_store_that_both_machines_have_run_on_counts_once() {
    for (is_late, is_wiped) in [(false, false), (true, false), (false, true)] {
        let mut fleet = Fleet::new();
        fleet.add(500);
        let original = fleet.swap_hardware();
        if is_late {
            fleet.miss_a_run();
        }
        fleet.put_back(X, &original, if is_late { Kept } else { Lost });
        if is_wiped {
            fleet.play(1);
            fleet.wipe(Kept);
        }
        assert_eq!(fleet.play(3), 600);
        fleet.take_back(&original);
        assert_eq!(fleet.play(3), 600);
    }
}

#[test]
fn hardware_that_is_back_on_its_replacement_s_store_counts_that_once() {
    let mut fleet = Fleet::new();
    fleet.swap_hardware();
    fleet.play(2);
    fleet.add(3);
    let store = fleet.0[X].store.clone();
    assert_eq!(fleet.play(1), 103);
    fleet.take_back(&store);
    assert_eq!(fleet.play(3), 103);
}

#[test]
fn hardware_that_is_back_has_the_later_of_two_readings() {
    for (before, after, latest) in [(Some(6), None, 9), (None, Some(5), 5), (None, None, 9)] {
        let mut fleet = Fleet::new();
        fleet.offer(priority(5)).unwrap();
        fleet.play(1);
        before.inspect(|&it| drop(fleet.offer(priority(it)).unwrap()));
        let original = fleet.swap_hardware();
        fleet.play(1);
        fleet.offer(priority(9)).unwrap();
        fleet.play(2);
        fleet.take_back(&original);
        after.inspect(|&it| drop(fleet.offer(priority(it)).unwrap()));
        fleet.play(3);
        assert_eq!(fleet.counted_priority(), latest);
    }
}

#[test]
fn hardware_that_is_back_with_no_store_tells_its_own_inputs_from_the_other_s() {
    let mut fleet = Fleet::new();
    let own = fleet.add(500);
    let original = fleet.swap_hardware();
    fleet.play(2);
    let other = fleet.offer(by(3).key("k")).unwrap().receipt;
    assert_eq!(fleet.play(1), 103);
    fleet.take_back(&original);
    fleet.wipe(Kept);
    assert_eq!(fleet.play(3), 103);
    let (unanswered, host) = (Receipt::unanswered(other.first_run), &fleet.0[X]);
    let tracked = (host.node.inquiry(None)).track(unanswered, Some("k"), &host.store);
    assert!(matches!(tracked.unwrap().fate, Fate::Unknown { .. }));
    assert!(fleet.is_in_doubt(&own) && fleet.is_counted(&other));
}

#[test]
fn hardware_that_no_run_had_counted_is_back_with_its_inputs_or_lists_them() {
    for (runs, sum) in [(1, 500), (3, 3)] {
        let mut fleet = Fleet::unplayed();
        fleet.cut_off(true);
        let receipt = fleet.add(500);
        assert_eq!(fleet.play(2), 0);
        fleet.cut_off(false);
        let original = fleet.swap_hardware();
        fleet.add(3);
        fleet.play(runs);
        fleet.take_back(&original);
        assert_eq!(fleet.play(3), sum);
        let fates = (fleet.is_counted(&receipt), fleet.is_in_doubt(&receipt));
        assert_eq!(fates, (sum == 500, sum == 3));
    }
}

#[test]
fn of_two_readings_during_a_replacement_the_later_stays() {
    let mut fleet = Fleet::new();
    let mut earlier = fleet.0[X].clone();
    fleet.swap_hardware();
    let run = fleet.0.play_run(&mut ());
    // The earlier hardware is still up, and knows nothing of the epoch.
    let slot = fleet.0.fleet().timing().slots_per_run;
    earlier.advance(Time::At { run, slot });
    assert!(earlier.submit(0, &priority(6)));
    fleet.play(2);
    fleet.offer(priority(9)).unwrap();
    fleet.play(2);
    assert_eq!(fleet.counted_priority(), 9);
    fleet.take_back(&earlier.store);
    fleet.play(3);
    assert_eq!(fleet.counted_priority(), 9, "the older reading is back");
}

#[test]
fn a_replacement_s_reading_stays_though_it_equals_the_row_s() {
    let mut fleet = Fleet::new();
    fleet.offer(priority(5)).unwrap();
    fleet.play(1);
    let older = fleet.offer(priority(6).key("k")).unwrap().receipt;
    let original = fleet.swap_hardware();
    fleet.play(2);
    fleet.offer(priority(5)).unwrap();
    fleet.play(2);
    assert_eq!(fleet.counted_priority(), 5);
    fleet.take_back(&original);
    fleet.play(3);
    assert_eq!(fleet.counted_priority(), 5, "the older reading is back");
    assert!(fleet.is_in_doubt(&older));
    let resent = fleet.offer(again(priority(6).key("k"), &older));
    assert_eq!(resent, Err(Refusal::Unsettled));
}

#[test]
fn a_store_that_is_lost_after_the_return_leaves_each_fate_as_it_was() {
    let mut fleet = Fleet::new();
    let (counted, _) = (fleet.add(7), fleet.play(1));
    let lost = fleet.add(500);
    let original = fleet.swap_hardware();
    fleet.play(2);
    let mut other = fleet.add(3);
    fleet.play(1);
    fleet.take_back(&original);
    assert_eq!(fleet.play(3), 110);
    let unasked = other.clone();
    assert!(matches!(fleet.track(&mut other), Fate::Counted { .. }));
    for backup in [&original, &MemoryStore::default()] {
        fleet.put_back(X, backup, Kept);
        assert_eq!(fleet.play(3), 110);
        assert!(fleet.is_counted(&counted) && fleet.is_in_doubt(&lost));
        assert!(fleet.is_counted(&other) && !fleet.is_lost(&unasked));
    }
}

#[test]
fn each_machine_lists_its_input_when_two_replacements_are_taken_back_in_turn() {
    for runs_between in 0..3 {
        let mut fleet = Fleet::new();
        let first_s = fleet.add(500);
        let first = fleet.swap_hardware();
        let joined = fleet.1;
        (0..runs_between).for_each(|_| _ = fleet.play(1));
        let second_s = fleet.add(20);
        let second = fleet.swap_hardware();
        fleet.play(3);
        fleet.0.crash(X);
        fleet.1 = joined;
        fleet.new_epoch(0);
        fleet.put_back(X, &second, Lost);
        assert_eq!(fleet.play(3), 100);
        assert!(fleet.is_in_doubt(&second_s));
        fleet.take_back(&first);
        assert_eq!(fleet.play(3), 100);
        assert!(fleet.is_in_doubt(&first_s));
    }
}

#[test]
fn hardware_that_is_back_by_a_second_replacement_keeps_its_input_or_lists_it() {
    for (runs, sum) in [(1, 600), (3, 100)] {
        let mut fleet = Fleet::new();
        let receipt = fleet.add(500);
        let original = fleet.swap_hardware();
        fleet.play(runs);
        fleet.replace(true);
        fleet.put_back(X, &original, Lost);
        assert_eq!(fleet.play(2), sum);
        let fates = (fleet.is_counted(&receipt), fleet.is_in_doubt(&receipt));
        assert_eq!(fates, (sum == 600, sum == 100));
    }
}

#[test]
fn hardware_that_is_back_after_its_log_was_counted_elsewhere_lists_the_input_and_never_calls_it_lost()
 {
    let mut fleet = Fleet::new();
    let receipt = fleet.add(500);
    let original = fleet.swap_hardware();
    fleet.put_back(X, &original, Lost);
    assert_eq!(fleet.play(3), 600);
    fleet.take_back(&original);
    assert_eq!(fleet.play(3), 600);
    let fate = fleet.fate(&receipt);
    let is_listed = fleet.dropped() == [Change::Add(500)];
    assert!(fleet.is_counted(&receipt) || matches!(fate, Fate::Unknown { .. }) && is_listed);
}

#[test]
fn new_hardware_keeps_what_it_took_while_the_earlier_was_still_counted() {
    for (has_season, loses_store) in [(false, false), (true, false), (false, true)] {
        // It begins its epoch alone, since the others have put that off.
        let mut alone = Fleet::new();
        alone.swap_hardware();
        let early = alone.offer(by(5).key("k")).unwrap().receipt;
        let mut fleet = Fleet::new();
        fleet.add(20);
        fleet.play(3);
        fleet.replace(true);
        if has_season {
            fleet.new_season();
        }
        fleet.put_back(X, &alone.0[X].store, Lost);
        if loses_store {
            fleet.wipe(Lost);
        }
        let sum = 120 * u64::from(!has_season) + 5 * u64::from(!loses_store);
        for _ in 0..2 {
            assert_eq!(fleet.play(3), sum);
            match fleet.fate(&early) {
                Fate::Counted { run } => assert_eq!(fleet.season_sum(run) % 10, 5),
                fate => assert!(loses_store && matches!(fate, Fate::Lost { .. }), "{fate:?}"),
            }
            fleet.wipe(Kept);
        }
        fleet.put_back(X, &alone.0[X].store, Lost);
        assert_eq!(fleet.play(3), sum);
    }
}

#[test]
fn a_rover_that_runs_on_as_its_own_replacement_calls_its_first_entry_counted() {
    let mut fleet = Fleet::new();
    fleet.replace(true);
    let receipt = fleet.add(5);
    fleet.enter_and_crash();
    assert_eq!(fleet.play(1), 105);
    fleet.restart(X);
    assert_eq!(fleet.play(3), 105);
    assert!(fleet.is_counted(&receipt));
}

impl Fleet {
    /// Has X, as new hardware, counted on the store of an earlier one, which leaves its row no handovers.
    fn inherit(&mut self, store: &MemoryStore) {
        self.replace(true);
        self.put_back(X, store, Lost);
        self.play(3);
    }

    /// Replaces X with hardware that never runs, and takes the fleet back to that which `joined` then.
    fn replace_and_return_to(&mut self, joined: Option<u32>) {
        self.replace(true);
        self.miss_a_run();
        self.1 = joined;
        self.new_epoch(0);
    }
}

#[test]
fn hardware_whose_handover_is_forgotten_is_not_taken_for_new_after_a_take_back() {
    let mut fleet = Fleet::new();
    let first = fleet.swap_hardware();
    let (joined, uncounted) = (fleet.1, fleet.add(5));
    let second = fleet.0[X].store.clone();
    fleet.inherit(&first);
    assert!(fleet.is_lost(&uncounted));
    fleet.replace_and_return_to(joined);
    fleet.put_back(X, &second, Lost);
    assert_eq!(fleet.play(3), 100, "a lost input is back");

    let counted = fleet.add(7);
    fleet.play(2);
    fleet.replace_and_return_to(joined);
    fleet.wipe(Kept);
    assert_eq!(fleet.play(3), 107);
    assert!(fleet.is_counted(&counted));
}

#[test]
fn a_key_that_both_machines_took_is_told_by_neither_taking_alone() {
    for is_counted in [false, true] {
        let input = by(5).key("k");
        let (mut fleet, first, original) = Fleet::replaced_after(&input);
        let second = fleet.offer(again(input.clone(), &first)).unwrap().receipt;
        if is_counted {
            fleet.play(1);
        }
        fleet.take_back(&original);
        assert_eq!(fleet.play(3), if is_counted { 105 } else { 100 });
        match fleet.track_key(&second) {
            Fate::Counted { .. } => assert!(is_counted, "no run has it"),
            fate => assert!(!is_counted && matches!(fate, Fate::Lost { .. }), "{fate:?}"),
        }
        assert_eq!(fleet.offer(input), Err(Refusal::Unsettled));
    }
}

#[test]
fn the_other_s_input_is_not_called_counted_in_the_next_season() {
    let mut fleet = Fleet::new();
    let original = fleet.swap_hardware();
    fleet.play(2);
    let mut other = fleet.add(5);
    fleet.play(1);
    fleet.wipe(Kept);
    fleet.recover();
    fleet.track(&mut other);
    fleet.take_back(&original);
    fleet.new_season();
    assert_eq!(fleet.play(3), 0);
    match fleet.fate(&other) {
        Fate::Counted { run } => assert_eq!(fleet.season_sum(run), 105),
        fate => assert!(matches!(fate, Fate::Unknown { .. })),
    }
}

#[test]
fn hardware_that_is_back_after_its_replacement_was_counted_lists_its_input_until_it_is_sent_again()
{
    let input = by(500).key("k");
    let (mut fleet, receipt, original) = Fleet::replaced_after(&input);
    fleet.take_back(&original);
    for _ in 0..2 {
        assert_eq!(fleet.play(3), 100);
        assert_eq!(fleet.dropped(), [Change::Add(500)]);
        fleet.wipe(Kept);
    }
    assert_eq!(fleet.offer(input.clone()), Err(Refusal::Unsettled));
    fleet.resend_dropped();
    for _ in 0..2 {
        assert!(fleet.offer(again(input.clone(), &receipt)).unwrap().repeat);
        assert_eq!((fleet.play(2), fleet.dropped()), (600, Vec::new()));
    }
}

#[test]
fn the_original_does_not_call_a_spare_s_input_lost() {
    let mut alone = Fleet::new();
    alone.swap_hardware();
    let early = alone.add(5);
    let mut fleet = Fleet::new();
    fleet.restart(X);
    fleet.play(3);
    assert!(!fleet.is_lost(&early));
    fleet.replace(true);
    fleet.put_back(X, &alone.0[X].store, Lost);
    assert_eq!(fleet.play(3), 105);
}

impl Fleet {
    /// Plays `runs` of which the `earlier` hardware, which is still up, hears nothing.
    fn play_without(&mut self, earlier: &mut Host, runs: usize) {
        for _ in 0..runs {
            let run = self.0.play_run(&mut ());
            let last = self.0.fleet().timing().slots_per_run;
            (0..=last).for_each(|slot| _ = earlier.advance(Time::At { run, slot }));
        }
    }
}

/// The replacement counts an input whose answer is lost. Returns that input's repeat, with the earlier
/// hardware back in its place, but with no word of the take-back.
fn unanswered_at_the_replacement() -> (Fleet, Input) {
    let (mut fleet, mut input) = (Fleet::new(), by(5).key("k"));
    let mut earlier = fleet.0[X].clone();
    fleet.swap_hardware();
    fleet.play_without(&mut earlier, 2);
    input.unanswered = Some(fleet.offer(input.clone()).unwrap().receipt.first_run);
    fleet.play_without(&mut earlier, 2);
    fleet.0[X] = earlier;
    (fleet, input)
}

#[test]
fn a_key_that_the_replacement_counted_counts_once_though_it_comes_to_hardware_that_never_stopped() {
    // The runs since the take-back, if that has begun.
    for runs in [Some(3), Some(0), None] {
        let (mut fleet, repeat) = unanswered_at_the_replacement();
        runs.inspect(|_| fleet.replace(false));
        (0..runs.unwrap_or(0)).for_each(|_| _ = fleet.play(1));
        let receipt = Receipt::unanswered(repeat.unanswered.unwrap());
        let answer = fleet.offer(repeat);
        assert!(runs < Some(3) || answer == Err(Refusal::Unsettled));
        if runs.is_none() {
            fleet.replace(false);
        }
        assert_eq!(fleet.play(3), 105);
        assert!(matches!(fleet.track_key(&receipt), Fate::Unknown { .. }));
        assert_eq!(fleet.dropped().len(), usize::from(answer.is_ok()));
    }
}

#[test]
fn a_key_that_both_machines_took_for_one_run_is_not_called_lost_once_counted() {
    for is_asked in [false, true] {
        let (mut fleet, input) = (Fleet::new(), by(5).key("k"));
        let unheard = fleet.offer(input.clone()).unwrap().receipt;
        let original = fleet.swap_hardware();
        let mut receipt = fleet.offer(input).unwrap().receipt;
        assert_eq!(receipt.first_run, unheard.first_run);
        assert_eq!(fleet.play(2), 105);
        if is_asked {
            fleet.track(&mut receipt);
        }
        fleet.take_back(&original);
        assert_eq!(fleet.play(3), 105);
        match fleet.track_key(&receipt) {
            Fate::Counted { .. } => {}
            fate => assert!(
                !is_asked && matches!(fate, Fate::Unknown { .. }),
                "{fate:?}"
            ),
        }
    }
}

/// What the third machine says of an input that the first took out of reach, `runs` after the second began.
fn fate_at_the_third_machine(runs: usize, restarts: bool) -> Fate {
    let mut fleet = Fleet::new();
    if restarts {
        fleet.restart(X);
    }
    let mut earlier = fleet.0[X].clone();
    fleet.swap_hardware();
    fleet.play_without(&mut earlier, runs);
    std::mem::swap(&mut fleet.0[X], &mut earlier);
    fleet.0.take_events();
    let shut_out = fleet.add(5);
    fleet.0[X] = earlier;
    fleet.0.take_events();
    let mut counted = fleet.add(20);
    fleet.play(2);
    fleet.swap_hardware();
    assert_eq!(fleet.play(3), 120);
    for _ in 0..2 {
        assert!(matches!(fleet.track(&mut counted), Fate::Counted { .. }));
    }
    fleet.fate(&shut_out)
}

#[test]
fn a_third_machine_does_not_call_counted_what_the_first_took_out_of_reach() {
    for (runs, restarts) in [(1, false), (1, true), (2, false), (2, true)] {
        let fate = fate_at_the_third_machine(runs, restarts);
        assert!(
            matches!(fate, Fate::Lost { .. } | Fate::Unknown { .. }),
            "{fate:?}"
        );
    }
}

#[test]
fn hardware_that_knows_of_its_successor_does_not_call_that_one_s_input_lost() {
    let mut alone = Fleet::new();
    alone.swap_hardware();
    let early = alone.add(5);
    let mut fleet = Fleet::new();
    let own = fleet.add(7);
    fleet.wipe(Lost);
    fleet.recover();
    let early = fleet.ask(&early, None).receipt;
    fleet.play(2);
    assert!(matches!(fleet.fate(&early), Fate::Waiting { .. }));
    assert!(matches!(fleet.fate(&own), Fate::Lost { .. }));
}

#[test]
fn a_third_machine_keeps_calling_counted_what_the_second_took_in_its_recovery() {
    let mut fleet = Fleet::new();
    fleet.swap_hardware();
    fleet.0.step(&mut ());
    let mut receipt = fleet.add(5);
    fleet.play(1);
    assert!(matches!(fleet.track(&mut receipt), Fate::Waiting { .. }));
    fleet.play(2);
    fleet.swap_hardware();
    assert_eq!(fleet.play(3), 105);
    for _ in 0..2 {
        assert!(matches!(fleet.track(&mut receipt), Fate::Counted { .. }));
    }
}

#[test]
fn a_rover_that_has_missed_a_season_takes_no_correction_from_the_next() {
    for is_new in [false, true] {
        let mut fleet = Fleet::new();
        let lost = fleet.add(-40);
        fleet.wipe(Lost);
        fleet.play(2);
        let mut unaware = fleet.0[X].clone();
        fleet.cut_off(true);
        fleet.new_season();
        fleet.play_without(&mut unaware, 3);
        fleet.0[X] = unaware;
        fleet.0.take_events();
        fleet.add(50);
        fleet
            .offer(if is_new {
                by(-40)
            } else {
                again(by(-40), &lost)
            })
            .unwrap();
        fleet.cut_off(false);
        fleet.new_epoch(1);
        assert_eq!(
            (fleet.play(3), fleet.dropped()),
            (50, vec![Change::Subtract(40)])
        );
    }
}

#[test]
fn an_unanswered_input_that_the_replacement_calls_lost_is_delivered_to_the_hardware_that_dropped_it()
 {
    let (mut fleet, input) = (Fleet::new(), by(5).key("k"));
    let mut delivery = Delivery::new((&input).into());
    delivery.unanswered(fleet.offer(input).unwrap().first_run);
    let original = fleet.swap_hardware();
    let advance = |fleet: &mut Fleet, delivery: &mut Delivery| {
        if let Some(receipt) = delivery.receipt().cloned() {
            return delivery.tracked(fleet.ask(&receipt, Some("k")));
        }
        let (epoch, run) = (fleet.0.fleet().epoch(), fleet.next_run());
        delivery.sending(Stamp { epoch, run });
        match fleet.offer(delivery.submission().try_into().unwrap()) {
            Ok(ack) => delivery.acknowledged(ack),
            Err(_) => delivery.unsettled(),
        }
    };
    advance(&mut fleet, &mut delivery);
    fleet.play(2);
    advance(&mut fleet, &mut delivery);
    assert!(matches!(delivery.fate(), Some(Fate::Lost { .. })));
    fleet.take_back(&original);
    for _ in 0..4 {
        fleet.play(2);
        advance(&mut fleet, &mut delivery);
    }
    assert!(matches!(delivery.fate(), Some(Fate::Counted { .. })));
    assert_eq!((fleet.play(1), fleet.dropped()), (105, Vec::new()));
}

#[test]
fn a_correction_that_is_lost_twice_stays_in_the_season_that_first_took_it() {
    let (mut fleet, input) = (Fleet::new(), by(-40).key("k"));
    let mut delivery = Delivery::new((&input).into());
    let first = fleet.offer(input).unwrap().receipt;
    fleet.wipe(Lost);
    fleet.new_season();
    fleet.add(50);
    fleet.play(3);
    // A machine that had missed the season took it again, and lost it too.
    let mut second = first.clone();
    second.first_run = fleet.next_run() - 1;
    for receipt in [first, second] {
        let fate = Fate::Lost {
            run: receipt.first_run,
        };
        delivery.tracked(Tracked {
            fate,
            receipt,
            resend: None,
        });
    }
    let resent = fleet.offer(delivery.submission().try_into().unwrap());
    assert_eq!(resent, Err(Refusal::SeasonClosed));
}

#[test]
fn a_spare_that_has_lost_its_log_in_a_new_season_vouches_for_no_resend() {
    for (is_counted_anew, has_recovered) in [(false, false), (false, true), (true, true)] {
        let input = by(500).key("k");
        let (mut fleet, receipt, original) = Fleet::replaced_after(&input);
        fleet.offer(again(input, &receipt)).unwrap();
        assert_eq!(fleet.play(1), 600);
        fleet.new_season();
        fleet.play(1 + usize::from(is_counted_anew));
        fleet.wipe(Lost);
        has_recovered.then(|| fleet.play(3));
        let (spare, its_store) = (fleet.0[X].node.inquiry(None), fleet.0[X].store.clone());
        fleet.take_back(&original);
        fleet.play(3);
        assert_eq!(fleet.dropped(), [Change::Add(500)]);
        let Host { node, store, .. } = &fleet.0[X];
        let told = quiet_mesh_core::Inquiry::was_counted_by_any(
            &receipt,
            &[(&node.inquiry(None), store), (&spare, &its_store)],
        );
        assert_eq!(told.unwrap(), None);
    }
}

#[test]
fn a_spare_s_input_with_the_same_key_and_another_amount_is_not_the_dropped_one() {
    let (mut fleet, receipt, original) = Fleet::replaced_after(&by(500).key("k"));
    fleet.offer(by(7).key("k")).unwrap();
    assert_eq!(fleet.play(1), 107);
    let (spare, its_store) = (fleet.0[X].node.inquiry(None), fleet.0[X].store.clone());
    fleet.take_back(&original);
    fleet.play(3);
    let Host { node, store, .. } = &fleet.0[X];
    let told = quiet_mesh_core::Inquiry::was_counted_by_any(
        &receipt,
        &[(&node.inquiry(None), store), (&spare, &its_store)],
    );
    assert_eq!(told.unwrap(), Some(false));
}
