//! One run in the cells. Who speaks in a slot, and who gets a seat, is the stations' own code.

use std::borrow::Cow;
use std::iter::zip;

use quiet_mesh_core::{
    Block, CellSlot, Draws, FULL_RANGE, PhaseKind, Run, Seating, Seats, Sign, Slot, StationId,
};
use quiet_mesh_scenario::RadioPath;
use rand::prelude::*;

use super::voices::{Voice, voices};
use super::{Beat, Cells, Lives, Pledge, set_of};
use crate::features::Slots;
use crate::world::{Control, Receiver, Subject, Trial};

/// Every transmission in a run's cells that a post may hear.
pub(crate) struct CellRun<'a> {
    pub cells: &'a Cells,
    /// After each roll call, in order of station.
    pub voices: Vec<Vec<Voice>>,
    pub lives: Lives,
    subject: &'a Subject,
}

/// What the stations remember from block to block.
struct Play<'a> {
    run: &'a CellRun<'a>,
    draws: Draws,
    /// The last, counted from 0.
    roll_call: usize,
    /// By listener.
    seatings: Vec<Seating>,
    /// By station, as is whether it offers its entry in the block.
    seats: Vec<Seats>,
    contends: Vec<bool>,
    /// For each of a cell's slots in the block, how many speak, and the last of them.
    speakers: Vec<(usize, usize)>,
}

impl<'a> CellRun<'a> {
    /// Plays to the posts that have these `earshots`.
    pub fn play(
        subject: &'a Subject,
        trial: &Trial,
        run: Run,
        earshots: &[Vec<RadioPath>],
    ) -> Self {
        let (cells, rng) = (subject.cells(), &mut subject.draws("cells", run));
        let mut played = CellRun {
            lives: Lives::of(cells, &trial.faults),
            voices: Vec::new(),
            cells,
            subject,
        };
        let (stations, colours) = (cells.relays.len(), cells.map.colours());
        // For each station and colour, the longest range that reaches no post on bare ground.
        let mut unheard = vec![u16::MAX; stations * colours];
        for colour in 0..colours {
            let bare = earshots.iter().filter(|it| !played.is_covered(it, colour));
            for path in bare.flatten() {
                let range = &mut unheard[usize::from(path.station) * colours + colour];
                *range = u16::min(*range, path.needs - 1);
            }
        }
        let is_heard = |it: &Voice| it.range > unheard[it.station * colours + it.colour];
        let is_near =
            |&id: &usize| unheard[id * colours..][..colours].iter().min() < Some(&u16::MAX);
        let rovers = subject.scenario.class.rovers();
        let mut play = Play {
            run: &played,
            draws: Draws::new(&rng.random()),
            roll_call: 0,
            seatings: vec![Seating::default(); cells.map.shape().relays],
            seats: vec![Seats::new(&cells.timetable, rovers); stations],
            contends: Vec::new(),
            speakers: Vec::new(),
        };
        let pledge = |(roll_call, pledge): (usize, &Pledge)| {
            let gate = |ids: &mut dyn Iterator<Item = usize>| {
                voices((subject, trial, run), &played.lives, roll_call, ids)
            };
            let mut voices = gate(&mut (0..stations).filter(is_near));
            voices.retain(is_heard);
            if pledge
                .openings
                .iter()
                .any(|it| it.0.kind == PhaseKind::Entries)
            {
                voices = gate(&mut company(cells, trial, &voices));
            }
            let heard = voices.iter_mut().filter(|it| is_heard(it));
            heard.for_each(|it| it.beats = set_of(cells.words, []));
            let mut by_cell = Vec::from_iter(&mut voices);
            by_cell.sort_by_key(|it| it.listener);
            play.roll_call = roll_call;
            (pledge.openings.iter()).for_each(|it| play.block(&it.0, &it.1, &mut by_cell));
            if subject.conditions.control == Some(Control::StaleRelay) {
                let down = (0..stations).filter(|&id| played.lives.running[roll_call][id] == 0);
                let stale = down.filter(is_near);
                voices.extend(stale.flat_map(|id| stray_turns(cells, pledge, id, rng)));
                voices.sort_by_key(|it| it.station);
            }
            voices
        };
        played.voices = cells.pledges.iter().enumerate().map(pledge).collect();
        played
    }

