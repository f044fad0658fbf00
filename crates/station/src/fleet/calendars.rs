//! In which part of the period a new epoch's runs are on the air.

use anyhow::{Result, ensure};
use quiet_mesh_core::{Calendar, Timing};

use super::roster::Roster;

/// Each timetable goes beyond the last, so older ones than these are met again only once the period is full.
const CALENDARS_KEPT: usize = 4;

impl Roster {
    /// Whether a station that has missed this epoch would play other slots than the rest.
    pub fn is_out_of_step_with(&self, last: &Roster) -> bool {
        let air = |it: &Roster| (Timing::of(&it.class), it.shift_ns);
        air(self) != air(last) || self.fence != last.fence
    }

    /// Has its periods start when those of `parent` do. Its runs stay in step with those, or else keep clear.
    pub(super) fn keep_time(&mut self, parent: &Roster, may_share_air: bool) -> Result<()> {
        self.shift_ns = parent.shift_ns;
        let mut used = parent.ledger.calendars.clone();
        // A station whose epoch has lost its cover never transmits, so it is in nobody's way.
        let is_in_the_way = parent.lost_cover().is_none() && self.is_out_of_step_with(parent);
        if is_in_the_way && (self.fence.is_some() || parent.fence.is_some()) {
            used.push(parent.calendar());
            self.keep_clear(&used, parent, may_share_air)?;
        } else if is_in_the_way {
            // With no fence the air may be shared. But a rover can join a run only if it has not begun that alone.
            used.push(parent.calendar());
            match self.calendar().ahead_of(&used) {
                Some(ahead) => self.shift_ns = ahead.shift_ns,
                None => drop(used.pop()),
            }
        }
        self.ledger.calendars = used.split_off(used.len().saturating_sub(CALENDARS_KEPT));
        self.offset_ns = parent.offset_ns + self.shift_ns - parent.shift_ns;
        assert_eq!(self.start().ns, parent.start().ns_of(self.not_before));
        Ok(())
    }

    /// Moves the runs to a part of the period that is not `used`. If there is none, the oldest give way.
    ///
    /// They go earlier where the period has room. A station that has missed the epoch then hears a run's beacon
    /// before it has played that run alone, and told it as aborted.
    fn keep_clear(
        &mut self,
        used: &[Calendar],
        parent: &Roster,
        may_share_air: bool,
    ) -> Result<()> {
        let calendar = self.calendar();
        if let Some(ahead) = calendar.ahead_of(used) {
            self.shift_ns = ahead.shift_ns;
            return Ok(());
        }
        // Whether it spares each, from the latest, and where that puts it.
        let place = |clear_of: fn(Calendar, &[Calendar]) -> Option<Calendar>| {
            let (mut spared, mut shift_ns) = (Vec::new(), calendar.shift_ns);
            let spares = |&other: &Calendar| {
                let clear = clear_of(calendar, &[&spared[..], &[other]].concat());
                spared.extend(clear.map(|_| other));
                clear.inspect(|it| shift_ns = it.shift_ns).is_some()
            };
            (Vec::from_iter(used.iter().rev().map(spares)), shift_ns)
        };
        let [interleaved, apart] = [Calendar::interleaved_with, Calendar::clear_of].map(place);
        let (spares, shift_ns) = if interleaved.0 > apart.0 {
            interleaved
        } else {
            apart
        };
        ensure!(
            may_share_air || spares[0],
            "this epoch changes the fence or the timing, and the period of {} s has no room for its runs beside the last one's, so a station that misses it would show posts the rovers near it. Say --share-air, and see that no station stays on the old epoch",
            parent.period_s()
        );
        self.shift_ns = shift_ns;
        Ok(())
    }
}
