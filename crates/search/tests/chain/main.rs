//! Every history of a few rovers under the core's rules for a chain of epochs, checked with stateright.
//!
//! The deep cases take three hours of one core: `cargo test -p quiet-mesh-search --test chain -- --ignored --nocapture`.

mod fleet;
mod operator;
mod search;
mod stalls;
mod story;

use fleet::Breach::*;
use rayon::prelude::*;
use search::Verdict::*;
use story::{Bounds, Broken::*};

/// Any rovers miss any run and any news.
const ROUGH: Bounds = Bounds {
    epochs: &[],
    ticks: 3,
    leads: &[0],
    hears_early: false,
    lost_stores: 0,
    loses_marks: false,
    images: 0,
    calm: None,
    broken: None,
};

const CALM: Bounds = Bounds {
    ticks: 10,
    leads: &[2],
    calm: Some(""),
    ..ROUGH
};

/// A test for each row, and the breach that each of its broken rules must give.
macro_rules! cases {
    (#[$mark:meta] $($name:ident: $base:ident $epochs:tt { $($bound:ident: $value:expr),* } $([$($rule:ident => $breach:pat),*])?)*) => {$(
        #[test]
        #[$mark]
        fn $name() {
            let bounds = Bounds { epochs: &$epochs, $($bound: $value,)* ..$base };
            assert_eq!(bounds.search(), Sound);
            $($(
                let found = Bounds { broken: Some($rule), ..bounds }.search();
                assert!(matches!(found, Breached($breach)), "{:?} gave {found:?}", $rule);
            )*)?
        }
    )*};
}

cases! {
    #[cfg(test)]
    many_are_added: ROUGH ["a", "abcd"] { ticks: 5 } [
        NoOldQuorum => TwoResults | RunUndone,
        NoSnapshotMeansOwnVoters => TwoResults | RunUndone,
        NewVotersNeedNotVote => TwoResults | RunUndone,
        VotersMoveUnproven => TwoResults | RunUndone
    ]
    two_are_replaced: ROUGH ["abcd", "abcD", "abCD"] { ticks: 4 } [
        AnyRosterMayFollow => NoConvergence
    ]
    one_is_replaced_and_an_image_put_back: ROUGH ["abcd", "abcD"] { images: 1 } [
        NewHardwareHasOldVotes => TwoResults | RunUndone
    ]
    a_second_change_overtakes_the_first: ROUGH ["a", "abc", "abcde"] {}
    the_period_grows: ROUGH ["abcd", "abcd+"] { ticks: 5 } [
        EndorsementsAreForgotten => TwoResults | RunUndone,
        BeaconKeepsTheEpochsCalendar => NoConvergence,
        BeaconNonceIsTheRun => NonceUsedTwice
    ]
    the_period_grows_and_stores_are_lost: ROUGH ["abcd", "abcd+"] { lost_stores: 2, loses_marks: true } [
        BehindRoversCount => TwoResults | RunUndone,
        UnmarkedRoversCount => TwoResults | RunUndone,
        MarksGoBackWithStores => TwoResults | RunUndone
    ]
    stores_are_lost_at_a_change_on_a_false_word: ROUGH ["abcd", "abcd", "abcd?"] { lost_stores: 2 } [
        EntriesAreForgotten => TwoResults | RunUndone
    ]
    a_season_is_cancelled: ROUGH ["abcd", "abcd*", "abcd"] { leads: &[0, 1], hears_early: true } [
        SeasonsFall => SeasonFell
    ]
    an_era_begins_and_the_others_come_back: ROUGH ["abcd", "a!", "abcd"] { ticks: 4 } [
        ErasAreEqual => RunUndone
    ]
    a_release_has_left_a_take_back_half_done: ROUGH ["abcd", "abcD~", "abcd~"] { images: 1 } [
        ReleasedEpochsNeedOwnQuorum => TwoResults | RunUndone
    ]
    a_replacement_is_undone: ROUGH ["abcd", "abcD", "abcd"] { images: 1 } [
        ReturningHardwareHasAllVotes => TwoResults | RunUndone
    ]
    no_run_is_lost_to_rovers_in_crates: CALM ["abcd", "abcdefg", "abcefg"] { calm: Some("efg") } [
        VotersMoveAtOnce => RunLost,
        VotersMoveAtABareQuorum => RunLost
    ]
}

cases! {
    #[ignore = "deep"]
    deep_a_second_change_and_an_image: ROUGH ["ab", "abcd", "abcD"] { images: 1, ticks: 4 } [
        SecondChangeAtOnce => TwoResults | RunUndone
    ]
    deep_a_false_word_of_the_operator_costs_no_result: ROUGH ["abcd", "abcD+", "abCD?"] { ticks: 5 } [
        NoOldQuorum => TwoResults | RunUndone
    ]
    deep_a_doubling_is_undone_in_two_steps: ROUGH ["ab", "abcd", "abc"] { ticks: 5 }
    deep_three_periods: ROUGH ["abcd", "abcd+", "abcd"] { ticks: 6, leads: &[0, 1] }
    deep_a_period_grows_and_every_store_is_lost: ROUGH ["abcd", "abcD+"] { lost_stores: 4, loses_marks: true }
    deep_lost_stores_and_an_image: ROUGH ["abcd", "abcD+"] { lost_stores: 2, images: 1 }
    deep_five_rovers_and_early_news: ROUGH ["abcde", "abcdE", "abcDE"] { leads: &[0, 1], hears_early: true }
    deep_two_eras: ROUGH ["abcd", "ab!", "cd!", "abcd"] {}
    deep_an_epoch_after_a_release: ROUGH ["abcd", "abcD~", "abCD"] { ticks: 4, images: 1 }
}

#[test]
fn a_number_that_is_given_twice_gives_two_results() {
    let mut bounds = ROUGH;
    (bounds.epochs, bounds.ticks) = (&["abcd", "abcD", "abCd"], 4);
    bounds.broken = Some(NumberGivenTwice);
    assert!(matches!(bounds.search(), Breached(TwoResults | RunUndone)));
}

#[test]
#[ignore = "deep"]
fn deep_any_epoch_after_any_other() {
    const EPOCHS: [&str; 9] = [
        "abcd", "abcD", "abCd", "abc", "abcde", "abcdef", "abcd+", "abcD*+", "ab!",
    ];
    let pairs = EPOCHS
        .iter()
        .flat_map(|&a| EPOCHS.map(|b| &*vec!["abcd", a, b].leak()));
    let faults = [(4, 0, 0), (3, 1, 0), (3, 0, 1)];
    let all = pairs.flat_map(|epochs| {
        faults.map(|(ticks, lost_stores, images)| Bounds {
            epochs,
            ticks,
            lost_stores,
            images,
            ..ROUGH
        })
    });
    let verdicts: Vec<_> = all.par_bridge().map(Bounds::search).collect();
    assert!(verdicts.iter().all(|it| matches!(it, Sound | Idle)));
    assert!(2 * verdicts.iter().filter(|&it| *it == Sound).count() > verdicts.len());
}
