//! Leaves out of an announcement whatever it shares with an earlier one, which every station
//! that hears it holds. The signature is the whole one's, so a false abridgement restores to nothing valid.

use alloc::vec::Vec;
use core::ops::Range;

use memchr::memmem;

use super::fountain::MAX_ANNOUNCEMENT_LEN;

/// Stands where an announcement has its layout.
const ABRIDGED: u8 = 0;

/// A shorter passage costs less than saying where it is.
const LEAST_SHARED: usize = 8;

/// New bytes, and then a passage of the known ones.
type Part<'a> = (&'a [u8], Range<usize>);

/// The shortest form of `whole` for those who hold the `known` bytes. All stations must get the same.
pub fn abridge(whole: &[u8], known: &[u8]) -> Vec<u8> {
    let (mut parts, mut told, mut at) = (Vec::<Part>::new(), 0, 0);
    while let Some(start) = whole.get(at..at + LEAST_SHARED) {
        let passage = |from: usize| {
            let pairs = known[from..].iter().zip(&whole[at..]);
            from..from + pairs.take_while(|(a, b)| a == b).count()
        };
        match (memmem::find_iter(known, start).map(passage)).max_by_key(Range::len) {
            Some(shared) => {
                parts.push((&whole[told..at], shared.clone()));
                at += shared.len();
                told = at;
            }
            None => at += 1,
        }
    }
    parts.push((&whole[told..], 0..0));
    let short = postcard::to_extend(&parts, vec![ABRIDGED]).ok();
    (short.filter(|it| it.len() < whole.len())).unwrap_or_else(|| whole.into())
}

/// The reverse, for bytes that anybody may have sent.
pub fn unabridge(heard: &[u8], known: &[u8]) -> Option<Vec<u8>> {
    let Some(parts) = heard.strip_prefix(&[ABRIDGED]) else {
        return Some(heard.into());
    };
    let (count, mut rest) = postcard::take_from_bytes::<usize>(parts).ok()?;
    let mut whole = Vec::new();
    for _ in 0..count {
        let ((new, shared), after) = postcard::take_from_bytes::<Part>(rest).ok()?;
        whole.extend(new.iter().chain(known.get(shared)?));
        rest = (whole.len() <= MAX_ANNOUNCEMENT_LEN).then_some(after)?;
    }
    Some(whole)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn an_abridgement_is_as_long_as_the_edits_and_a_false_one_restores_to_nothing_long() {
        let mut rng = StdRng::seed_from_u64(1);
        for edits in 0..40 {
            let known = Vec::from_iter((&mut rng).random_iter::<u8>().take(9_000));
            let mut whole = known.clone();
            for _ in 0..edits {
                let at = rng.random_range(0..8_000);
                whole.splice(at..at + rng.random_range(0..20), rng.random::<[u8; 10]>());
            }
            let mut short = abridge(&whole, &known);
            assert!(short.len() <= 12 + 18 * edits);
            assert_eq!(unabridge(&short, &known), Some(whole));
            short.pop();
            assert_eq!(unabridge(&short, &known), None);
        }
        let bomb: Vec<Part> = vec![(&[], 0..9_000); 8];
        let bomb = postcard::to_extend(&bomb, vec![ABRIDGED]).unwrap();
        assert_eq!(unabridge(&bomb, &[1; 9_000]), None);
    }
}
