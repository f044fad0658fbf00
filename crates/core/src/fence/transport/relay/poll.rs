//! Whom a listener asks for their rows, in the window.
//!
//! Two rovers in one turn would show on the air. So the turns of a poll are given out once, in the echo before it,
//! and hold for no other. Whom they go to changes nothing that a post hears.

use alloc::vec::Vec;

use crate::fence::frames::Sign;

#[derive(Clone, Default, Hash)]
pub(super) struct Poll {
    /// Those whose rows it lacks, each with the polls in which it has likely had a turn.
    waiting: Vec<(Sign, u32)>,
    chosen: Vec<Sign>,
}

impl Poll {
    /// A rover that knocks is surely there, so it counts as never asked.
    pub fn add(&mut self, rover: Sign) {
        match self.waiting.iter_mut().find(|it| it.0 == rover) {
            Some((_, asked)) => *asked = 0,
            None => self.waiting.push((rover, 0)),
        }
    }

    pub fn note_heard(&mut self, rover: Sign) {
        self.waiting.retain(|it| it.0 != rover);
    }

    /// Gives the next poll to at `most` so many. The turns seldom reach the second half, which therefore keeps its
    /// place. One that does not answer goes behind all others, since it may have left.
    pub fn choose(&mut self, most: usize) {
        self.waiting.sort_by_key(|it| it.1);
        self.chosen = Vec::from_iter(self.waiting.iter().take(most).map(|it| it.0));
        (self.waiting.iter_mut().take(most / 2)).for_each(|it| it.1 += 1);
    }

    /// The rover that has each turn, over and over.
    pub fn chosen(&self) -> &[Sign] {
        &self.chosen
    }
}

#[test]
fn rovers_that_do_not_answer_hold_up_no_other() {
    let (mut poll, rover) = (Poll::default(), |it| Sign::new(it, 8, 0));
    (0..6).for_each(|it| poll.add(rover(it)));
    poll.choose(4);
    assert_eq!(poll.chosen(), [0, 1, 2, 3].map(rover));
    poll.note_heard(rover(1));
    poll.choose(4);
    assert_eq!(poll.chosen(), [2, 3, 4, 5].map(rover));
    poll.choose(4);
    assert_eq!(poll.chosen(), [4, 5, 2, 3].map(rover));
}
