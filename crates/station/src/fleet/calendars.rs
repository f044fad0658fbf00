//! In which part of the period a new epoch's runs are on the air.

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::chain::Start;
use quiet_mesh_core::{Calendar, Timing};

use super::Roster;
use super::prospects::Prospects;

impl Roster {
    /// Whether a station that has missed this epoch would play other slots than the rest.
    pub fn is_out_of_step_with(&self, last: &Roster) -> bool {
        let air = |it: &Roster| (Timing::of(&it.class), it.shift_ns);
        air(self) != air(last) || self.fence != last.fence
    }

    /// Has its periods count from `start`. It keeps in step with `last` if it can. Any of `all` the epochs
    /// may be in force until then, and `before` is if every station was given it.
    pub(super) fn keep_time(
        &mut self,
        start: Start,
        (all, prospects): (&[(&Roster, Calendar)], &Prospects),
        [last, before]: [&Roster; 2],
        may_share_air: bool,
    ) -> Result<()> {
        let origin_ns = i64::try_from(start.ns_of(0)).context("the first run is centuries away")?;
        let has_its_periods =
            |it: Start| (it.ns_of(0), it.period_ns) == (start.ns_of(0), start.period_ns);
        let may_be_in_force = |it: &&(&Roster, _)| {
            it.0.epoch >= self.reached
                && prospects
                    .never_begun()
                    .all(|never| never.epoch != it.0.epoch)
        };
        let unpassed = Vec::from_iter(all.iter().filter(may_be_in_force).copied());
        self.shift_ns = last.shift_ns;
        if !has_its_periods(last.start()) || self.is_out_of_step_with(last) {
            self.shift_ns = origin_ns + before.offset_ns;
            if self.fence.is_some() || last.fence.is_some() {
                self.keep_clear([all, &unpassed], [last, before], may_share_air)?;
            }
        }
        // The first run waits for the run before, in whichever epoch that is played.
        let own = self.calendar();
        for (other, calendar) in &unpassed {
            if other.start().ns < start.ns && has_its_periods(other.start()) {
                self.shift_ns = self.shift_ns.max(own.in_turn_with(calendar).shift_ns);
            }
        }
        self.offset_ns = self.shift_ns - origin_ns;
        Ok(())
    }

    /// Puts the runs off to a part of the period that no earlier epoch has used.
    fn keep_clear(
        &mut self,
        [all, unpassed]: [&[(&Roster, Calendar)]; 2],
        latest: [&Roster; 2],
        may_share_air: bool,
    ) -> Result<()> {
        let calendar = self.calendar();
        let [was, is] = [latest[0], self].map(|it| Timing::of(&it.class));
        let latest = latest.map(|it| (it, it.calendar()));
        // A station whose epoch has lost its cover never transmits, so it is in nobody's way.
        let on_air = |epochs: &[(&Roster, Calendar)]| {
            let heard = epochs.iter().filter(|it| it.0.lost_cover().is_none());
            Vec::from_iter(heard.map(|it| it.1))
        };
        let in_use = on_air(&[unpassed, &latest].concat());
        let clear_of = match calendar.clear_of(&in_use) {
            Some(_) => Calendar::clear_of,
            None => Calendar::interleaved_with,
        };
        ensure!(
            may_share_air || clear_of(calendar, &on_air(&latest[..1])).is_some(),
            "this epoch changes the fence or the timing, and its runs cannot keep clear of the last one's, so a station that misses it would show posts the rovers near it. The two periods, {} s and {} s, need a common divisor that holds the air time of both runs, and one of {:.1} s always does. Change `period_s`, or say --share-air and see that no station stays on the old epoch",
            was.period_ns / 1_000_000_000,
            is.period_ns / 1_000_000_000,
            was.deadline_seconds() + is.deadline_seconds()
        );
        ensure!(
            may_share_air || clear_of(calendar, &in_use).is_some(),
            "this epoch changes the fence or the timing, and its runs cannot keep clear of every epoch that may be in force, so a station that stays in one of them would show posts the rovers near it. Show which has committed with --via FOLDER, or say --share-air and see that every station gets this epoch"
        );
        // Once the period is full, the oldest give way.
        let mut spared = Vec::new();
        for other in all.iter().chain(&latest).map(|it| it.1).rev() {
            let more = [&[other], &spared[..]].concat();
            if let Some(clear) = (!spared.contains(&other))
                .then(|| clear_of(calendar, &more))
                .flatten()
            {
                (self.shift_ns, spared) = (clear.shift_ns, more);
            }
        }
        Ok(())
    }
}
