//! Chooses a class's timetable, and expands one that is stated.

use crate::fence::timetable::{LEAST_SPARE_LEN, Load, ROUNDS, Shape, Timetable};
use crate::{
    Choices, Class, FenceChoices, PhaseKind, RadioRate, RowSize, ScheduleKind, Stated, TAG_LEN,
    Timing,
};

const NS_IN_A_SECOND: u64 = 1_000_000_000;
const NS_IN_A_MS: u64 = 1_000_000;

/// A fence is laid for how far a rover drives on the shortest invitation. More room may add 20 cm.
pub(super) const MORE_INVITED_SECONDS: f64 = 0.1;

impl Class {
    /// Makes every choice that is not stated yet. A new fleet's period is the least multiple of
    /// `period_s` that holds a run.
    pub fn state(&mut self) {
        let (period_s, choices) = self.choose();
        let choices = Some(choices);
        self.stated = Some(Stated { period_s, choices });
    }

    /// From one run's number to the next.
    pub fn period_ns(&self) -> u64 {
        let stated = self.stated.map(|it| it.period_s);
        (stated.unwrap_or_else(|| self.choose().0)).saturating_mul(NS_IN_A_SECOND)
    }

    /// The choices of a valid class.
    pub fn choices(&self) -> Choices {
        self.choose().1
    }

    /// That of a valid class, on a fence. If the radio's frames are too short, it has the shortest that would do.
    pub fn timetable(&self) -> Option<Timetable> {
        self.expand().expect("a valid class").1
    }

    /// None if what is stated makes no run of this class.
    pub(super) fn expand(&self) -> Option<(Timing, Option<Timetable>)> {
        let (period_s, choices) = self.choose();
        let period_ns = period_s * NS_IN_A_SECOND;
        let timetable = match (self.shape(), choices.fence) {
            (Some(shape), Some(it)) => {
                let (least, window) = (
                    self.expand_fence(shape, it)?,
                    self.window(shape, it.retries_window)?,
                );
                // One more save is for the change-over.
                let other_ns = window.as_ref().map_or(0, Timetable::air_ns)
                    + (saves(&least) + 1) * choices.save_ms * NS_IN_A_MS;
                let fits = |it: &Timetable| 2 * (it.air_ns() + other_ns) <= period_ns;
                let roomy = self.with_room_for_unread(shape, it, &least).filter(fits);
                Some(roomy.unwrap_or(least).with_window(window))
            }
            (None, None) => None,
            _ => return None,
        };
        let timing = Timing {
            period_ns,
            ..Timing::with(self, timetable.as_ref(), choices.save_ms)
        };
        Some((timing.with_time_to_change_over(), timetable))
    }

    /// The `least` timetable of these choices with [that room](Load::unread_len), unless it has as much already.
    fn with_room_for_unread(
        &self,
        shape: Shape,
        it: FenceChoices,
        least: &Timetable,
    ) -> Option<Timetable> {
        let lengths = self.sealed_lengths(it.row_size);
        // A small fleet has enough to spare.
        let has_len = LEAST_SPARE_LEN / 2 + lengths.displaced * usize::from(it.is_roomy);
        let load = Load {
            unread_len: lengths.unread.checked_sub(has_len)?,
            ..least.load()
        };
        Timetable::with_frames(shape, load, it.body_lens)?
            .with_beacon(it.beacon_slots, it.beacon_len)
    }

    /// [How long the shortest invitation lasts](Timing::invited_seconds), for a fence's `travel_m`. Shared blobs
    /// do not count, since a cell that has them hides no rover, however far that drives.
    pub fn invited_seconds(&self) -> Option<f64> {
        let shape = self.shape()?;
        Some(self.shortest_invitation(shape, self.least(shape, false)))
    }

    /// The choices of the shortest run. Room for a late state can shorten one, since two cells may then share that.
    fn least(&self, shape: Shape, shares_blobs: bool) -> FenceChoices {
        let choices = |is_roomy| FenceChoices {
            shares_blobs,
            is_roomy,
            ..FenceChoices::default()
        };
        let air_ns = |is_roomy| self.quickest(shape, choices(is_roomy)).air_ns();
        choices(self.state_bytes > 0 && air_ns(true) < air_ns(false))
    }

    /// Fences in the field were laid for that of short rows, so no other may last much longer.
    fn shortest_invitation(&self, shape: Shape, choices: FenceChoices) -> f64 {
        let short = FenceChoices {
            row_size: RowSize::Short,
            fewer_rounds: 0,
            ..choices
        };
        self.invited_in(&self.quickest(shape, short))
    }

    fn shape(&self) -> Option<Shape> {
        (self.fence.map(|it| it.shape)).filter(|_| self.schedule == ScheduleKind::Cells)
    }

