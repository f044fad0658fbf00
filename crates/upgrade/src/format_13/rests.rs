//! The list of rests now says in which epoch it was noted.

use anyhow::Result;
use quiet_mesh_core::{Fleet, Record, Rest, StationId};

use crate::records::Records;

/// Format 12 kept the list up with every run. So it is this epoch's, unless that has yet to play one at a new pace.
pub(super) fn convert(records: &mut Records, fleet: &Fleet, _: StationId) -> Result<()> {
    let key = Record::Rests.key();
    let Some(mut old) = records.get(key)?.filter(|it| it.format < 13) else {
        return Ok(());
    };
    let rests: Vec<Rest> = old.part()?;
    let is_current = rests.last().is_some_and(|it| it.every == fleet.rest());
    records.put(
        13,
        key,
        &(rests, if is_current { fleet.epoch() } else { 0 }),
    );
    Ok(())
}

#[test]
fn a_resting_fleet_of_0_15_0_keeps_its_rests() {
    use quiet_mesh_core::{Census, Class, Role};

    let fleet = Fleet::new(
        Class::new(3, 1, 2, 2),
        2,
        vec![Role::Rover; 3],
        std::sync::Arc::new(Census),
    );
    let (fleet, rests) = (fleet.unwrap(), vec![Rest { from: 4, every: 8 }]);
    for (every, noted_in) in [(8, 2), (4, 0)] {
        let mut records = Records::default();
        records.put(12, Record::Rests.key(), &rests);
        convert(&mut records, &fleet.clone().resting(every, &[]), 0).unwrap();
        let converted = Record::Rests.decode(&records.0[&Record::Rests.key()]);
        assert_eq!(converted.ok(), Some((rests.clone(), noted_in as u32)));
    }
}
