//! The blocks of a run, and their lengths. They follow from the class alone.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::Law;
use super::roll_call::PASSES;
use crate::fence::ROLL;
use crate::wire::blob::{GENERATION, MAX_PIECES, OVERHEAD};
use crate::{Class, RadioRate, Slot, TAG_LEN};

/// The fixed stations that lock a run's motion.
pub const DEPUTIES: usize = 5;

/// How often an order, its acknowledgement and an invitation are sent, and a deputy speaks in a block.
const REPEATS: usize = 3;

/// The rounds of a contest between two echoes.
const ROUNDS: usize = 16;

/// The contests between two reports.
const CONTESTS_A_REPORT: usize = 5;

/// A cell has time for so many frames for each rover of a crowd, and a few more. Where camps are
/// packed together, a listener that is down leaves its neighbour more than one.
const FRAMES_A_ROVER: f64 = 1.3;
const SPARE_FRAMES: f64 = 4.0;

/// The rovers of a crowd that speak at the ceiling. With fewer the callers take their rounds, and
/// with more the law wastes rounds on collisions.
const SPEAKERS: f64 = 3.0;

/// A crossing has so many slots for each hop of a wave, for each frame of its load, and beyond those.
/// With nothing lost a hop would take one, and a frame under three.
const SLOTS_A_HOP: usize = 3;
const SLOTS_A_FRAME: usize = 5;
const SPARE_SLOTS: usize = 16;

/// The widths of the fields of frames, in bits.
pub(crate) mod widths {
    /// A sender's number, and a hash of its start's salt in the rest.
    pub const SIGN: u32 = 24;
    pub const STEP: u32 = 8;
    pub const INDEX: u32 = 16;
    pub const WORD: u32 = 64;
    /// In tens of metres.
    pub const DISTANCE: u32 = 16;
    pub const VERDICT: u32 = super::PASSES as u32;
    pub const SEAT: u32 = 8;
    pub const LEN: u32 = 8;
    pub const COUNT: u32 = 16;
    pub const PIECES: u32 = 12;
    pub const GENERATION: u32 = 7;
    pub const COMBINATION: u32 = 32;

    /// What comes before the rows of a gather's frame, and before the piece of a spread's.
    pub const ROWS_HEAD: u32 = SIGN + DISTANCE + COUNT + LEN + 1;
    pub const PIECE_HEAD: u32 =
        SIGN + DISTANCE + 1 + WORD + 2 * PIECES + 1 + GENERATION + COMBINATION;

    /// The rovers that one echo names.
    pub const ECHOED: u32 = 5;
}

/// What a class says of its fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// The fixed stations.
    pub stations: usize,
    /// The colours of its cells.
    pub colours: usize,
    /// The callers of a cell, with its listener.
    pub callers: usize,
    /// The slots of one pass of a roll call.
    pub answer_slots: usize,
    /// The slots in which every listener reaches its rovers once.
    pub echo_slots: usize,
    /// The same for the stations on its roll.
    pub verdict_slots: usize,
    /// The same for every station.
    pub muster_slots: usize,
    /// The slots in which a wave goes from the centre to the furthest station.
    pub crossing: usize,
}

impl Shape {
    /// The slots before waves move inward. In them each listener twice tells its neighbours its own rows.
    pub(crate) fn first_turns(&self) -> usize {
        2 * self.colours
    }
}

/// What a class says of all else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    /// The rovers' numbers, retired ones too.
    pub rovers: usize,
    /// The most rovers on one spot that are all to be counted.
    pub crowd: usize,
    /// The bytes of the longest entry, and of the usual one.
    pub longest_row: usize,
    /// The gather has time for every rover's at this length.
    pub usual_row: usize,
    /// The bytes of the motion that a spread has time for.
    pub motion_len: usize,
    /// The radio.
    pub radio: RadioRate,
}

impl Load {
    /// That of `class`.
    pub fn of(class: &Class) -> Load {
        let longest_row = class.entry_bits.div_ceil(8);
        Load {
            rovers: class.rovers().max(1),
            crowd: class.max_degree,
            longest_row,
            usual_row: longest_row.min((class.input_bits + 12).div_ceil(8)),
            motion_len: class.motion_room(),
            radio: class.radio,
        }
    }
}

/// What a block is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stage {
    /// The whole of a run without a fence.
    Gossip,
    /// Rovers save.
    Silence,
    /// Each fixed station promises its cover to each listener that has it on its roll.
    RollCall,
    /// Each listener says whom it has heard, and which deputies it would name.
    Verdicts,
    /// The live listener nearest the centre becomes the root, and names the deputies.
    Naming,
    /// Each listener tells its callers to call.
    Orders,
    /// They acknowledge.
    Acknowledgements,
    /// Each listener that has opened invites the rovers.
    Invitations,
    /// Invited rovers offer their entries.
    Contest,
    /// Each listener names those that it has heard, and so gives them seats.
    Echoes,
    /// Each listener tells its neighbours its new entries, in case it fails.
    Reports,
    /// Seated rovers hand over what is too long for an entry.
    Parcels,
    /// The entries travel to the deputies.
    Gather,
    /// They tell each other which they lack, and hand those over.
    Pool,
    /// The deputies find which of them has heard best, and so is the **author**.
    Offers,
    /// They lock its draft.
    Locks,
    /// Its author sends each piece once.
    Launch,
    /// The motion travels to everyone.
    Spread,
    /// Each fixed station says that its promises still hold.
    Muster,
    /// Each seat is polled for its vote.
    Poll,
    /// The votes travel to the centre.
    Count,
    /// Word of a quorum travels to everyone.
    Decision,
    /// Relays repeat the current epoch for stations that were away.
    Notice,
}

