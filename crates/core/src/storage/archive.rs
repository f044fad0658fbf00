use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::algorithms::{places, rearranged};
use crate::table::Table;
use crate::table::entry::{Entry, Stamped, Term};
use crate::{Field, Run, StationId};

/// The greatest entry of every station, over all the tables that this station has saved.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub(crate) struct Archive {
    fields: Vec<Field>,
    stations: Vec<Archived>,
}

#[derive(Clone, Copy, Debug, Default, Hash, Serialize, Deserialize)]
struct Archived {
    stamped: Stamped,
    /// From this run to the stamp's, the station is known to have gone through no recovery.
    unbroken_from: Run,
    /// Whether the run of the stamp is known to have counted it.
    was_counted: bool,
    /// The least term that those tables leave it as a member. An entry with an earlier one comes
    /// from another copy than some entry in them did.
    least_term: Term,
}

impl Archive {
    /// Takes up a fleet's fields and its roster, which a new epoch may have added to.
    pub fn adopt(&mut self, fields: &[Field], stations: usize) {
        let places = places(&self.fields, fields);
        for Archived { stamped, .. } in &mut self.stations {
            stamped.values = rearranged(&stamped.values, &places);
        }
        self.fields = fields.to_vec();
        let stations = stations.max(self.stations.len());
        self.stations.resize(stations, Archived::default());
    }

    /// The part that is about station `id`, as an archive of one.
    pub fn part(&self, id: StationId) -> Archive {
        Archive {
            fields: self.fields.clone(),
            stations: vec![self.stations[usize::from(id)]],
        }
    }

    /// Takes in a [part](Self::part), if it is the later.
    pub fn restore(&mut self, id: StationId, mut part: Archive) {
        part.adopt(&self.fields, 1);
        let (own, other) = (&mut self.stations[usize::from(id)], part.stations[0]);
        if other.stamped > own.stamped {
            *own = other;
        }
    }

    pub fn start_run(&mut self, run: Run) {
        for Archived { stamped, .. } in &mut self.stations {
            *stamped = stamped.seen_from(run);
        }
    }

    /// Puts the archived entry, flagged, in the place of a lesser flagged one, or of a member's
    /// that a copy has overtaken.
    pub fn update(&self, id: StationId, entry: Entry) -> Entry {
        let archived = &self.stations[usize::from(id)];
        let is_behind = match entry.is_flagged {
            true => entry.stamped < archived.stamped,
            false => entry.stamped.term < archived.least_term,
        };
        match is_behind {
            true => Entry {
                recall: entry.recall,
                streak: (archived.stamped.term - archived.unbroken_from) as u32,
                ..Entry::flagged(archived.stamped)
            },
            false => entry,
        }
    }

    /// Whether no entry of `table` is behind this archive. Only then may the station vote for it:
    /// that is how a quorum vouches for a recovering station's input, and keeps out a stale copy's.
    pub fn approves(&self, table: &Table) -> bool {
        (table.entries()).all(|(id, entry)| self.update(id, entry) == entry)
    }

    pub fn absorb(&mut self, run: Run, table: &Table, is_decided: bool) {
        for (id, entry) in table.entries() {
            self.stations[usize::from(id)].absorb(run, entry, is_decided);
        }
    }
}

impl Archived {
    fn absorb(&mut self, run: Run, entry: Entry, is_decided: bool) {
        let (known, stamped) = (self.stamped, entry.stamped.seen_from(run));
        if stamped >= known {
            // Any other term may follow a recovery, the station's own or a copy's.
            let next_term = known.run.filter(|_| self.was_counted).map(|run| run + 1);
            let follows_on = stamped.term == known.term || Some(stamped.term) == next_term;
            let told = stamped.term.saturating_sub(entry.streak.into());
            self.unbroken_from = match follows_on {
                true => told.min(self.unbroken_from),
                false => told,
            };
            self.was_counted &= stamped == known;
            self.was_counted |= is_decided && !entry.is_flagged;
            self.stamped = stamped;
        }
        self.least_term = self.least_term.max(match entry.is_flagged {
            // The station is not a member again until it has committed this run or a later one.
            true => run + 1,
            false => entry.stamped.term,
        });
    }
}

#[cfg(test)]
mod tests {
    use alloc::sync::Arc;

    use super::*;
    use crate::crypto::keys::Key;
    use crate::table::entry::Values;
    use crate::{Census, Class, Fleet, Role};

    const VALUES: Values = {
        let mut values = [0; crate::MAX_FIELDS];
        values[0] = 7;
        values
    };

    fn table_of(run: Run, entry: Entry) -> Table {
        let roles = vec![Role::Rover; 2];
        let fleet = Fleet::new(Class::new(2, 1, 1, 1), 0, roles, Arc::new(Census)).unwrap();
        let mut table = Table::new(&fleet, run, Key([1; 32]));
        table.put(0, entry);
        table
    }

    fn archive_of(entries: &[(Run, Entry)]) -> Archive {
        let mut archive = Archive::default();
        archive.adopt(&[], 2);
        for &(run, entry) in entries {
            archive.start_run(run);
            archive.absorb(run, &table_of(run, entry), true);
        }
        archive
    }

    #[test]
    fn no_table_is_approved_whose_member_has_not_committed_since_it_was_flagged() {
        let archive = archive_of(&[(5, Entry::flagged(Stamped::default()))]);
        let approves = |term| archive.approves(&table_of(9, Entry::of_member(term, 9, VALUES)));
        assert!(approves(6) && !approves(5));
    }

    #[test]
    fn a_streak_goes_on_only_across_a_run_that_is_known_to_be_decided() {
        // In a run that this station did not see decided, a copy may have recovered.
        for (is_decided, streak) in [(true, 1), (false, 0)] {
            let mut archive = archive_of(&[]);
            for run in [5, 6] {
                let table = table_of(run, Entry::of_member(run, run, VALUES));
                archive.absorb(run, &table, is_decided);
            }
            let restored = archive.update(0, Entry::flagged(Stamped::default()));
            assert_eq!(restored.streak, streak);
        }
    }

    #[test]
    fn the_latest_entry_of_a_term_too_old_for_a_row_is_still_vouched_for() {
        for runs in [[5, 6], [60_000, 60_001]] {
            let mut archive = archive_of(&runs.map(|run| (run, Entry::of_member(1, run, VALUES))));
            archive.start_run(70_000);
            let entry = archive.update(0, Entry::flagged(Stamped::default()));
            let latest = Stamped::without_term(Some(runs[1]), VALUES);
            assert_eq!(entry.stamped, latest);
            assert!(archive.approves(&table_of(70_000, entry)));
        }
    }
}
