//! The wire parser and the station's driver, fed what no sound channel would send.

use quiet_mesh_core::{Class, Plan, Slot, Time, Timing};
use quiet_mesh_radio::wire::{self, FromStation, Hello, PackedPlan, ToStation, WireError};
use quiet_mesh_radio::{Planning, PublicFleet};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

fn toy_fleet() -> PublicFleet {
    PublicFleet {
        timing: Timing {
            turnaround_slots: 1,
            timetable: None,
            stations: 4,
            frame_len: 8,
            block_slots: 64,
            slots_per_run: 256,
            slot_ns: 1,
            period_ns: 256,
            ..Timing::of(&Class::new(4, 2, 1, 3))
        },
        shift_ns: 0,
        id: [1; 32],
        fingerprint: [9; 32],
    }
}

fn plan(speak: &[u32]) -> Plan {
    Plan {
        transmit: vec![0b1010],
        listen: vec![!0b1010],
        speak: speak.into(),
        ranges: Vec::new(),
        muffled: vec![0b101],
        hearing: 54_000,
    }
}

fn unpacked(packed: &PackedPlan, block_slots: Slot) -> Result<Plan, WireError> {
    let mut plan = plan(&[60]);
    packed.check(block_slots)?;
    packed.unpack(&mut plan);
    Ok(plan)
}

fn bytes(message: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire::encode(message, &mut bytes);
    bytes
}

#[test]
fn messages_have_these_bytes() {
    let heard = bytes(&ToStation::Heard(300, &[7, 8]));
    assert_eq!(heard, [6, 0, 0, 0, 5, 0xac, 0x02, 2, 7, 8]);
    assert_eq!(bytes(&FromStation::Frame(None)), [2, 0, 0, 0, 2, 0]);
}

#[test]
fn an_oversized_message_is_refused_from_its_length_alone() {
    let (length, limit) = (1025, 1024);
    let refused = wire::decode::<FromStation>(&[1, 4, 0, 0], limit);
    assert_eq!(refused, Err(WireError::Oversized { length, limit }));
    assert_eq!(wire::decode::<FromStation>(&[0, 4, 0, 0], limit), Ok(None));
}

#[test]
fn only_playable_plans_unpack() {
    let sleepy = Plan {
        listen: vec![1],
        ..plan(&[3])
    };
    assert_eq!(unpacked(&sleepy.clone().into(), 64), Ok(sleepy));
    let ranged = |slots| Plan {
        ranges: (1000..).take(slots).collect(),
        ..plan(&[3])
    };
    assert_eq!(unpacked(&ranged(64).into(), 64), Ok(ranged(64)));
    assert!(unpacked(&ranged(63).into(), 64).is_err());
    let unpack = |speak, slots| unpacked(&plan(speak).into(), slots);
    assert_eq!(unpack(&[1, 3], 64), Ok(plan(&[1, 3])));
    assert_eq!(unpack(&[1, 3], 4), Ok(plan(&[1, 3])));
    assert!(unpack(&[1, 3], 128).is_err() && unpack(&[1, 3], 3).is_err());
    for speak in [&[3, 1][..], &[1, 1], &[2], &[65]] {
        assert!(unpack(speak, 64).is_err(), "{speak:?}");
    }
}

#[test]
fn mutated_messages_parse_or_fail_cleanly() {
    let hello = Hello {
        place: None,
        hardware: Default::default(),
        spot: None,
        station: 3,
        fleet: toy_fleet(),
        planning: Planning::Cued,
        boot: u64::MAX,
        returning: true,
        latest: Time::At { run: 9, slot: 64 },
        decided: Some(8),
        began: Some((8, std::time::Duration::from_secs(2))),
    };
    let samples = [
        bytes(&FromStation::Hello(wire::VERSION, hello.into())),
        bytes(&FromStation::Plan(Some(plan(&[1, 3]).into()))),
        bytes(&FromStation::Frame(Some(&[1; 8]))),
        bytes(&ToStation::Refused("no")),
        bytes(&ToStation::Heard(5, &[1; 8])),
    ];
    let (mut rng, mut plans, mut errors) = (StdRng::seed_from_u64(1), 0, 0);
    for round in 0..500_000 {
        let mut input = samples[round % samples.len()].clone();
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..input.len());
            match rng.random_range(0..4) {
                0 => input.insert(at, 0xff),
                1 => drop(input.remove(at)),
                _ => input[at] = rng.random(),
            }
        }
        errors +=
            usize::from(wire::decode::<ToStation>(&input, toy_fleet().max_message()).is_err());
        if let Ok(Some((FromStation::Plan(Some(packed)), used))) = wire::decode(&input, 100)
            && let Ok(plan) = unpacked(&packed, 64)
        {
            assert!(used <= input.len());
            assert!(
                plan.speak
                    .iter()
                    .all(|slot| plan.transmit[0] >> slot & 1 == 1)
            );
            plans += 1;
        }
    }
    assert!(plans > 1000 && errors > 1000);
}
