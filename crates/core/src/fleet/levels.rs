//! The law of levels, under which exactly one of n contenders speaks equally often for every n.
//!
//! At level p that chance is n p (1-p)^(n-1). The integral of n (1-p)^(n-1) over [0, 1] is 1, and
//! Gauss's rule with k nodes takes it exactly up to n = 2k, and closely up to about k². So the
//! levels are the nodes, each drawn in proportion to its weight over p.

use alloc::vec::Vec;
use core::f64::consts::PI;

/// One value of the level of an open aperture.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ContentionLevel {
    /// How often it is drawn.
    pub share: f64,
    /// The probability with which each contender then speaks.
    pub probability: f64,
}

/// The law for up to about `crowd` contenders.
pub(crate) fn law(crowd: usize) -> Vec<ContentionLevel> {
    let nodes = (crowd * 3 / 2).isqrt().max(7) + 1;
    let mut levels: Vec<_> = (0..nodes).map(|root| node(nodes, root)).collect();
    let total: f64 = levels.iter().map(|level| level.share).sum();
    levels.iter_mut().for_each(|level| level.share /= total);
    levels
}

/// Finds a root of a Legendre polynomial by Newton's method. The share is not yet scaled.
fn node(degree: usize, root: usize) -> ContentionLevel {
    let n = degree as f64;
    let (mut x, mut slope) = (libm::cos(PI * (root as f64 + 0.75) / (n + 0.5)), 0.0);
    for _ in 0..8 {
        let (mut below, mut value) = (1.0, x);
        for k in (2..=degree).map(|k| k as f64) {
            (below, value) = (value, ((2.0 * k - 1.0) * x * value - (k - 1.0) * below) / k);
        }
        slope = n * (x * value - below) / (x * x - 1.0);
        x -= value / slope;
    }
    let probability = (1.0 - x) / 2.0;
    ContentionLevel {
        share: 1.0 / ((1.0 - x * x) * slope * slope * probability),
        probability,
    }
}