    /// Whether a post is sure to hear nothing while a colour is open.
    pub fn is_covered(&self, earshot: &[RadioPath], colour: usize) -> bool {
        let mut covers = self.cells.covers(earshot, colour);
        self.subject.conditions.receiver == Receiver::Packet
            && covers.any(|it| self.lives.never_fails(it.0.station.into()))
    }

    /// A colour's slots in which a station is on the air, after each roll call.
    pub fn on_air(&self, id: StationId, colour: usize) -> impl Iterator<Item = Cow<'_, [Slots]>> {
        let ends = self.lives.on_air.iter().map(move |it| it[usize::from(id)]);
        zip(&self.cells.pledges, ends).map(move |(pledge, end)| {
            let beats = pledge.beats(colour).take_while(|it| it.slot < end);
            match end {
                Slot::MAX => Cow::from(&pledge.whole[colour]),
                _ => set_of(self.cells.words, beats).into(),
            }
        })
    }
}

impl Play<'_> {
    /// `voices` are in order of listener.
    fn block(&mut self, block: &Block, beats: &[Vec<Beat>], voices: &mut [&mut Voice]) {
        let is_contest = block.kind == PhaseKind::Entries;
        let seeks = |it: &Seats| is_contest && it.seeks_one(&self.run.cells.timetable, block.index);
        self.contends = self.seats.iter().map(seeks).collect();
        for cell in voices.chunk_by_mut(|a, b| a.listener == b.listener) {
            self.speakers.clear();
            let matters = |it: &&mut Voice| !it.beats.is_empty() || self.is_contending(it);
            if cell.iter().any(matters) {
                self.speak(block, &beats[cell[0].colour], cell);
            }
            let is_rover = |it: &&mut Voice| self.run.cells.relays[it.station].is_none();
            if is_contest && cell.iter().any(is_rover) {
                self.echo(block, cell);
            }
        }
    }

    fn is_contending(&self, voice: &Voice) -> bool {
        self.contends[voice.station]
            && self.run.cells.relays[voice.station].is_none()
            && self.seats[voice.station].at(voice.listener).is_none()
    }

    fn speak(&mut self, block: &Block, beats: &[Beat], cell: &mut [&mut Voice]) {
        let (cells, control) = (self.run.cells, self.run.subject.conditions.control);
        let (listener, colour) = (cell[0].listener, cell[0].colour);
        let is_shared = control == Some(Control::SharedLevel);
        let drawn_for = if is_shared { colour } else { listener };
        let open = cells.rule.open(&self.draws, block, drawn_for, 0);
        self.speakers.resize(beats.len(), (0, 0));
        for voice in cell {
            let (station, is_contending) = (voice.station, self.is_contending(voice));
            let end = self.run.lives.on_air[self.roll_call][station];
            let mut say = |speaks: &mut dyn FnMut(CellSlot) -> bool| {
                for (beat, speakers) in beats.iter().zip(&mut self.speakers) {
                    if speaks(beat.kind) && beat.slot < end {
                        *speakers = (speakers.0 + 1, station);
                        beat.add_to(&mut voice.beats);
                    }
                }
            };
            let is_first_half = |slot| match slot {
                CellSlot::DrawnPoll { round } => round % 2 == 0,
                _ => matches!(slot, CellSlot::Poll { half: 0, .. }),
            };
            let is_voting = matches!(block.kind, PhaseKind::Endorsements | PhaseKind::Votes);
            if cells.relays[station].is_some() {
                match control {
                    Some(Control::FixedPoll) if is_voting => say(&mut { is_first_half }),
                    _ => say(&mut open.caller(station as StationId, cells.nth(station))),
                }
            } else if is_contending || is_voting {
                let seat = self.seats[station].at(listener);
                let number = is_contending.then_some(cells.numbers[station]);
                let mut speaks = open.rover(station as StationId, 0, number, seat);
                let is_brief = is_voting && control == Some(Control::HalfVote);
                let is_left_out = |slot| match slot {
                    CellSlot::DrawnPoll { .. } => open.caller(0, 0)(slot),
                    _ => is_first_half(slot),
                };
                say(&mut |slot| speaks(slot) && !(is_brief && is_left_out(slot)));
            }
        }
    }

    /// The listener seats each rover that spoke alone, and every rover in its cell hears the echo.
    fn echo(&mut self, block: &Block, cell: &[&mut Voice]) {
        let (cells, listener) = (self.run.cells, cell[0].listener);
        let id = usize::from(cells.map.fence().relays[listener].id);
        if self.run.lives.running[self.roll_call][id] < block.end_slot() {
            return;
        }
        let sign = |station: usize| Sign {
            id: station as StationId,
            salt: 0,
        };
        let seating = &mut self.seatings[listener];
        for &(_, station) in self
            .speakers
            .iter()
            .filter(|it| it.0 == 1 && cells.relays[it.1].is_none())
        {
            seating.hear(sign(station), None);
        }
        let echo = seating.echo(&cells.timetable);
        seating.echoed(&cells.timetable);
        for station in cell.iter().map(|it| it.station) {
            self.seats[station].hear(sign(station), block.index, listener, &echo);
        }
    }
}

