//! The key that rovers have and relays lack.
//!
//! A change that shuts a rover out renews it, and its [`TableHistory`] has the old key under the new one. So a
//! rover opens every earlier row, however many changes it has missed, and a thief no later one.

use alloc::vec::Vec;

use fpe::ff1::FF1;

use super::keys::{Key, operators_row_key};
use super::numerals::{Numerals, SharedAes};
use super::seal::Cipher;
use super::stack::erasing_stack;
use crate::chain::Epoch;
use crate::fleet::hash;
use crate::fleet::table_history::ranges;
use crate::{Fleet, Keys, StationId, TAG_LEN, TableHistory};

pub(crate) struct RowKey {
    seed: Key,
    /// FF1 of NIST SP 800-38G adds no bit to a row. A pad would not either, but a copy of a rover would use
    /// it twice.
    blocks: FF1<SharedAes>,
    messages: Cipher,
}

/// A link has 16 bytes, so a row key has no more. This is `bytes` XOR those of a `pad`.
fn seed(bytes: &[u8; 16], pad: &[u8; 16]) -> Key {
    Key(core::array::from_fn(|at| match at {
        ..16 => bytes[at] ^ pad[at],
        _ => 0,
    }))
}

/// Where a new epoch gets the row key of its parent.
#[derive(Clone, Copy)]
pub enum ParentsKey<'a> {
    /// From the secret of the parent's operator.
    Operator(&'a [u8; 32]),
    /// From a rover that [has it](TableHistory::has_key_of), since that secret is lost.
    Rover(&'a Keys),
}

impl ParentsKey<'_> {
    fn row_key(self, salt: Option<[u8; 8]>) -> Option<Key> {
        match self {
            ParentsKey::Operator(secret) => Some(operators_row_key(secret, salt)),
            ParentsKey::Rover(keys) => keys.row_key(salt.is_some()),
        }
    }
}

impl TableHistory {
    /// Whether it has the row key of an `other` under the same operator.
    pub fn has_key_of(&self, other: &TableHistory) -> bool {
        self.start.map(|it| it.1) == other.start.map(|it| it.1)
    }

    /// That of `child`, given the secrets of the two epochs' `operators`.
    pub fn after(parent: &Fleet, child: &Fleet, operators: [&[u8; 32]; 2]) -> TableHistory {
        let (mut history, both) = (TableHistory::default(), [parent, child]);
        history.keep_layout(parent.epoch(), both.map(|it| (it.class(), it.algorithm())));
        history.follow(
            parent.table_history(),
            both.map(Fleet::link),
            (Some(ParentsKey::Operator(operators[0])), operators[1]),
        );
        history
    }

    /// Makes it that of `child`, whose `parent` has the `last`. Call [`Self::keep_layout`] first, and give the
    /// rovers their keys [`with_row_key`](Keys::with_row_key). An epoch by hand has a `new` operator's secret.
    /// Without the `old` row key the history starts again, and the relays need a rover's snapshot.
    pub fn follow(
        &mut self,
        last: &TableHistory,
        [parent, child]: [&Epoch; 2],
        (old, new): (Option<ParentsKey>, &[u8; 32]),
    ) {
        let mut layouts = core::mem::take(self).layouts;
        // Rivals that shut out different rovers must not share a key.
        let mut salt = hash(child).as_chunks().0[0];
        let Some(old) = old.filter(|_| !parent.fixed.is_empty() && !child.fixed.is_empty()) else {
            if !child.fixed.is_empty() {
                (self.groups, self.start) = (self.groups(child), Some((child.number, salt)));
            }
            return;
        };
        (self.groups, self.links) = (last.groups(parent), last.links.clone());
        let added = ranges(
            child
                .ids()
                .filter(|&id| usize::from(id) >= parent.rovers.ids()),
        );
        self.groups.extend((!added.is_empty()).then_some(added));
        layouts.retain(|it| it.0 == parent.number);
        self.layouts = [last.layouts.clone(), layouts].concat();
        let mut rovers = parent.rovers.iter().zip(child.rovers.iter());
        let is_kept = matches!(old, ParentsKey::Operator(old) if old == new)
            && rovers.all(|(was, is)| was.is_none() || was == is);
        match last.start.map(|it| it.1) {
            Some(before) if is_kept => salt = before,
            before => self.links.push(erasing_stack(|| {
                let new = seed(operators_row_key(new, Some(salt)).short(), &[0; 16]);
                let old = old.row_key(before).expect("a rover has the row key");
                let link = seed(old.short(), new.derive(b"link").short());
                (parent.number, *link.short())
            })),
        }
        self.start = Some((last.start.map_or(parent.number, |it| it.0), salt));
    }
}

impl RowKey {
    /// None at a relay.
    pub fn new(fleet: &Fleet, keys: &Keys) -> Option<RowKey> {
        erasing_stack(|| {
            let key = keys.row_key(fleet.table_history().start.is_some())?;
            Some(RowKey::of(seed(key.short(), &[0; 16])))
        })
    }

    fn of(seed: Key) -> RowKey {
        let blocks = FF1::new(seed.derive(b"blocks").short(), 2).expect("a valid radix");
        RowKey {
            blocks,
            messages: Cipher::new(&seed.derive(b"messages")),
            seed,
        }
    }

    /// The one that the fleet had in `epoch`.
    pub fn of_epoch(&self, fleet: &Fleet, epoch: u32) -> RowKey {
        let links = fleet.table_history().links.iter().rev();
        let earlier = |key: Key, it: &(u32, _)| seed(&it.1, key.derive(b"link").short());
        let links = links.take_while(|it| it.0 >= epoch);
        erasing_stack(|| RowKey::of(links.fold(self.seed.clone(), earlier)))
    }

    /// Tells it from any other, and gives nothing of it away.
    pub fn id(&self) -> [u8; 16] {
        *self.seed.derive(b"id").short()
    }

    /// A secret random number for each rover.
    pub fn lot(&self, id: StationId) -> [u8; 16] {
        *self.seed.derive(&id.to_le_bytes()).short()
    }

    /// Takes a `block` of three bytes or more.
    pub fn encipher(&self, tweak: &[u8], block: &[u8]) -> Vec<u8> {
        let sealed = self.blocks.encrypt(tweak, &Numerals::from_bytes(block));
        sealed.expect("long enough").bytes().collect()
    }

    pub fn decipher(&self, tweak: &[u8], block: &[u8]) -> Vec<u8> {
        let opened = self.blocks.decrypt(tweak, &Numerals::from_bytes(block));
        opened.expect("long enough").bytes().collect()
    }

    /// Equal messages of one `kind` give equal bytes, so several rovers can each send a part of one.
    pub fn seal(&self, kind: u64, mut message: Vec<u8>) -> Vec<u8> {
        message.extend([0; TAG_LEN]);
        self.messages.seal(kind, &mut message);
        message
    }

    pub fn open(&self, kind: u64, sealed: &[u8]) -> Option<Vec<u8>> {
        (self.messages.open(kind, &mut sealed.to_vec())).map(<[u8]>::to_vec)
    }
}
