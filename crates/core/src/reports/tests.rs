use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::reporter::{ANSWERS, KEPT_RECORDS};
use super::*;
use crate::{Census, Class, Fleet, Role, Run, StationId};

fn fleet(rovers: usize, bytes: usize) -> Arc<Fleet> {
    let mut class = Class::new(rovers, 2, 1, rovers - 1);
    class.reports = bytes;
    Fleet::new(class, 0, vec![Role::Rover; rovers], Arc::new(Census)).unwrap()
}

fn camp() -> CampKey {
    CampKey::from_bytes(&[1; 32]).unwrap()
}

fn rover(id: StationId, seed: u8) -> Reporter {
    let mut it = Reporter::new(id, [seed; 32], vec![], Progress::default());
    it.key = camp().key_of(id);
    it
}

fn offer(rover: &mut Reporter, fleet: &Fleet) -> Offer {
    rover
        .offer(fleet, &camp().public(), Condition::default())
        .unwrap()
}

#[test]
fn a_large_fleet_s_rovers_are_answered_by_turns_and_a_copy_takes_no_answer_for_its_own() {
    let (fleet, key, mut assemblers) = (fleet(2_500, 16), camp(), BTreeMap::new());
    // The last is a copy of the one before it, and its row is never the one that is carried.
    let mut rovers = Vec::from_iter((0..).zip([0, 624, 625, 2_499, 2_499]).map(|(nth, id)| {
        let mut it = rover(id, nth);
        it.add(it.admit("k".into(), vec![nth], 0).unwrap().unwrap());
        it.is_camp = id == 0;
        it
    }));
    assert_eq!(form::pages(&fleet), 4);
    for run in 0..30 {
        let offers = Vec::from_iter(rovers.iter_mut().map(|it| offer(it, &fleet)));
        let form = Form::of(&fleet, run, true);
        for (rover, offer) in rovers.iter_mut().zip(&offers) {
            let heard = Heard::new(run, offer.clone(), offers[..4].iter().map(|it| it.row(run)));
            rover.hear(&fleet, &heard);
            let reports = heard.reports.iter().flat_map(|it| key.open(it, &form));
            let answers = reports
                .map(|it| Assembler::take(assemblers.entry(it.station).or_default(), &it).answer);
            (rover.is_camp).then(|| {
                rover.acknowledge(Acknowledgement::new(
                    (&key, 0),
                    (form.clone(), 0),
                    None,
                    answers,
                ))
            });
        }
        let delivered = Vec::from_iter(rovers.iter().map(|it| it.delivered));
        assert!(
            delivered == [1, 1, 1, 1, 0] || run < 4,
            "{run}: {delivered:?}"
        );
    }
}

#[test]
fn a_rover_that_is_on_at_one_hour_of_each_day_meets_its_page() {
    let fleet = fleet(800, 128);
    assert_eq!(form::pages(&fleet), 2);
    let packed = |run| postcard::to_allocvec(&Form::of(&fleet, run, true)).unwrap();
    let is_first_page = |run| !packed(run).ends_with(&postcard::to_allocvec(&799_u16).unwrap());
    for hour in 0..144 {
        let days = (0..6).filter(|day| is_first_page(hour + 144 * day));
        assert!((1..6).contains(&days.count()), "{hour}");
    }
}

#[test]
fn two_gateways_answers_do_not_show_whether_they_agree() {
    let (fleet, key, mut idle) = (fleet(3, 16), camp(), rover(0, 0));
    let form = Form::of(&fleet, 0, true);
    let mut are_alike = |nonces: [u32; 2]| {
        let report = key.open(&offer(&mut idle, &fleet).sealed.in_run(0), &form);
        let answer = Assembler::default().take(&report.unwrap()).answer;
        let row =
            |it| Acknowledgement::new((&key, 0), (form.clone(), it), None, [answer]).pack(&fleet);
        let rows = nonces.map(|it| row(it).unwrap());
        rows[0].last() == rows[1].last()
    };
    assert!((0..9).all(|_| are_alike([1, 1])), "the control");
    assert!((35..65).contains(&(0..150).filter(|_| are_alike([1, 2])).count()));
}

