//! Signs changes as any copy of the operator's folder would: from what one station shows, and nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::{Signer, SigningKey};
use quiet_mesh_core::chain::Membership;
use quiet_mesh_core::change::Ancestors;
use quiet_mesh_core::{
    ANNOUNCEMENT_LAYOUT, Census, Charter, Enclosure, Fleet, KeyTree, Keys, Readers, Recipient,
    Role, Run, Secrets, Serial, StationId, TableHistory, Trailer, insecure_secret, operator_secret,
    serial_of,
};

/// What a change does beside renewing the keys.
#[derive(Clone, Copy, Debug)]
pub(super) enum Change {
    Nothing,
    Theft(StationId),
    /// Moves the runs to an unused part of the period, as a new timetable does.
    Move,
    Rest(u8),
}

/// An epoch that was signed.
pub(super) struct Signed {
    pub serial: Serial,
    pub parent: Option<Serial>,
    pub fleet: Arc<Fleet>,
    pub shift_ns: i64,
    /// Empty for the first.
    pub announcement: Vec<u8>,
    /// What its children are abridged by.
    pub common_text: Vec<u8>,
    ancestors: Ancestors,
    readers: Readers,
}

pub(super) struct Operator {
    seed: u64,
    secret: [u8; 32],
    /// All that any copy has signed. Stations look up here only what an announcement has told them.
    pub epochs: BTreeMap<Serial, Arc<Signed>>,
}

impl Operator {
    pub fn new(fleet: &Arc<Fleet>, seed: u64) -> Self {
        let mut readers = Readers::default();
        readers.lease(0, fleet.roles());
        let charter = charter(fleet, fleet.roles());
        let first = Signed {
            serial: 0,
            parent: None,
            fleet: fleet.clone(),
            shift_ns: 0,
            announcement: Vec::new(),
            common_text: charter.common_text(&[]),
            ancestors: Ancestors::default(),
            readers,
        };
        Operator {
            seed,
            secret: operator_secret(&insecure_secret(seed)),
            epochs: [(0, Arc::new(first))].into(),
        }
    }

    /// The first epoch's keys of station `id`.
    pub fn provision(&self, id: StationId) -> (Keys, Recipient) {
        let (first, tree) = (&self.epochs[&0], KeyTree::new(&self.secret));
        let forks = first
            .readers
            .forks(&tree, first.fleet.roles()[usize::from(id)]);
        let recipient = Recipient {
            operator: SigningKey::from_bytes(&self.secret)
                .verifying_key()
                .to_bytes(),
            courier_key: self.secret.map(|it| !it),
            path: tree.path_keys(id, &forks, 1),
        };
        let keys = Keys::new(&insecure_secret(self.seed), 0);
        (keys.of_station(&first.fleet, id), recipient)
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
        match change {
            Change::Nothing => {}
            Change::Theft(id) => roles[usize::from(id)] = Role::Retired,
            Change::Move => shift_ns = issued_ms as i64,
            Change::Rest(runs) => rest = runs,
        }
        let charter = Charter {
            epoch: number,
            issued_ms,
            first_run,
            shift_ns,
            offset_ns: shift_ns,
            ..charter(&parent.fleet, &roles)
        };
        let fleet = charter.fleet(Arc::new(Census), parent.fleet.fence().cloned());
        let fleet = fleet.expect("a rover is left");
        let history = TableHistory::after(&parent.fleet, &fleet, [&self.secret; 2]);
        let trailer = Trailer {
            table_history: history.clone(),
            ancestors: parent.ancestors.and(parent.serial),
            rest,
            is_theft: matches!(change, Change::Theft(_)),
            ..Trailer::default()
        };
        let mut readers = parent.readers.clone();
        readers.lease(number, &roles);
        let keys = Keys::new(&insecure_secret(self.seed ^ issued_ms << 40), first_run - 1);
        let keys = match parent.fleet.fence() {
            Some(_) => keys
                .under(&self.secret)
                .with_row_key(&self.secret, &history),
            None => keys.unfenced(),
        };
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
            fleet: fleet.with_table_history(history).resting(rest),
            shift_ns,
            common_text: announcement.clone(),
            announcement,
            ancestors: trailer.ancestors,
            readers,
        });
        self.epochs.insert(signed.serial, signed.clone());
        signed
    }

    /// Whether `later` is `earlier`, or descends from it.
    pub fn descends(&self, later: Serial, earlier: Serial) -> bool {
        std::iter::successors(Some(later), |it| self.epochs[it].parent).any(|it| it == earlier)
    }
}

fn charter(fleet: &Fleet, roles: &[Role]) -> Charter {
    Charter {
        epoch: 0,
        issued_ms: 0,
        first_run: 0,
        shift_ns: 0,
        offset_ns: 0,
        season: 0,
        floor: fleet.link().floor,
        class: fleet.class().clone(),
        algorithms: vec!["census".into()],
        plain_fields: Vec::new(),
        kept_fields: Vec::new(),
        has_unknown_past: false,
        stations: Vec::from_iter(roles.iter().map(|&it| ((it, Membership::default()), 1))),
        fixed: Vec::new(),
    }
}
