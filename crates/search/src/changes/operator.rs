//! Signs changes as any copy of the operator's folder would: from what one station shows, and nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::{Signer, SigningKey};
use quiet_mesh_core::chain::{Electorate, Membership};
use quiet_mesh_core::change::Ancestors;
use quiet_mesh_core::{
    ANNOUNCEMENT_LAYOUT, Algorithm, Census, Charter, Enclosure, Fleet, KeyTree, Keys, Leaf,
    Readers, Recipient, Role, Run, Secrets, Serial, StationId, TableHistory, Trailer,
    insecure_secret, operator_secret, quorum_of, serial_of,
};

/// What a change does beside renewing the keys.
#[derive(Clone, Copy, Debug)]
pub(super) enum Change {
    Nothing,
    /// A rover retires, and a relay's place passes to new hardware.
    Theft(StationId),
    /// The same for hardware that is not stolen.
    #[cfg_attr(not(test), expect(dead_code))]
    Replace(StationId),
    /// Gives the vote to the fixed stations below this id.
    Force(StationId),
    /// Moves the runs to an unused part of the period, as a new timetable does.
    Move,
    Rest(u8),
    #[cfg_attr(not(test), expect(dead_code))]
    Season,
    /// Takes the vote from this fixed station, by a commit.
    #[cfg_attr(not(test), expect(dead_code))]
    Unvote(StationId),
}

/// An epoch that was signed.
pub(super) struct Signed {
    pub serial: Serial,
    pub parent: Option<Serial>,
    pub fleet: Arc<Fleet>,
    pub shift_ns: i64,
    #[cfg_attr(not(test), expect(dead_code))]
    pub is_theft: bool,
    /// Empty for the first.
    pub announcement: Vec<u8>,
    /// What its children are abridged by.
    pub common_text: Vec<u8>,
    /// The epoch that gave each id its hardware, and any in which that had no vote.
    pub memberships: Vec<Membership>,
    ancestors: Ancestors,
    readers: Readers,
    /// The id whose hardware has each leaf, unless that is shut out.
    leaves: Vec<Option<StationId>>,
    secret: [u8; 32],
}

pub(super) struct Operator {
    secret: [u8; 32],
    /// That of every later epoch.
    pub algorithm: Arc<dyn Algorithm>,
    /// All that any copy has signed. Stations look up here only what an announcement has told them.
    pub epochs: BTreeMap<Serial, Arc<Signed>>,
}

impl Operator {
    pub fn new(fleet: &Arc<Fleet>, seed: u64) -> Self {
        let mut readers = Readers::default();
        readers.lease(0, fleet.roles());
        let memberships = vec![Membership::default(); fleet.roles().len()];
        let charter = charter(fleet, fleet.roles(), &memberships);
        let first = Signed {
            serial: 0,
            parent: None,
            fleet: fleet.clone(),
            shift_ns: 0,
            is_theft: false,
            announcement: Vec::new(),
            common_text: charter.common_text(&[], &Default::default()),
            ancestors: Ancestors::default(),
            readers,
            leaves: (0..memberships.len() as StationId).map(Some).collect(),
            memberships,
            secret: insecure_secret(seed),
        };
        Operator {
            secret: operator_secret(&insecure_secret(seed)),
            algorithm: Arc::new(Census),
            epochs: [(0, Arc::new(first))].into(),
        }
    }

    /// The keys of the folder that `epoch` makes for station `id`.
    pub fn provision(&self, epoch: &Signed, id: StationId) -> (Keys, Recipient) {
        let (fleet, tree) = (&epoch.fleet, KeyTree::new(&self.secret));
        let forks = epoch.readers.forks(&tree, fleet.roles()[usize::from(id)]);
        let leaf = epoch.leaves.iter().position(|&it| it == Some(id));
        let recipient = Recipient {
            operator: SigningKey::from_bytes(&self.secret)
                .verifying_key()
                .to_bytes(),
            courier_key: self.secret.map(|it| !it),
            path: tree.path_keys(
                leaf.expect("it is let in") as Leaf,
                &forks,
                fleet.epoch() + 1,
            ),
        };
        let keys = self.keys(&epoch.secret, fleet);
        (keys.of_station(fleet, id), recipient)
    }

    fn keys(&self, secret: &[u8; 32], fleet: &Fleet) -> Keys {
        let keys = Keys::new(secret, fleet.link().start.run.saturating_sub(1));
        match fleet.fence() {
            Some(_) if fleet.epoch() == 0 => keys,
            Some(_) => keys
                .under(&self.secret)
                .with_row_key(&self.secret, fleet.table_history()),
            None => keys.unfenced(),
        }
    }

