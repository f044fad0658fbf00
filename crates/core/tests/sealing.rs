//! The keys' ratchet and the seal on frames.

use std::sync::Arc;

use quiet_mesh_core::{Census, Class, Fleet, Keys, MAX_RUN_JUMP, Role, Seal, TAG_LEN};

const SLOT: u64 = 1 << 40;

fn fleet(epoch: u32, last_role: Role) -> Arc<Fleet> {
    let roles = vec![Role::Rover, Role::Rover, last_role];
    Fleet::new(Class::new(3, 2, 1, 2), epoch, roles, Arc::new(Census)).unwrap()
}

fn keys_at(run: u64) -> Keys {
    let mut keys = Keys::new(&[9; 32], 5);
    assert!(keys.advance_to(run));
    keys
}

fn sealed() -> [u8; 24] {
    let mut frame = *b"8 bytes!................";
    let seal = Seal::new(&fleet(0, Role::Rover), &keys_at(6)).unwrap();
    seal.seal(SLOT, &mut frame);
    frame
}

#[test]
fn a_frame_opens_only_in_its_own_slot_run_and_fleet() {
    let opens = |fleet: &Fleet, run, slot| {
        let seal = Seal::new(fleet, &keys_at(run)).unwrap();
        seal.open(slot, &mut sealed()).map(<[u8]>::to_vec)
    };
    let own = fleet(0, Role::Rover);
    assert_eq!(opens(&own, 6, SLOT), Some(b"8 bytes!".to_vec()));
    assert_eq!(opens(&own, 6, 0), None);
    assert_eq!(opens(&own, 7, SLOT), None);
    assert_eq!(opens(&fleet(1, Role::Rover), 6, SLOT), None);
    assert_eq!(opens(&fleet(0, Role::Retired), 6, SLOT), None);
}

/// Many stations speak in one slot. A cipher with one keystream for a nonce would fail this.
#[test]
fn frames_of_one_slot_do_not_show_where_they_agree() {
    let seal = Seal::new(&fleet(0, Role::Rover), &keys_at(6)).unwrap();
    let [first, second] = [0, 1].map(|last_byte| {
        let mut frame = [0; 100 + TAG_LEN];
        frame[99] = last_byte;
        seal.seal(7, &mut frame);
        frame
    });
    let equal_bytes = first.iter().zip(second).filter(|&(&a, b)| a == b).count();
    assert!(equal_bytes < 10, "{equal_bytes}");
}

#[test]
fn keys_only_move_forward() {
    let mut keys = keys_at(6);
    let later = keys.schedule_key(9);
    assert_ne!(later, keys.schedule_key(8));
    assert!(keys.advance_to(9));
    assert_eq!(keys.schedule_key(9), later);
    assert_eq!(keys.schedule_key(8), None);
    assert!(!keys.advance_to(8));
    assert!(!keys.advance_to(10 + MAX_RUN_JUMP));
    assert_eq!(keys, keys_at(9));
}

#[test]
fn keys_without_a_seal_give_the_schedule_alone() {
    let keys = keys_at(6).without_seal();
    assert_eq!(keys.schedule_key(7), keys_at(6).schedule_key(7));
    assert!(Seal::new(&fleet(0, Role::Retired), &keys).is_none());
}

#[test]
fn keys_cannot_be_printed() {
    assert_eq!(format!("{:?}", keys_at(6)), "Keys { run: 6, .. }");
}
