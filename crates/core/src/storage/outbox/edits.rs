//! How one list differs from an earlier one.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

/// It is right for any two lists, and short if items have only been removed, changed in place or added at the end.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Edits<T> {
    /// By rising place in the earlier list: what stands there now, if anything.
    altered: Vec<(usize, Option<T>)>,
    added: Vec<T>,
}

impl<T: Clone + PartialEq> Edits<T> {
    /// An item keeps its `name` when it is changed in place.
    pub fn between<'a, Name: PartialEq>(
        [old, new]: [impl IntoIterator<Item = &'a T>; 2],
        name: impl Fn(&T) -> Name,
    ) -> Self
    where
        T: 'a,
    {
        let (mut new, mut altered) = (new.into_iter().peekable(), Vec::new());
        for (place, old) in old.into_iter().enumerate() {
            match new.next_if(|it| name(it) == name(old)) {
                Some(new) if new == old => {}
                new => altered.push((place, new.cloned())),
            }
        }
        let added = new.cloned().collect();
        Edits { altered, added }
    }

    /// Makes the later list of the earlier. None if `list` is too short to be that.
    pub fn apply<List>(self, list: &mut List) -> Option<()>
    where
        List: Default + Into<VecDeque<T>> + From<VecDeque<T>>,
    {
        let mut items: VecDeque<T> = core::mem::take(list).into();
        for (place, new) in self.altered.into_iter().rev() {
            match new {
                Some(new) => *items.get_mut(place)? = new,
                None => drop(items.remove(place)?),
            }
        }
        items.extend(self.added);
        *list = items.into();
        Some(())
    }
}

#[test]
fn edits_make_any_list_of_any_other() {
    // Every list of up to four items, with two names and two values.
    let lists = (0..=4).flat_map(|len| {
        let list = move |bits: u32| Vec::from_iter((0..len).map(|at| bits >> (2 * at) & 3));
        (0..1 << (2 * len)).map(list)
    });
    for old in lists.clone() {
        for new in lists.clone() {
            let mut made = old.clone();
            Edits::between([&old, &new], |it| it & 1).apply(&mut made);
            assert_eq!(made, new);
        }
    }
}