    /// The child of `parent` that has this `number`, and makes the `change` from `first_run`.
    pub fn sign(
        &mut self,
        parent: &Signed,
        (number, first_run): (u32, Run),
        change: Change,
    ) -> Arc<Signed> {
        let (issued_ms, mut roles) = (self.epochs.len() as u64, parent.fleet.roles().to_vec());
        let (mut shift_ns, mut rest) = (parent.shift_ns, parent.fleet.rest() as u8);
        let (mut memberships, mut leaves) = (parent.memberships.clone(), parent.leaves.clone());
        let (mut floor, mut season) = (parent.fleet.link().floor, parent.fleet.link().season);
        match change {
            Change::Nothing => {}
            Change::Theft(id) | Change::Replace(id) => {
                leaves
                    .iter_mut()
                    .for_each(|it| _ = it.take_if(|it| *it == id));
                if parent.fleet.is_rover(id) {
                    roles[usize::from(id)] = Role::Retired;
                } else {
                    memberships[usize::from(id)].since = number;
                    leaves.push(Some(id));
                }
            }
            Change::Force(first_gone) => {
                for it in &mut memberships[usize::from(first_gone)..] {
                    it.gap = it.gap.and(number, number + 1);
                }
                let left = (0..first_gone).filter(|&id| parent.fleet.may_vote(id));
                let quorum = quorum_of(left.count()) as u16;
                floor = Electorate {
                    epoch: number,
                    quorum,
                    ..floor
                };
            }
            Change::Move => shift_ns = -(issued_ms as i64),
            Change::Rest(runs) => rest = runs,
            Change::Season => season += 1,
            Change::Unvote(id) => {
                let gap = &mut memberships[usize::from(id)].gap;
                *gap = gap.and(number, number + 1);
            }
        }
        let charter = Charter {
            epoch: number,
            issued_ms,
            not_before: first_run,
            shift_ns,
            offset_ns: shift_ns,
            floor,
            season,
            ..charter(&parent.fleet, &roles, &memberships)
        };
        let fleet = charter.fleet(self.algorithm.clone(), parent.fleet.fence().cloned());
        let fleet = fleet.expect("a rover is left");
        let history = TableHistory::after(&parent.fleet, &fleet, [&self.secret; 2]);
        let trailer = Trailer {
            table_history: history.clone(),
            ancestors: parent.ancestors.and(parent.serial),
            rest,
            is_theft: matches!(change, Change::Theft(_)),
            is_forced: matches!(change, Change::Force(_)),
            ..Trailer::default()
        };
        let mut readers = parent.readers.clone();
        let role = |it: &Option<StationId>| it.map_or(Role::Retired, |id| roles[usize::from(id)]);
        readers.lease(number, &Vec::from_iter(leaves.iter().map(role)));
        let fleet = fleet.with_table_history(history).resting(rest, &[]);
        let secret = insecure_secret(u64::from_le_bytes(self.secret.as_chunks().0[0]) ^ issued_ms);
        let keys = self.keys(&secret, &fleet);
        let enclosure = Enclosure {
            key_id: issued_ms.to_string(),
            terrain_id: [0; 8],
            terrain_patch: None,
            secrets: Secrets::new(&KeyTree::new(&self.secret), number, &readers, &keys, None),
        };
        let content =
            postcard::to_extend(&(&charter, enclosure, &trailer), vec![ANNOUNCEMENT_LAYOUT]);
        let mut announcement = content.expect("plain data");
        announcement.extend(
            SigningKey::from_bytes(&self.secret)
                .sign(&announcement)
                .to_bytes(),
        );
        let signed = Arc::new(Signed {
            serial: serial_of(number, issued_ms),
            parent: Some(parent.serial),
            fleet,
            shift_ns,
            is_theft: trailer.is_theft,
            common_text: announcement.clone(),
            announcement,
            ancestors: trailer.ancestors,
            readers,
            memberships,
            leaves,
            secret,
        });
        self.epochs.insert(signed.serial, signed.clone());
        signed
    }

    /// Whether `later` is `earlier`, or descends from it.
    pub fn descends(&self, later: Serial, earlier: Serial) -> bool {
        std::iter::successors(Some(later), |it| self.epochs[it].parent).any(|it| it == earlier)
    }
}

fn charter(fleet: &Fleet, roles: &[Role], memberships: &[Membership]) -> Charter {
    let fixed = fleet.link().fixed.iter().map(|it| it.0);
    Charter {
        epoch: 0,
        issued_ms: 0,
        not_before: 0,
        shift_ns: 0,
        offset_ns: 0,
        season: 0,
        floor: fleet.link().floor,
        class: fleet.class().clone(),
        algorithms: vec!["census".into()],
        plain_fields: Vec::new(),
        kept_fields: Vec::new(),
        has_unknown_past: false,
        stations: Vec::from_iter(
            roles
                .iter()
                .copied()
                .zip(memberships.to_vec())
                .map(|it| (it, 1)),
        ),
        fixed: Vec::from_iter(fixed.map(|id| (id, memberships[usize::from(id)].clone()))),
    }
}