    fn choose(&self) -> (u64, Choices) {
        match (self.stated, self.shape()) {
            (
                Some(Stated {
                    period_s,
                    choices: Some(it),
                }),
                _,
            ) => (period_s, it),
            (_, Some(shape)) => self.choose_on(shape),
            (_, None) => {
                let run_ns = |save_ms| Timing::with(self, None, save_ms).run_ns();
                let period_s = self.period_for(run_ns(self.save_ms));
                let has_two_syncs = run_ns(2 * self.save_ms) <= period_s * NS_IN_A_SECOND;
                let save_ms = self.save_ms * (1 + u64::from(has_two_syncs));
                (period_s, choices(save_ms, None))
            }
        }
    }

    fn period_for(&self, run_ns: u64) -> u64 {
        let least_s = (run_ns.div_ceil(NS_IN_A_SECOND)).next_multiple_of(self.period_s);
        self.stated.map_or(least_s, |it| it.period_s)
    }

    fn choose_on(&self, shape: Shape) -> (u64, Choices) {
        let (wanted, sync_ms) = (Load::of(self), self.save_ms);
        let ns_of_window = |retries| {
            self.window(shape, retries)
                .flatten()
                .map_or(0, |it| it.air_ns())
        };
        let window_ns = ns_of_window(false);
        let run_ns =
            |it: &Timetable, save_ms| it.air_ns() + window_ns + saves(it) * save_ms * NS_IN_A_MS;
        let mut chosen = self.least(shape, wanted.shares_blobs);
        let mut timetable = self.quickest(shape, chosen);
        // The other half of an invitation's slack is for what is added below.
        let full_invited = self.shortest_invitation(shape, chosen) + MORE_INVITED_SECONDS / 2.0;
        while self.invited_in(&timetable) > full_invited {
            chosen.fewer_rounds += 1;
            if usize::from(chosen.fewer_rounds) > ROUNDS / 2 {
                (chosen.row_size, chosen.fewer_rounds) = (RowSize::Short, 0);
            }
            timetable = self.quickest(shape, chosen);
        }
        let period_s = self.period_for(run_ns(&timetable, sync_ms));
        let period_ns = period_s * NS_IN_A_SECOND;
        let left_ms = |it: &Timetable| {
            period_ns.saturating_sub(it.air_ns() + window_ns) / saves(it) / NS_IN_A_MS
        };
        // Only a period that was stated can be too short. Its saves share what these leave.
        let cuts: [fn(&mut FenceChoices); 5] = [
            |it| it.lists_share_slots = true,
            |it| (it.row_size, it.fewer_rounds) = (RowSize::Short, 0),
            |it| it.lacks_salts = true,
            |it| it.fetch_displaces_rows = true,
            |it| it.shares_blobs = false,
        ];
        for cut in cuts {
            if left_ms(&timetable) < self.least_save_ms() {
                cut(&mut chosen);
                timetable = self.quickest(shape, chosen);
            }
        }
        let save_ms = match left_ms(&timetable) {
            left_ms if left_ms >= 2 * sync_ms => 2 * sync_ms,
            left_ms => left_ms.clamp(sync_ms.div_ceil(2), sync_ms),
        };

        // Each of these must leave room for another epoch's run.
        let (save_ns, most_invited) = (
            save_ms * NS_IN_A_MS,
            self.shortest_invitation(shape, chosen) + MORE_INVITED_SECONDS,
        );
        let mut add = |extra: &dyn Fn(&mut FenceChoices), most_ns: u64| {
            let mut more = chosen;
            extra(&mut more);
            let fits = |it: &Timetable| {
                run_ns(it, save_ms) <= most_ns.min(period_ns / 2)
                    && self.invited_in(it) <= most_invited
            };
            if let Some(longer) = Timetable::new(shape, self.load(more)).filter(fits) {
                (chosen, timetable) = (more, longer);
            }
            run_ns(&timetable, save_ms)
        };
        // Retries shorten the air. The others may together lengthen it by one save's time.
        let mut most_ns = add(&|it| it.crosses_twice = wanted.crosses_twice, u64::MAX) + save_ns;
        // Their frames can lengthen an invitation, which full rows have left little slack. They are worth a few rounds.
        for fewer in 1..=(ROUNDS / 2) as u8 {
            let trade = |it: &mut FenceChoices| {
                let lacks_retries = wanted.crosses_twice && !it.crosses_twice;
                if lacks_retries && it.row_size == RowSize::Full && it.fewer_rounds < fewer {
                    (it.crosses_twice, it.fewer_rounds) = (true, fewer);
                }
            };
            most_ns = add(&trade, u64::MAX) + save_ns;
        }
        add(&|it| it.has_long_rows = true, most_ns);
        add(&|it| it.is_roomy = true, most_ns);
        add(
            &|it| it.has_time_for_urgent = wanted.bundle_len > 0,
            most_ns,
        );
        add(&|it| it.has_time_for_thefts = true, most_ns);
        // So may the beacon.
        let spare_ns = save_ns.min(period_ns.saturating_sub(run_ns(&timetable, save_ms)));
        (chosen.beacon_slots, chosen.beacon_len) = timetable.fullest_beacon(spare_ns);
        chosen.body_lens = timetable.body_lens();

        // A camp that only one listener hears needs every contest that the period can spare.
        let mut contests = timetable.contests();
        loop {
            let mut more = chosen;
            more.more_contests += 1;
            let longer = self.expand_fence(shape, more).expect("these were chosen");
            if longer.contests() == contests || 2 * run_ns(&longer, save_ms) > period_ns {
                break;
            }
            (chosen, contests) = (more, longer.contests());
        }
        let ns_with = |it| {
            run_ns(
                &self.expand_fence(shape, it).expect("these were chosen"),
                save_ms,
            )
        };
        let longer = FenceChoices {
            has_long_retry: chosen.crosses_twice,
            ..chosen
        };
        if 2 * ns_with(longer) <= period_ns {
            chosen = longer;
        }
        let chosen_ns = ns_with(chosen);
        chosen.retries_window = self.reports > 0
            && chosen.crosses_twice
            && 2 * (chosen_ns - window_ns + ns_of_window(true)) <= period_ns;
        (period_s, choices(save_ms, Some(chosen)))
    }

