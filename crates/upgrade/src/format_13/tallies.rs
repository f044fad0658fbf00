//! Works out from a log's inputs what each tally is made of, which no earlier format noted.

use anyhow::Result;
use quiet_mesh_core::layout::{Forgotten, Lineage, Log, Logged, State};
use quiet_mesh_core::{Change, FieldKind, Fleet, Lapse, MAX_FIELDS, Record, StationId};

use crate::records::Records;

pub(super) fn convert(records: &mut Records, _: &Fleet, _: StationId) -> Result<()> {
    let Some(bytes) = records.0.get(&Record::Log.key()) else {
        return Ok(());
    };
    let (lineage, mut log): (Lineage, Log) = Record::Log.decode(bytes)?;
    log.revisions = Default::default();
    for (field, last) in log.fields.iter().zip(&mut log.readings) {
        last.take_if(|_| field.kind == FieldKind::Tally);
    }
    let last_closed = (log.last_rows.iter().copied()).rfind(|&it| Some(it) < log.season_from);
    let inputs = Record::Input(0).key()..Record::Input(log.len).key();
    let mut tallies = [0_u32; MAX_FIELDS];
    for (&(_, place), bytes) in records.0.range(inputs) {
        let input: Logged = Record::Input(place).decode(bytes)?;
        let field = log.fields.iter().position(|it| it.name == input.field);
        let is_in_tally =
            Some(input.due) > last_closed && !matches!(input.state, State::Dropped { .. });
        let Some(field) = field.filter(|_| is_in_tally) else {
            continue;
        };
        let before = tallies[field];
        tallies[field] = match input.change {
            Change::Add(amount) => before.saturating_add(amount),
            Change::Subtract(amount) => before.saturating_sub(amount),
            Change::Total { season, total } if season == log.season => {
                log.readings[field] = Some(input.given);
                before.max(total)
            }
            _ => continue,
        };
        log.note_change(field, before, input.change, input.number);
    }
    log.forgotten = forgotten(&log, tallies).map(Box::new);
    let gap = (log.gaps.last().map(|it| it.row)).filter(|it| it.run >= log.season_from);
    for (field, known) in tallies.into_iter().enumerate().take(log.fields.len()) {
        if log.fields[field].kind == FieldKind::Tally
            && (gap.is_some() || known != log.totals[field])
        {
            log.doubt_makeup(field, gap.unwrap_or(log.row));
        }
    }
    records.put(13, Record::Log.key(), &(lineage, log));
    Ok(())
}

/// A gap may have any key of a tally that the log's own inputs do not add up to, as `known`. The station stops
/// guarding against those at its first write, if the gap is a day old.
fn forgotten(log: &Log, known: [u32; MAX_FIELDS]) -> Option<Forgotten> {
    let mut amounts = [0; MAX_FIELDS];
    for (at, field) in log.fields.iter().enumerate() {
        if field.kind == FieldKind::Tally && known[at] != log.totals[at] {
            amounts[at] = u32::MAX;
        }
    }
    let gap = log
        .gaps
        .last()
        .filter(|it| it.row.run >= log.season_from && amounts != [0; MAX_FIELDS])?;
    let after = gap.after.map(|it| it + 1);
    Some(Forgotten {
        noticed: gap.row.run?,
        lapse: Lapse {
            after,
            until: log.watermark?,
        },
        amounts,
        is_listed: false,
    })
}

#[test]
fn a_tally_that_goes_on_from_a_lost_log_does_not_pass_for_one_of_totals() {
    use quiet_mesh_core::layout::{Gap, Makeup, Name};
    use quiet_mesh_core::{Census, Class, Role};

    let (class, roles) = (Class::new(3, 1, 2, 2), vec![Role::Rover; 3]);
    let fleet = Fleet::new(class, 0, roles, std::sync::Arc::new(Census)).unwrap();
    let converted = [Some(2), Some(6)].map(|season_from| {
        let row = Name {
            run: Some(5),
            ..Name::default()
        };
        let gap = Gap {
            row,
            after: None,
            named_from: 0,
            is_handover: false,
        };
        let log = Log {
            fields: fleet.fields().to_vec(),
            gaps: vec![gap],
            season_from,
            ..Log::default()
        };
        let mut records = Records::default();
        records.put(12, Record::Log.key(), &(Lineage::default(), log));
        convert(&mut records, &fleet, 0).unwrap();
        let (_, log): (Lineage, Log) = Record::Log.decode(&records.0[&Record::Log.key()]).unwrap();
        (log.makeups[0], log.revisions.0[0] != 0)
    });
    assert_eq!(converted, [(Makeup::Mixed, true), (Makeup::Totals, false)]);
}
