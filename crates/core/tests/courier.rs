//! An announcement from one courier to another.

use quiet_mesh_core::{Class, Courier, Fountain, Keys, MAX_ANNOUNCEMENT_LEN, Serial, Slot, Timing};
use rand::prelude::*;

const LASTING: [u8; 32] = [7; 32];

fn timing() -> Timing {
    Timing::of(&Class::new(800, 100, 4, 30))
}

fn keys(epoch: u8) -> Keys {
    Keys::new(&[epoch; 32], 5)
}

fn fountain(epoch: Serial, bytes: &[u8]) -> Option<Fountain> {
    Some(Fountain::new(epoch, bytes).unwrap())
}

fn courier(id: u16, epoch: Serial, current: Option<Fountain>) -> Courier {
    Courier::new(timing(), id, 0, &LASTING, epoch, current)
}

/// The frames in one run that are pieces.
fn pieces(courier: &mut Courier, keys: &Keys, is_spare: bool) -> Vec<(Slot, Vec<u8>)> {
    let piece = |slot| {
        let mut frame = vec![0; timing().frame_len];
        (courier.frame(keys, slot, || is_spare, &mut frame)).then_some((slot, frame))
    };
    let slots = (0..timing().slots_per_run).step_by(201);
    slots.filter_map(piece).collect()
}

/// What `listener` makes of `frames` by the deadline, and how many that took.
fn gather(
    listener: &mut Courier,
    keys: &Keys,
    frames: &[(Slot, Vec<u8>)],
) -> Option<(Vec<u8>, usize)> {
    frames.iter().zip(1..).find_map(|((slot, frame), count)| {
        listener.hear(keys, *slot, frame);
        let pieces = listener.take_pieces(true)?;
        Some((pieces.decode()?, count))
    })
}

#[test]
fn any_pieces_of_about_its_length_give_an_announcement_back() {
    let mut rng = StdRng::seed_from_u64(1);
    for len in [1, 400, 5_000, MAX_ANNOUNCEMENT_LEN] {
        let bytes: Vec<u8> = (0..len).map(|_| rng.random()).collect();
        let mut sender = courier(0, 0, None);
        sender.pass_on(fountain(1, &bytes));
        assert!(pieces(&mut sender, &keys(0), false).is_empty());
        let mut frames = pieces(&mut sender, &keys(0), true);
        frames.shuffle(&mut rng);
        let (heard, count) = gather(&mut courier(1, 0, None), &keys(0), &frames).unwrap();
        // One frame in four is of the roll.
        assert!(
            heard == bytes && count <= len / (timing().frame_len - 48) * 2 + 8,
            "{count}"
        );
    }
}

#[test]
fn a_station_on_old_keys_hears_of_the_epoch_in_force_and_not_of_the_next() {
    let mut sender = courier(0, 2, fountain(2, b"second"));
    sender.pass_on(fountain(3, b"third"));
    let frames = pieces(&mut sender, &keys(2), true);
    let mut late = courier(1, 0, None);
    assert_eq!(gather(&mut late, &keys(0), &frames).unwrap().0, b"second");
    late.pass_on(fountain(2, b"second"));
    assert_eq!(gather(&mut late, &keys(0), &frames), None);
    let mut changed_over = courier(1, 2, None);
    assert_eq!(
        gather(&mut changed_over, &keys(2), &frames).unwrap().0,
        b"third"
    );
}

#[test]
fn what_the_lasting_key_opens_depends_on_nothing_that_a_station_holds() {
    let mut sender = courier(0, 2, fountain(2, b"second"));
    let public = pieces(&mut sender, &keys(2), false);
    assert!(!public.is_empty());
    sender.pass_on(fountain(3, b"third"));
    let mut all = pieces(&mut sender, &keys(2), true);
    all.retain(|(slot, _)| public.binary_search_by_key(slot, |it| it.0).is_ok());
    assert!(all == public);
    let other = pieces(&mut courier(1, 2, fountain(2, b"second")), &keys(2), false);
    assert!(
        public
            .iter()
            .zip(other)
            .all(|(a, b)| a.0 == b.0 && a.1 != b.1)
    );
}

#[test]
fn an_epoch_that_has_begun_waits_for_the_deadline_and_behind_no_false_one() {
    let mut late = courier(1, 0, None);
    let false_one = pieces(
        &mut courier(2, 0, fountain(Serial::MAX, &[0; 9_000])),
        &keys(0),
        false,
    );
    let true_one = pieces(&mut courier(0, 1, fountain(1, &[1; 400])), &keys(1), false);
    for (slot, frame) in false_one
        .iter()
        .zip(&true_one)
        .take(30)
        .flat_map(<[_; 2]>::from)
    {
        late.hear(&keys(0), *slot, frame);
        assert!(late.take_pieces(false).is_none());
    }
    let pieces = late.take_pieces(true).unwrap();
    assert_eq!(pieces.decode().unwrap(), [1; 400]);
}

#[test]
fn an_announcement_spreads_with_its_own_roll_until_another_takes_its_place() {
    let mut couriers = [0, 799].map(|id| courier(id, 0, None));
    let pass = |[from, to]: &mut [Courier; 2]| {
        let frames = pieces(from, &keys(0), true);
        gather(to, &keys(0), &frames).map(|it| it.0)
    };
    for (serial, bytes) in [(2, &b"first"[..]), (1, b"rival")] {
        couriers[0].pass_on(fountain(serial, bytes));
        couriers[0].answer_roll();
        assert_eq!(pass(&mut couriers).unwrap(), bytes);
        couriers[1].pass_on(fountain(serial, bytes));
        assert_eq!(couriers[1].has_answered(0), Some(false));
        assert_eq!(pass(&mut couriers), None);
        let answered = (0..800).filter(|&id| couriers[1].has_answered(id).unwrap());
        assert_eq!(Vec::from_iter(answered), [0]);
        couriers[1].answer_roll();
        couriers.reverse();
        pass(&mut couriers);
        couriers.reverse();
        assert_eq!(couriers[0].has_answered(799), Some(true));
    }
    couriers.iter_mut().for_each(|it| it.pass_on(None));
    assert_eq!(pass(&mut couriers), None);
}

#[test]
fn pieces_go_on_before_they_are_checked_and_false_ones_hold_up_no_checked_ones() {
    let frames_of = |id, bytes: &[u8]| {
        let mut sender = courier(id, 0, None);
        sender.pass_on(fountain(1, bytes));
        pieces(&mut sender, &keys(0), true)
    };
    let passed_on = |frames: &[(Slot, Vec<u8>)]| {
        let mut between = courier(2, 0, None);
        (frames.iter()).for_each(|(slot, frame)| between.hear(&keys(0), *slot, frame));
        pieces(&mut between, &keys(0), true)
    };
    let (true_one, false_one) = (frames_of(0, &[1; 900]), frames_of(1, &[2; 900]));
    let heard = gather(&mut courier(3, 0, None), &keys(0), &passed_on(&true_one));
    assert_eq!(heard.unwrap().0, [1; 900]);

    let (mut far, mut heard) = (courier(3, 0, None), Vec::new());
    for pair in passed_on(&false_one).into_iter().zip(true_one).take(100) {
        heard.extend(gather(&mut far, &keys(0), &<[_; 2]>::from(pair)).map(|it| it.0));
    }
    assert!(heard.contains(&vec![1; 900]) && heard[0] != [1; 900]);
}