#[test]
fn a_rover_keeps_delivered_records_until_a_backup_has_them_and_warns_before_it_cannot() {
    let (fleet, key, mut rover) = (fleet(3, 3_800), camp(), rover(0, 0));
    rover.is_camp = true;
    let (assembler, mut runs) = (core::cell::RefCell::new(Assembler::default()), 0..);
    let mut play = |rover: &mut Reporter, backed_up: &dyn Fn(Run) -> Option<Run>| {
        let run = runs.next().unwrap();
        let (heard, form) = (
            Heard::new(run, offer(rover, &fleet), [].into_iter()),
            Form::of(&fleet, run, true),
        );
        rover.hear(&fleet, &heard);
        let report = key.open(&heard.reports[0], &form).unwrap();
        let answer = assembler.borrow_mut().take(&report).answer;
        rover.acknowledge(Acknowledgement::new(
            (&key, 0),
            (form, 0),
            backed_up(run),
            [answer],
        ));
    };
    for (keys, needs_backup) in [
        (0..4_000, false),
        (4_000..8_000, false),
        (8_000..8_200, true),
    ] {
        for key in keys {
            rover.add(rover.admit(format!("{key}"), vec![], 0).unwrap().unwrap());
        }
        while rover.waiting().0 > 0 {
            play(&mut rover, &|_| Some(0));
        }
        assert_eq!(
            (rover.fate("0").0, rover.needs_backup()),
            (RecordFate::Delivered, needs_backup)
        );
    }
    // A new history is backed up before it has any of them.
    let lost_in = rover.sent.back().unwrap().0;
    assembler.take();
    (0..100).for_each(|_| play(&mut rover, &|_| Some(lost_in + 1)));
    assert_eq!((rover.batch.start, rover.records.len()), (8_200, 8_200));
    for key in ["x", "y"] {
        rover.add(rover.admit(key.into(), vec![], 0).unwrap().unwrap());
        (0..3).for_each(|_| play(&mut rover, &|_| None));
    }
    let backed_up = rover.sent.back().unwrap().0;
    (0..4).for_each(|_| play(&mut rover, &|_| Some(backed_up)));
    assert_eq!(rover.copies.made, 8_202);
    assert_eq!(
        (rover.records.len(), rover.needs_backup()),
        (KEPT_RECORDS, false)
    );
}

/// Rover 1's own reports never reach base camp. In each run the rover hears the answers that the `signer` gives to
/// the report which the thief has made of the rover's last. Returns whether its record is ever called delivered.
fn is_fooled(signer: &CampKey, mut thief: impl FnMut(Run, &Offer) -> Vec<u8>) -> bool {
    let (fleet, mut rover, mut answers) = (fleet(3, 16), rover(1, 0), None);
    rover.add(rover.admit("k".into(), vec![], 0).unwrap().unwrap());
    for run in 0..40 {
        let (offer, form) = (offer(&mut rover, &fleet), Form::of(&fleet, run, true));
        let rows = [offer.row(run)].into_iter().chain(answers);
        rover.hear(&fleet, &Heard::new(run, offer.clone(), rows));
        let report = camp().open(&thief(run, &offer), &form);
        let answer = report.map(|it| Assembler::default().take(&it).answer);
        let packed =
            Acknowledgement::new((signer, 0), (form, run as u32), None, answer).pack(&fleet);
        answers = Some([&[ANSWERS], &packed.unwrap()[..]].concat());
    }
    rover.fate("k").0 == RecordFate::Delivered
}

#[test]
fn a_stolen_rover_cannot_have_a_record_called_delivered() {
    let (fleet, thief) = (fleet(3, 16), CampKey::from_bytes(&[2; 32]).unwrap());
    let mimic = |key| {
        let (mut it, fleet) = (rover(1, 9), fleet.clone());
        it.key = key;
        move |run, _: &Offer| offer(&mut it, &fleet).sealed.in_run(run)
    };
    assert!(
        is_fooled(&camp(), mimic(camp().key_of(1))),
        "the control: a guess in three is right"
    );
    assert!(
        !is_fooled(&thief, mimic(camp().key_of(1))),
        "by forged answers"
    );
    for key in [camp().key_of(2), ReportKey::default()] {
        assert!(!is_fooled(&camp(), mimic(key)), "by a forged report");
    }
    let mut last = Vec::new();
    let replay = |run, offer: &Offer| core::mem::replace(&mut last, offer.sealed.in_run(run));
    assert!(!is_fooled(&camp(), replay), "by an earlier report");
}

/// Its rovers were given no keys of their own.
#[test]
#[should_panic(expected = "a forged report was taken")]
fn known_issue_nor_can_it_forge_a_report_in_a_fleet_of_an_earlier_release() {
    let (fleet, mut mimic) = (fleet(3, 16), rover(1, 0));
    mimic.key = ReportKey::default();
    let report = camp().open(
        &offer(&mut mimic, &fleet).sealed.in_run(0),
        &Form::of(&fleet, 0, false),
    );
    assert!(report.is_none(), "a forged report was taken");
}