impl Stage {
    /// Whether rovers may transmit in it.
    pub fn opens_cells(self) -> bool {
        matches!(self, Stage::Contest | Stage::Parcels | Stage::Poll)
    }

    pub(super) fn is_inward(self) -> bool {
        matches!(self, Stage::Reports | Stage::Gather | Stage::Count)
    }
}

/// Slots of one length, whose plans are all made before the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Block {
    /// What it is for.
    pub stage: Stage,
    /// Its place in the run.
    pub index: usize,
    /// How many blocks of its stage come before it.
    pub nth: usize,
    /// The index of the latest roll call or muster, whose promises hold in it.
    pub roll_call: usize,
    /// Its first slot.
    pub first_slot: Slot,
    /// Its slots. A slow radio's pause follows them.
    pub slots: usize,
    /// The bytes of a frame before its tag.
    pub body_len: usize,
    /// How long it takes, with that pause.
    pub ns: u64,
}

/// A run's blocks.
#[derive(Clone, Debug, PartialEq)]
pub struct Timetable {
    shape: Shape,
    load: Load,
    seats: usize,
    contests: usize,
    blocks: Vec<Block>,
}

impl Timetable {
    /// None if the radio's frames are too short.
    pub fn new(shape: Shape, load: Load) -> Option<Timetable> {
        use widths::{COUNT, DISTANCE, ECHOED, LEN, SEAT, SIGN, STEP, VERDICT, WORD};
        let crowd = load.crowd.min(load.rovers);
        let mut it = Timetable {
            shape,
            load,
            seats: crowd.min((1 << SEAT) - 2),
            contests: 0,
            blocks: Vec::new(),
        };
        let frames = FRAMES_A_ROVER * crowd as f64 + SPARE_FRAMES;
        let slots_a_frame = it.contest_for(crowd as f64 / 2.0).slots_a_frame();
        it.contests = libm::ceil(frames * slots_a_frame / ROUNDS as f64) as usize;
        let turns = it.seats as f64 + SPARE_FRAMES;
        let poll = (turns * Law::poll(shape.callers as u32).slots_a_frame()) as usize;
        let name = (DEPUTIES as u32 + 1) * SIGN + LEN + DISTANCE;
        let flood = it.crossing(1);

        it.silence();
        it.push(
            Stage::RollCall,
            PASSES * shape.answer_slots,
            SIGN + 2 * STEP + 1,
        );
        it.push(
            Stage::Verdicts,
            shape.verdict_slots,
            name + ROLL as u32 * VERDICT,
        );
        it.push(Stage::Naming, flood, name);
        it.open_cells();
        let (gather, rows) = it.gather(8 * load.usual_row, load.longest_row)?;
        for nth in 0..it.contests {
            if nth > 0 && nth % CONTESTS_A_REPORT == 0 {
                it.push(Stage::Reports, shape.colours, rows);
            }
            let entry = SIGN + LEN + 8 * load.longest_row as u32;
            it.push(Stage::Contest, ROUNDS * shape.colours, entry);
            it.push(
                Stage::Echoes,
                shape.echo_slots,
                SIGN + ECHOED * (SIGN + SEAT),
            );
        }
        it.push(Stage::Gather, gather, rows);
        it.push(Stage::Pool, 4 * DEPUTIES, rows);
        it.push(Stage::Offers, REPEATS * DEPUTIES, SIGN + COUNT + WORD);
        it.push(Stage::Locks, REPEATS * DEPUTIES, SIGN + LEN + WORD);
        it.spread()?;
        it.silence();
        it.push(Stage::Muster, 2 * shape.muster_slots, SIGN);
        it.open_cells();
        it.push(Stage::Poll, poll * shape.colours, SIGN);
        let (count, votes) = it.gather(0, 0)?;
        it.push(Stage::Count, count, votes);
        it.push(Stage::Decision, flood, SIGN);
        it.silence();
        let fits = |block: &Block| block.body_len + TAG_LEN <= load.radio.max_frame_len;
        (it.blocks.iter().all(fits) && load.longest_row < 1 << LEN).then_some(it)
    }

    /// In their order.
    pub fn blocks(&self) -> &[Block] {
        &self.blocks
    }

    /// What it was made for.
    pub fn load(&self) -> Load {
        self.load
    }

    /// The seats of a cell.
    pub fn seats(&self) -> usize {
        self.seats
    }

