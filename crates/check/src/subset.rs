//! Whether some choice of doubtful inputs explains a sum.

use std::collections::HashMap;

/// The most distinct partial sums that are tracked before only the bounds are tested.
const MAX_SUMS: usize = 1 << 14;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Explanation {
    Impossible,
    /// Too many choices to try, and the target lies between the least and the most.
    WithinBounds,
    /// For each term, whether every fitting choice takes it (true) or leaves it (false).
    Exact(Vec<Option<bool>>),
}

/// Which subsets of `terms` add up to `target`.
pub(crate) fn explain(terms: &[i128], target: i128) -> Explanation {
    let mut least: i128 = terms.iter().filter(|&&term| term < 0).sum();
    let mut most: i128 = terms.iter().filter(|&&term| term > 0).sum();
    if !(least..=most).contains(&target) {
        return Explanation::Impossible;
    }
    // Largest first, so that the bounds on what is left prune early.
    let mut order: Vec<usize> = (0..terms.len()).collect();
    order.sort_by_key(|&index| -terms[index].abs());
    // Each partial sum maps to what all the choices that reach it have in common.
    let mut sums: HashMap<i128, Vec<Option<bool>>> = HashMap::from([(0, vec![None; terms.len()])]);
    for index in order {
        let term = terms[index];
        least -= term.min(0);
        most -= term.max(0);
        let mut next: HashMap<i128, Vec<Option<bool>>> = HashMap::new();
        for (sum, choices) in sums {
            for (sum, taken) in [(sum, false), (sum + term, true)] {
                if (least..=most).contains(&(target - sum)) {
                    let mut choices = choices.clone();
                    choices[index] = Some(taken);
                    let shared = next.entry(sum).or_insert_with(|| choices.clone());
                    for (shared, choice) in shared.iter_mut().zip(choices) {
                        *shared = shared.filter(|&shared| Some(shared) == choice);
                    }
                }
            }
        }
        if next.len() * terms.len().div_ceil(16) > MAX_SUMS {
            return Explanation::WithinBounds;
        }
        sums = next;
    }
    sums.remove(&target)
        .map_or(Explanation::Impossible, Explanation::Exact)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_what_every_fitting_choice_shares() {
        let exact = |choices: &[Option<bool>]| Explanation::Exact(choices.to_vec());
        assert_eq!(explain(&[], 0), exact(&[]));
        assert_eq!(explain(&[5, 3], 4), Explanation::Impossible);
        assert_eq!(explain(&[5, -3], 2), exact(&[Some(true), Some(true)]));
        assert_eq!(explain(&[3, 100, 3], 3), exact(&[None, Some(false), None]));
    }

    #[test]
    fn falls_back_to_bounds_on_too_many_choices() {
        let terms: Vec<i128> = (0..200).map(|i| 1_000_000 + i * i * i).collect();
        let all: i128 = terms.iter().sum();
        assert_eq!(explain(&terms, all / 2), Explanation::WithinBounds);
        assert_eq!(explain(&terms, all + 1), Explanation::Impossible);
        assert_eq!(explain(&terms, all - 1), Explanation::Impossible);
    }
}
