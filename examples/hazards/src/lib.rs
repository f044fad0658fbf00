//! A shared algorithm that finds the hazards which more than one rover reports.

use std::collections::BTreeMap;

use quiet_mesh::serde_json::{Value, json};
use quiet_mesh::{Algorithm, Field, Member, StationId};

const HAZARD_KM: usize = 0;

/// Lists each kilometre of the canyon in which two rovers or more have seen a hazard.
pub struct Hazards;

impl Algorithm for Hazards {
    fn name(&self) -> String {
        "hazards".to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        vec![Field::optional("hazard_km", 6)]
    }

    fn evaluate(&self, members: &[Member<'_>]) -> Value {
        // The order of a HashMap would differ from station to station.
        let mut witnesses: BTreeMap<u32, Vec<StationId>> = BTreeMap::new();
        for member in members {
            if let Some(km) = member.reading(HAZARD_KM) {
                witnesses.entry(km).or_default().push(member.station);
            }
        }
        witnesses
            .into_iter()
            .filter(|(_, stations)| stations.len() >= 2)
            .map(|(km, stations)| json!({ "km": km, "seen_by": stations }))
            .collect()
    }
}

#[test]
fn a_hazard_needs_two_witnesses() {
    let inputs = [[0], [Field::UNSET], [7], [0], [Field::UNSET]];
    let members = (0..).zip(&inputs);
    let members: Vec<_> = members
        .map(|(station, input)| Member { station, input })
        .collect();
    assert_eq!(
        Hazards.evaluate(&members),
        json!([{ "km": 0, "seen_by": [0, 3] }])
    );
    assert_eq!(Hazards.evaluate(&[]), json!([]));
}
