//! A likelihood test on events, such as that a post heard anything, given what of the fence is down.
//!
//! Where a relay's failure lays ground bare, one frame there is proof of a rover, and silence is
//! proof of none. That happens in a few runs of a hundred, which a fitted line barely notices.

use std::collections::BTreeMap;

use quiet_mesh_core::StationId;
use statrs::function::beta::ln_beta;

use super::table::{Feature, Table};
use crate::features::Failure;
use crate::learn::{column, median};

/// The odds, before training, that an event's chance differs between the meshes in some context.
const PRIOR_ODDS: f64 = 0.03;
/// The runs that the belief in any one chance is worth before training. Few, since a proof is sure.
const PRIOR_RUNS: f64 = 0.5;

/// A relay in range of the posts that fails, and whether unannounced. None: all are up.
type Context = Option<(StationId, bool)>;

/// For each mesh, the runs without the event and with it.
type Tally = [[f64; 2]; 2];

/// The log-odds for mesh B in each unseen run.
pub(super) fn log_odds(features: &[Feature], training: &Table, unseen: &Table) -> Vec<f64> {
    let mut odds = vec![0.0; unseen.failures.len()];
    for (event, feature) in features.iter().enumerate() {
        let posts = &feature.posts[..];
        // A post's rate becomes an event too: that it is over the usual.
        let over = match feature.is_logarithm && posts.len() == 1 {
            true => median(column(&training.readings, event)),
            false if feature.is_event => 0.0,
            false => continue,
        };
        let mut tallies: BTreeMap<Context, Tally> = BTreeMap::new();
        let runs = column(&training.readings, event).iter();
        for (row, (&value, failures)) in runs.zip(&training.failures).enumerate() {
            let mesh = 2 * row / training.failures.len();
            for context in contexts(failures, posts) {
                tallies.entry(context).or_default()[mesh][usize::from(value > over)] += 1.0;
            }
        }
        let weights: BTreeMap<Context, [f64; 2]> =
            tallies.into_iter().map(|it| (it.0, weigh(it.1))).collect();
        let runs = column(&unseen.readings, event).iter().zip(&unseen.failures);
        for (odds, (&value, failures)) in odds.iter_mut().zip(runs) {
            let known = contexts(failures, posts).filter_map(|it| weights.get(&it));
            *odds += known.map(|it| it[usize::from(value > over)]).sum::<f64>();
        }
    }
    odds
}

fn contexts(failures: &[Failure], posts: &[usize]) -> impl Iterator<Item = Context> {
    // One post's failures are enough, and count no station twice.
    let last = posts[posts.len() - 1];
    let near = failures.iter().filter(move |it| it.post == last);
    let mut near = near.map(|it| Some((it.station, it.is_sudden))).peekable();
    let all_up = near.peek().is_none().then_some(None);
    near.chain(all_up)
}

/// The log-odds for B without the event and with it, allowing that the meshes may not differ.
fn weigh([a, b]: Tally) -> [f64; 2] {
    let both = [a[0] + b[0], a[1] + b[1]];
    let prior = both.map(|runs| PRIOR_RUNS * (runs + 0.5) / (both[0] + both[1] + 1.0));
    let fit = |runs: [f64; 2]| {
        ln_beta(runs[0] + prior[0], runs[1] + prior[1]) - ln_beta(prior[0], prior[1])
    };
    let same = 1.0 / (1.0 + PRIOR_ODDS * (fit(a) + fit(b) - fit(both)).exp());
    [0, 1].map(|outcome| {
        let chance =
            |runs: [f64; 2]| (runs[outcome] + prior[outcome]) / (runs[0] + runs[1] + PRIOR_RUNS);
        let [a, b] = [a, b].map(|own| same * chance(both) + (1.0 - same) * chance(own));
        (b / a).ln()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_proofs_weigh_much_and_like_rates_little() {
        let [silence, frame] = weigh([[6.0, 0.0], [0.0, 6.0]]);
        assert!(silence < -2.0 && frame > 2.0, "{silence} {frame}");
        let alike = weigh([[240.0, 260.0], [262.0, 238.0]]);
        assert!(alike.iter().all(|it| it.abs() < 0.01), "{alike:?}");
    }
}