/// The stations whose contests bear on the voices that are `heard`: the relays, and the rovers of the
/// cells within a guard's reach of theirs. Those further off could change only when these find seats.
fn company<'a>(
    cells: &'a Cells,
    trial: &'a Trial,
    heard: &[Voice],
) -> impl Iterator<Item = usize> + use<'a> {
    let mut is_played = vec![false; cells.map.shape().relays];
    for voice in heard.iter().filter(|it| cells.relays[it.station].is_none()) {
        let around = cells.map.guards(voice.listener).iter();
        (around.chain([&voice.listener])).for_each(|&it| is_played[it] = true);
    }
    (0..cells.relays.len()).filter(move |&id| {
        let in_reach = || cells.map.within_reach(trial.mesh.stations[id]);
        cells.relays[id].is_some() || in_reach().iter().any(|&it| is_played[it])
    })
}

/// The frames of a relay that keeps the turns of another timetable.
fn stray_turns(cells: &Cells, pledge: &Pledge, station: usize, rng: &mut SmallRng) -> Vec<Voice> {
    let Some(listener) = cells.relays[station] else {
        return Vec::new();
    };
    let voice = |colour: usize| {
        let is_turn = |_: &Beat| rng.random_ratio(1, cells.map.shape().period as u32);
        Voice {
            station,
            listener,
            colour,
            range: FULL_RANGE,
            beats: set_of(cells.words, pledge.beats(colour).filter(is_turn)),
        }
    };
    (0..cells.map.colours()).map(voice).collect()
}

#[cfg(test)]
mod tests {
    use quiet_mesh_scenario::FenceLayout;
    use quiet_mesh_scenario::generate::CanyonRecipe;

    use super::*;
    use crate::world::Conditions;
    use crate::world::cells::shifted;

    #[test]
    fn a_few_rovers_take_a_seat_in_each_of_their_cells_and_an_idle_spare_in_none() {
        let mut scenario = CanyonRecipe::new(12).generate(1).unwrap().scenario;
        scenario.lay_fence(FenceLayout::Sides).unwrap();
        scenario.staff_spares().unwrap();
        let idle = scenario.stations.len() - 1;
        scenario.stations[idle].place = scenario.stations[0].place;
        scenario.fit_fence().unwrap();
        let conditions = Conditions::parse(&["down=0", "script=off"]).unwrap();
        let subject = Subject::new(scenario, conditions, 1, 0).unwrap();
        let (map, mut trial) = (&subject.cells().map, subject.trial(0));
        let holes = (0..map.shape().relays).map(|it| shifted(map.place(it), 0.5, 0.0));
        let earshots = subject.earshots(&mut trial.mesh, &Vec::from_iter(holes));
        let played = CellRun::play(&subject, &trial, 0, &earshots);
        let voices = played.voices.last().unwrap();
        assert!(voices.iter().all(|it| it.station != idle));
        let rovers = Vec::from_iter(voices.iter().filter(|it| it.station < 12));
        let votes = |voice: &&&Voice| voice.beats.iter().any(|word| word.0[3] != 0);
        assert!(rovers.len() > 2 * 12);
        assert_eq!(rovers.iter().filter(votes).count(), rovers.len());
    }
}