    /// The run without its silences.
    pub fn air_ns(&self) -> u64 {
        let blocks = self.blocks.iter().filter(|it| it.stage != Stage::Silence);
        blocks.map(|it| it.ns).sum()
    }

    /// The law of a block in which cells are open. The ceiling rises as a full crowd would dwindle.
    pub fn law(&self, block: &Block) -> Law {
        match block.stage {
            Stage::Contest => {
                let left = 1.0 - (block.nth as f64 + 0.5) / self.contests as f64;
                self.contest_for(left * self.seats as f64)
            }
            _ => Law::poll(self.shape.callers as u32),
        }
    }

    fn contest_for(&self, crowd: f64) -> Law {
        let ceiling = (SPEAKERS / crowd).min(1.0);
        Law::contest(self.load.rovers as u32, self.shape.callers as u32, ceiling)
    }

    /// The slots in which so many frames cross the fence.
    fn crossing(&self, frames: usize) -> usize {
        SLOTS_A_HOP * self.shape.crossing + SLOTS_A_FRAME * frames + SPARE_SLOTS
    }

    fn silence(&mut self) {
        self.push(Stage::Silence, 0, 0);
    }

    fn open_cells(&mut self) {
        use widths::{INDEX, SIGN, STEP, WORD};
        let (shape, others) = (self.shape, self.shape.callers - 1);
        let order = SIGN + WORD + others as u32 * (INDEX + STEP);
        if others > 0 {
            self.push(Stage::Orders, REPEATS * shape.colours, order);
            self.push(
                Stage::Acknowledgements,
                REPEATS * shape.colours * others,
                SIGN,
            );
        }
        self.push(
            Stage::Invitations,
            REPEATS * shape.echo_slots,
            SIGN + 2 * WORD,
        );
    }

    /// Its slots, and the bits of a frame.
    /// Every rover may be on one side of the root. A row's number takes more bits the fewer share a frame.
    fn gather(&self, row_bits: usize, longest_row: usize) -> Option<(usize, u32)> {
        let rovers = self.load.rovers;
        let (slots, len) = self.shortest(|len| {
            let room = (8 * len).checked_sub(widths::ROWS_HEAD as usize)?;
            let bits = |rows: usize| rows * (row_bits + 2 + (rovers / rows).ilog2() as usize);
            let rows = (1..=rovers.min(room / (row_bits + 2))).rfind(|&rows| bits(rows) <= room)?;
            let fits = room >= 8 * longest_row + widths::COUNT as usize + 2;
            fits.then(|| self.shape.first_turns() + self.crossing(rovers.div_ceil(rows)))
        })?;
        Some((slots, 8 * len as u32))
    }

    fn spread(&mut self) -> Option<()> {
        let pieces = |len: usize| {
            let piece_len = len.checked_sub(widths::PIECE_HEAD.div_ceil(8) as usize + 1)? + 1;
            Some((self.load.motion_len + OVERHEAD).div_ceil(piece_len))
                .filter(|&it| it <= MAX_PIECES)
        };
        // Each generation ends with a few sums that are no news to someone.
        let crossing = |pieces: usize| self.crossing(pieces + 2 * pieces.div_ceil(GENERATION));
        let (slots, len) = self.shortest(|len| Some(pieces(len)? + crossing(pieces(len)?)))?;
        let launch = pieces(len)?;
        self.push(Stage::Launch, launch, 8 * len as u32);
        self.push(Stage::Spread, slots - launch, 8 * len as u32);
        Some(())
    }

    /// The slots and the length of a body that take the least time. Long frames waste less on heads,
    /// and short ones cross the fence sooner.
    fn shortest(&self, slots: impl Fn(usize) -> Option<usize>) -> Option<(usize, usize)> {
        let radio = self.load.radio;
        let lens = 1..=radio.max_frame_len.min(2_048).checked_sub(TAG_LEN)?;
        let choices = lens.filter_map(|len| Some((slots(len)?, len)));
        choices.min_by_key(|&(slots, len)| slots as u64 * radio.slot_ns(len + TAG_LEN))
    }

    fn push(&mut self, stage: Stage, slots: usize, bits: u32) {
        let (radio, index, last) = (self.load.radio, self.blocks.len(), self.blocks.last());
        let with_pause = |slots: usize| slots as Slot + radio.turnaround_slots - 1;
        let body_len = bits.div_ceil(8) as usize;
        self.blocks.push(Block {
            stage,
            index,
            nth: self.blocks.iter().filter(|it| it.stage == stage).count(),
            roll_call: last
                .filter(|_| !matches!(stage, Stage::RollCall | Stage::Muster))
                .map_or(index, |it| it.roll_call),
            first_slot: last.map_or(0, |it| match it.stage {
                Stage::Silence => it.first_slot + 1,
                _ => it.first_slot + with_pause(it.slots),
            }),
            slots,
            body_len,
            ns: with_pause(slots) * radio.slot_ns(body_len + TAG_LEN),
        });
    }
}
