//! A log as the converter leaves it, with one sum for the pending inputs that have no key.

use quiet_mesh_core::layout::{Lineage, Log, Logged, Session};
use quiet_mesh_core::{Change, InputNumber, MemoryStore, Receipt, Record, Run};

use crate::{Fleet, Kept, Lost, X};

/// X is cut off, and takes 20 and, a run later, 3. Returns the receipt of the 3, and a store with their sum.
fn summed(fleet: &mut Fleet) -> (Receipt, MemoryStore) {
    fleet.cut_off(true);
    fleet.add(20);
    fleet.play(1);
    let receipt = fleet.add(3);
    fleet.cut_off(false);
    let mut store = fleet.0[X].store.clone();
    let (lineage, mut log): (Lineage, Log) = Record::Log.decode(&store.0[&Record::Log]).unwrap();
    let [first, last] = [2, 1].map(|back| Record::Input(log.len - back));
    let [first, last]: [Logged; 2] =
        [first, last].map(|it| it.decode(&store.0.remove(&it).unwrap()).unwrap());
    let (session, serial) = (7, 0);
    let sum = Logged {
        number: InputNumber { session, serial },
        change: Change::Add(23),
        due: last.due,
        ..first
    };
    let ended = Record::Session(log.session.id);
    store.0.insert(ended, ended.encode(&log.session));
    store
        .0
        .insert(Record::Input(log.len), Record::Input(log.len).encode(&sum));
    log.session = Session {
        id: session,
        first: log.len,
        taken: 1,
        sole_runs: Run::MAX..Run::MAX,
        previous: Some(log.session.id),
    };
    log.len += 1;
    store
        .0
        .insert(Record::Log, Record::Log.encode(&(lineage, log)));
    (receipt, store)
}

#[test]
fn no_part_of_a_dropped_sum_is_called_counted() {
    let (receipt, store) = summed(&mut Fleet::new());
    let mut fleet = Fleet::new();
    fleet.restart(X);
    fleet.play(1);
    fleet.put_back(X, &store, Lost);
    assert_eq!(
        (fleet.play(3), fleet.dropped()),
        (100, vec![Change::Add(23)])
    );
    assert!(fleet.is_lost(&receipt), "{:?}", fleet.fate(&receipt));
}

#[test]
fn a_backup_lists_no_sum_of_inputs_that_the_log_has() {
    let mut fleet = Fleet::new();
    let (_, backup) = summed(&mut fleet);
    fleet.play(2);
    fleet.put_back(X, &backup, Kept);
    assert_eq!((fleet.play(2), fleet.dropped()), (123, vec![]));
}

#[test]
fn a_correction_ends_the_overflow_of_a_recovery() {
    let mut fleet = Fleet::new();
    fleet.wipe(Lost);
    let typo = fleet.add(u32::MAX.into());
    let log_len = |fleet: &Fleet| fleet.0[X].store.0[&quiet_mesh_core::Record::Log].len();
    assert_eq!(fleet.play(3), 100);
    let len = log_len(&fleet);
    assert_eq!((fleet.play(9), log_len(&fleet)), (100, len));
    let correction = fleet.add(7 - i64::from(u32::MAX));
    assert_eq!(fleet.play(2), 107);
    assert!(fleet.is_counted(&typo) && fleet.is_counted(&correction));
}
