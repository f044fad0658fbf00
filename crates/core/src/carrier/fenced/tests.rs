//! The committee by itself, since whole fleets seldom split it five ways.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::naming::Name;
use super::spread::{Spread, Text};
use crate::fleet::lengths::frames::COMMITTEE;
use crate::{Census, Class, Fleet, Role};

#[test]
fn one_motion_at_most_gets_a_majority_of_a_committee_that_drafts_five() {
    let fleet = Fleet::new(
        Class::new(1, 1, 0, 1),
        0,
        vec![Role::Rover],
        Arc::new(Census),
    )
    .unwrap();
    let majority = Name::of_binding(0b1111 << 32).majority();
    let mut endorsed_runs = 0;
    for seed in 0..2_000 {
        let (rng, mut endorsed) = (&mut SmallRng::seed_from_u64(seed), BTreeSet::new());
        let mut members: [Spread; COMMITTEE] = Default::default();
        for (place, member) in members.iter_mut().enumerate() {
            member.join(place, &Text::Motion(vec![place as u8]), 32);
        }
        // Any frame that was ever sent may arrive, at any member.
        let mut senders: Vec<Spread> = Vec::new();
        for _ in 0..30 {
            let member = &mut members[rng.random_range(0..COMMITTEE)];
            let sender = senders.get(rng.random_range(0..senders.len() + 2));
            match sender.and_then(|it| it.followed.zip(it.share(0, rng.random()))) {
                Some((proposal, (_, share))) => member.hear(&fleet, proposal, share),
                None => member.propose(&fleet, COMMITTEE),
            }
            senders.push(member.clone());
            endorsed.extend(member.digest().filter(|_| member.is_endorsed_by(majority)));
        }
        assert!(endorsed.len() <= 1, "seed {seed} endorsed two motions");
        endorsed_runs += endorsed.len();
    }
    assert!(endorsed_runs > 500, "{endorsed_runs}");
}
