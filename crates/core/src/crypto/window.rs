//! The rows of the window for reports, as rovers seal them and find them again among the relays' sums.
//!
//! A row is a **label**, then ciphertext, then a tag. Relays XOR whole rows of one generation, so the label of a sum
//! says which rows are in it. The labels of a generation's rows are independent, and secret. So a relay can tell
//! whether a sum is news, but not whose rows it holds, nor how far any has come.
//!
//! Two copies of one rover would have one label for different bytes, which would garble every sum. So the last
//! [`CHECKS`] labels of a generation are nobody's, and each row adds those that its tag chooses.

use alloc::vec::Vec;

use super::keys::Key;
use super::seal::fill;
use super::short_siv::ShortSiv;
use crate::wire::echelon::Equation;
use crate::wire::sums::{CHECKS, Generations, LABEL_LEN, Span, Sums, WIDTH, ones};
use crate::{Slot, TAG_LEN};

const _: () = assert!(LABEL_LEN + crate::wire::SHORT_TAG_LEN == TAG_LEN);

/// That of one run. Relays lack its key.
pub(crate) struct WindowCipher {
    bodies: ShortSiv,
    labels_key: Key,
    generations: Generations,
}

impl WindowCipher {
    pub fn new(key: &Key, generations: Generations) -> WindowCipher {
        WindowCipher {
            bodies: ShortSiv::new(&key.derive(b"bodies")),
            labels_key: key.derive(b"labels"),
            generations,
        }
    }

    /// The row of the rover with this `number`. It is [`TAG_LEN`] longer than the `body`.
    pub fn seal(&self, number: u16, body: &[u8]) -> Vec<u8> {
        let mut row = vec![0; body.len() + TAG_LEN];
        row[LABEL_LEN..][..body.len()].copy_from_slice(body);
        self.bodies.seal(number.into(), 0, &mut row[LABEL_LEN..]);
        self.label(number, &mut row);
        row
    }

    /// Lets any bytes travel as that rover's row.
    pub fn label(&self, number: u16, row: &mut [u8]) {
        let (generation, place) = self.generations.of(number.into());
        let labels = self.labels(generation);
        let checks = ones(row[row.len() - 1].into()).map(|it| WIDTH - CHECKS + it);
        let label = checks.fold(labels[place], |label, it| label ^ labels[it]);
        row[..LABEL_LEN].copy_from_slice(&label.to_le_bytes());
    }

    /// The bodies of all rows that follow from the `sums` of a `generation`.
    pub fn open(&self, generation: usize, sums: &Sums) -> Vec<Vec<u8>> {
        let labels = echelon(self.labels(generation).into_iter());
        let places = echelon(sums.labels().map(|label| {
            let mut places = (label, 0);
            places.eliminate(|it| labels[it].as_ref());
            places.1
        }));
        // A sum with no place but checks is the difference between two copies of one rover.
        let mut differences = vec![0];
        for &(_, sums) in places[WIDTH - CHECKS..].iter().flatten() {
            differences.extend(Vec::from_iter(differences.iter().map(|it| it ^ sums)));
        }
        let mut bodies = Vec::new();
        for place in 0..WIDTH - CHECKS {
            let mut row = (1 << place, 0);
            let unknown = row.eliminate(|it| places[it].as_ref());
            if unknown.is_some_and(|it| it < WIDTH - CHECKS) {
                continue;
            }
            let number = self.generations.number(generation, place) as Slot;
            bodies.extend(differences.iter().filter_map(|it| {
                let mut row = sums.xor(row.1 ^ it);
                Some((self.bodies.open(number, 0, &mut row[LABEL_LEN..])?).to_vec())
            }));
        }
        bodies
    }

    fn labels(&self, generation: usize) -> Vec<u64> {
        let draws = (0..).flat_map(|nth| {
            let mut labels = [[0; LABEL_LEN]; WIDTH];
            let position = [generation as u64, nth, 0];
            fill(&self.labels_key, position, labels.as_flattened_mut());
            labels.map(u64::from_le_bytes)
        });
        let mut span = Span::default();
        Vec::from_iter(draws.filter(|&it| span.add(it)).take(WIDTH))
    }
}

/// Each equation is under its first unknown, with a bit for each of the `words` that are in it.
fn echelon(words: impl Iterator<Item = u64>) -> [Option<(u64, u64)>; WIDTH] {
    let mut known = [None; WIDTH];
    for (nth, word) in words.enumerate() {
        let mut equation = (word, 1 << nth);
        if let Some(first) = equation.eliminate(|it| known[it].as_ref()) {
            known[first] = Some(equation);
        }
    }
    known
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::mix::mix;

    fn cipher(key: u8) -> WindowCipher {
        WindowCipher::new(&Key([key; 32]), Generations::of_rovers(50))
    }

    /// Random sums of the `rows`, until they have this `rank`.
    fn mixed(rows: &[Vec<u8>], rank: usize) -> Sums {
        let (mut plain, mut mixed) = (Sums::default(), Sums::default());
        rows.iter().for_each(|it| assert!(plain.add(it)));
        for draw in (0..).map(|it| mix(1, it)) {
            mixed.add(&plain.xor(draw & plain.all()));
            if mixed.rank() == rank {
                break;
            }
        }
        mixed
    }

    #[test]
    fn rows_come_out_of_enough_sums_and_only_under_their_key() {
        let bodies = Vec::from_iter((0..40).map(|it| vec![it; 20]));
        let rows = Vec::from_iter((3..).zip(&bodies).map(|it| cipher(1).seal(it.0, it.1)));
        assert_eq!(cipher(1).open(0, &mixed(&rows, 40)), bodies);
        assert!(cipher(1).open(0, &mixed(&rows, 30)).is_empty());
        assert!(cipher(2).open(0, &mixed(&rows, 40)).is_empty());
    }

    #[test]
    fn copies_of_a_rover_and_filler_garble_no_row() {
        let bodies = Vec::from_iter((0..44).map(|it| vec![it; 20]));
        let seal = |it: &Vec<u8>| cipher(1).seal((it[0] % 40).into(), it);
        let mut rows = Vec::from_iter(bodies.iter().map(seal));
        rows.push(vec![9; 20 + TAG_LEN]);
        cipher(1).label(49, &mut rows[44]);
        let mut opened = cipher(1).open(0, &mixed(&rows, 45));
        opened.sort();
        assert_eq!(opened, bodies);
    }

    #[test]
    fn no_bit_of_a_label_shows_whose_row_it_is() {
        let label = |key| *cipher(key).seal(7, &[]).first_chunk().unwrap();
        let labels = Vec::from_iter((0..=u8::MAX).map(|it| u64::from_le_bytes(label(it))));
        for bit in 0..WIDTH {
            let set = labels.iter().filter(|&it| it >> bit & 1 == 1).count();
            assert!((96..160).contains(&set));
        }
    }
}