    /// What a change may cut a save to, where the period has no more. A card seldom takes all its time.
    pub fn least_save_ms(&self) -> u64 {
        self.save_ms - self.save_ms / 6
    }

    fn load(&self, it: FenceChoices) -> Load {
        let load = Load::with_rows(self, it.row_size);
        let lengths = self.sealed_lengths(it.row_size);
        Load {
            shares_blobs: it.shares_blobs,
            crosses_twice: it.crosses_twice,
            has_long_retry: it.has_long_retry,
            lists_share_slots: it.lists_share_slots,
            is_roomy: it.is_roomy,
            fetch_displaces_rows: it.fetch_displaces_rows,
            has_time_for_urgent: it.has_time_for_urgent,
            has_time_for_thefts: it.has_time_for_thefts,
            more_contests: it.more_contests,
            fewer_rounds: it.fewer_rounds,
            longest_row: load.longest_row
                + it.row_size.more_open_len() * usize::from(it.has_long_rows),
            proposal_len: load.proposal_len + lengths.displaced * usize::from(it.is_roomy)
                - lengths.salts * usize::from(it.lacks_salts),
            ..load
        }
    }

    fn invited_in(&self, timetable: &Timetable) -> f64 {
        Timing::with(self, Some(timetable), 1).invited_seconds()
    }

    /// With the frames that take the least time.
    fn quickest(&self, shape: Shape, choices: FenceChoices) -> Timetable {
        let fitted = on_least_radio(self.load(choices), |load| Timetable::new(shape, load));
        fitted.expect("every class fits the reference radio's frames")
    }

    /// Any window for reports. None if no frame would do for it.
    fn window(&self, shape: Shape, retries: bool) -> Option<Option<Timetable>> {
        if self.reports == 0 {
            return Some(None);
        }
        let load = Load::of(self).of_window(self.report_row_len(), retries);
        on_least_radio(load, |load| Timetable::of_window(shape, load)).map(Some)
    }

    fn expand_fence(&self, shape: Shape, it: FenceChoices) -> Option<Timetable> {
        let is_sound =
            |len: &usize| (1..=RadioRate::REFERENCE.max_frame_len - TAG_LEN).contains(len);
        (it.body_lens.iter().chain([&it.beacon_len]).all(is_sound)).then_some(())?;
        on_least_radio(self.load(it), |load| {
            Timetable::with_frames(shape, load, it.body_lens)?
                .with_beacon(it.beacon_slots, it.beacon_len)
        })
    }
}

fn choices(save_ms: u64, fence: Option<FenceChoices>) -> Choices {
    let revision = Choices::REVISION;
    Choices {
        revision,
        save_ms,
        fence,
    }
}

/// The two silences around the beacon are one.
fn saves(timetable: &Timetable) -> u64 {
    let blocks = timetable.blocks().iter();
    blocks.filter(|it| it.stage == PhaseKind::Silence).count() as u64 - 1
}

/// Lengthens the radio's frames until they will do, so that a refusal can say what is needed.
fn on_least_radio(
    mut load: Load,
    timetable: impl Fn(Load) -> Option<Timetable>,
) -> Option<Timetable> {
    let own = load.radio.max_frame_len;
    (own..=own.max(RadioRate::REFERENCE.max_frame_len)).find_map(|len| {
        load.radio.max_frame_len = len;
        timetable(load)
    })
}
