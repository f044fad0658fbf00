//! Stations that come back, after a kill or a power cut, to a clock that may have stepped back.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, RwLock};
use std::thread::{self, Thread};

use quiet_mesh_client::Submission;
use quiet_mesh_core::{Place, Run, Time};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::ToStation;
use quiet_mesh_station::redb::StorageBackend;
use quiet_mesh_station::{FileVolume, Folder, Roster, Volume};
use quiet_mesh_testing::wait_until;

use crate::epochs::{install, provision_next};
use crate::fixture::*;
use crate::identity::holds_keys_of;
use crate::script::{Script, answers};
use Block::{Filler, Frames, Silence};

const NOTE: &str = "identity/epoch-0/used-slots";
const BOTH_CLOCKS: [Clock; 2] = [Clock::Virtual, Clock::Real];

/// What a station puts on the air in one block.
#[derive(Debug, PartialEq)]
enum Block {
    Silence,
    Filler,
    Frames,
}

/// Station 0 on a scripted radio.
struct Bench {
    site: Site,
    script: Script,
    clock: Clock,
}

impl Bench {
    fn start(clock: Clock) -> Self {
        Bench::of(&rovers(3), clock)
    }

    fn of(roster: &Roster, clock: Clock) -> Self {
        // The blocks that a note claims at a time are a share of the run, so keep that short.
        let mut roster = roster.clone();
        roster.class.save_ms = 1;
        let mut site = Site::provision(&roster);
        let script = Script::of(&site);
        site.start_stations([0]);
        Bench {
            site,
            script,
            clock,
        }
    }

    /// Starts a block, and asks for its plan and a frame.
    fn ask(&self, run: Run, block: u64) -> UnixStream {
        let (slot, place) = (block * self.site.timing().block_slots, Place::default());
        self.script.attach(&[
            ToStation::Welcome(self.clock),
            ToStation::Time(Time::At { run, slot }),
            ToStation::AskPlan { run, block, place },
            ToStation::AskFrame(slot),
        ])
    }

    /// Takes the answers to [`Self::ask`], and hangs up.
    fn play(&self, run: Run, block: u64) -> Block {
        match answers(&mut self.ask(run, block), 2).as_deref() {
            None | Some([false, false]) => Silence,
            Some([true, false]) => Filler,
            Some([true, true]) => Frames,
            Some(other) => panic!("a frame without a plan: {other:?}"),
        }
    }

    /// Plays a block, and restarts the station with no store, after `damage` to its note. The note
    /// is the one from before the stop, so this is as good as a kill.
    fn play_and_restart(&mut self, run: Run, block: u64, damage: impl FnOnce(&Path)) {
        let before = fs::read(self.note()).unwrap_or_default();
        assert_eq!(self.play(run, block), Frames);
        if self.clock == Clock::Real {
            wait_until(|| fs::read(self.note()).unwrap() != before);
        }
        let left = fs::read(self.note()).unwrap_or_default();
        self.await_keys_of(run);
        self.site.stop(0);
        fs::write(self.note(), left).unwrap();
        damage(&self.note());
        self.restart();
    }

    /// Has the clock stand at the start of a block.
    fn hold(&self, run: Run, block: u64) {
        let slot = block * self.site.timing().block_slots;
        let mut stream = self.script.attach(&[
            ToStation::Welcome(self.clock),
            ToStation::Time(Time::At { run, slot }),
            ToStation::AskDone,
        ]);
        answers(&mut stream, 1).unwrap();
    }

    fn restart(&mut self) {
        self.site.stations.clear();
        self.site.folder(0).wipe().unwrap();
        self.site.start_stations([0]);
    }

    fn await_keys_of(&self, run: Run) {
        wait_until(|| holds_keys_of(&self.site.folder(0), run) == [true; 2]);
    }

    fn restart_on_faulty_disk(&mut self) -> Arc<Faults> {
        let faults = Arc::<Faults>::default();
        let volume = FileVolume(self.site.folder(0).store());
        self.site.start_on(0, Faulty(volume, faults.clone()));
        faults
    }

    fn note(&self) -> PathBuf {
        note_of(&self.site)
    }
}

#[derive(Default)]
struct Faults {
    note_fails: AtomicBool,
    note_writer: OnceLock<Thread>,
    /// A test holds these to stall the note's writes, and the store's.
    note_gate: RwLock<()>,
    store_gate: RwLock<()>,
    store_was_written: AtomicBool,
}

struct Faulty(FileVolume, Arc<Faults>);

impl Volume for Faulty {
    fn open(&self) -> io::Result<Option<Arc<dyn StorageBackend>>> {
        self.1.store_was_written.store(true, Ordering::SeqCst);
        drop(self.1.store_gate.read());
        self.0.open()
    }

    fn create(&self, image: &[u8]) -> io::Result<()> {
        self.0.create(image)
    }

    fn overwrite(&self, note: &File, bytes: &[u8]) -> io::Result<()> {
        self.1.note_writer.get_or_init(thread::current);
        drop(self.1.note_gate.read());
        match self.1.note_fails.load(Ordering::SeqCst) {
            true => Err(ErrorKind::StorageFull.into()),
            false => self.0.overwrite(note, bytes),
        }
    }
}

fn note_of(site: &Site) -> PathBuf {
    site.folder(0).path().join(NOTE)
}

/// Makes the note one from before the machine last started.
fn cut_power(note: &Path) {
    let boot = fs::read("/proc/sys/kernel/random/boot_id").unwrap();
    let mut bytes = fs::read(note).unwrap();
    let at = bytes.windows(32).position(|it| it == &boot[..32]).unwrap();
    bytes[at] ^= 1;
    fs::write(note, bytes).unwrap();
}

/// Plays two blocks of run 1 and takes everything down. Then it puts back the channel's clock and
/// each of `old_folders` as they were before those blocks, plays on, and counts the slots that the
/// post has heard twice.
fn slots_heard_twice(old_folders: &[u16]) -> usize {
    let mut site = Site::start(&rovers(3));
    let block_slots = site.timing().block_slots;
    let image = |site: &Site, id| site.path(&format!("image-{id}"));
    site.play_to(1, block_slots);
    let old_clock = fs::read(site.path("air/clock.json")).unwrap();
    for &id in old_folders {
        copy_folder(site.folder(id).path(), &image(&site, id));
    }
    site.play_to(1, 3 * block_slots);
    site.stations.clear();
    site.air = None;

    fs::write(site.path("air/clock.json"), old_clock).unwrap();
    (0..3).for_each(|id| site.folder(id).wipe().unwrap());
    for &id in old_folders {
        copy_folder(&image(&site, id), site.folder(id).path());
    }
    site.start_air(Clock::Virtual);
    site.start_stations(0..3);
    site.play_through(3);
    assert_eq!(site.census(0, 3), (3, 0));
    let slots: Vec<_> = site.tap(1).into_iter().map(|(slot, _)| slot).collect();
    slots.len() - slots.iter().collect::<HashSet<_>>().len()
}

#[test]
fn no_slot_is_heard_twice_after_the_clock_steps_back_under_stations_that_are_down() {
    assert_eq!(slots_heard_twice(&[]), 0);
    assert_eq!(slots_heard_twice(&[0, 1]), 0);
    // Whole old folders under an old clock are the past over again.
    assert!(slots_heard_twice(&[0, 1, 2]) > 10);
}

#[test]
fn a_killed_station_is_silent_in_the_blocks_that_it_saw_pass_and_seals_no_slot_twice() {
    for clock in BOTH_CLOCKS {
        let mut bench = Bench::start(clock);
        bench.play_and_restart(5, 8, |_| {});
        assert_eq!(bench.play(5, 7), Silence);
        assert_eq!(bench.play(5, 8), Filler);
        // On the real clock the note runs a block ahead, so that no frame need wait for it.
        let next = if clock == Clock::Real { Filler } else { Frames };
        assert_eq!(bench.play(5, 9), next);
        assert_eq!(bench.play(5, 10), Frames);
    }
}

#[test]
fn the_virtual_clock_claims_a_share_of_a_long_run_and_a_hold_gives_back_what_is_unused() {
    let mut roster = rovers(3);
    roster.class.laps = Some(1640);
    let mut bench = Bench::of(&roster, Clock::Virtual);
    assert_eq!(bench.site.timing().blocks_per_run().div_ceil(32), 3);
    bench.play_and_restart(5, 8, |_| {});
    assert_eq!(bench.play(5, 10), Filler);
    // The earlier start's claim is not this one's to give back.
    bench.hold(5, 10);
    bench.restart();
    assert_eq!(bench.play(5, 10), Filler);

    assert_eq!(bench.play(5, 11), Frames);
    bench.hold(5, 12);
    bench.restart();
    assert_eq!(bench.play(5, 11), Silence);
    assert_eq!(bench.play(5, 12), Frames);

    bench.hold(5, 20);
    bench.play_and_restart(5, 20, |_| {});
    assert_eq!(bench.play(5, 20), Filler);
}

#[test]
fn a_station_that_is_killed_before_its_keys_are_saved_knows_the_new_run() {
    for clock in BOTH_CLOCKS {
        let mut bench = Bench::start(clock);
        let old_keys = fs::read(bench.note().with_file_name("keys")).unwrap();
        bench.play_and_restart(5, 1, |note| {
            fs::write(note.with_file_name("keys"), old_keys).unwrap();
        });
        assert_eq!(bench.play(4, 3), Silence);
        assert_eq!(bench.play(5, 0), Silence);
        assert_eq!(bench.play(5, 3), Frames);
    }
}

#[test]
fn a_station_that_cannot_trust_its_note_sits_out_the_run_of_its_keys() {
    fn edit(note: &Path, change: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = fs::read(note).unwrap();
        change(&mut bytes);
        fs::write(note, bytes).unwrap();
    }
    let damages: [fn(&Path); 6] = [
        cut_power,
        |note| fs::remove_file(note).unwrap(),
        |note| edit(note, Vec::clear),
        |note| edit(note, |bytes| bytes[0] += 1),
        |note| edit(note, |bytes| bytes[50] ^= 1),
        |note| edit(note, |bytes| bytes.truncate(bytes.len() - 1)),
    ];
    for (damage, clock) in damages.into_iter().zip(BOTH_CLOCKS.into_iter().cycle()) {
        let mut bench = Bench::start(clock);
        let last_block = bench.site.timing().blocks_per_run() - 1;
        bench.play_and_restart(5, 2, damage);
        assert_eq!(bench.play(5, 6), Silence);
        // A restart in the new boot must not make it forget.
        bench.restart();
        assert_eq!(bench.play(5, last_block), Silence);
        // The next run may have begun before its keys were synced.
        assert_eq!(bench.play(6, 0), Filler);
        assert_eq!(bench.play(6, 1), Frames);
    }
}

#[test]
fn a_note_that_is_lost_in_the_first_run_does_not_make_the_keys_look_unused() {
    for (is_lost, block) in [(false, Frames), (true, Silence)] {
        let mut bench = Bench::start(Clock::Virtual);
        bench.play_and_restart(0, 2, |note| {
            if is_lost {
                fs::remove_file(note).unwrap();
            }
        });
        assert_eq!(bench.play(0, 4), block);
        assert_eq!(bench.play(1, 1), Frames);
    }
}

#[test]
fn a_note_of_this_boot_that_lags_the_keys_is_not_trusted() {
    for (is_put_back, block) in [(false, Frames), (true, Silence)] {
        let mut bench = Bench::start(Clock::Virtual);
        bench.play_and_restart(3, 2, |_| {});
        let old = fs::read(bench.note()).unwrap();
        bench.play_and_restart(5, 2, |note| {
            if is_put_back {
                fs::write(note, old).unwrap();
            }
        });
        assert_eq!(bench.play(5, 4), block);
        assert_eq!(bench.play(6, 1), Frames);
    }
}

#[test]
fn after_a_power_cut_the_later_of_the_note_and_the_keys_names_the_run() {
    for stale in ["used-slots", "keys"] {
        let mut bench = Bench::start(Clock::Virtual);
        bench.play_and_restart(3, 2, |_| {});
        let file = bench.note().with_file_name(stale);
        let old = fs::read(&file).unwrap();
        bench.play_and_restart(5, 2, |note| {
            fs::write(file, old).unwrap();
            cut_power(note);
        });
        assert_eq!(bench.play(5, 6), Silence);
        assert_eq!(bench.play(6, 1), Frames);
    }
}

#[test]
fn a_power_cut_raises_an_alarm_and_neither_stalls_nor_shortens_the_run() {
    let mut site = Site::start(&rovers(4));
    let block_slots = site.timing().block_slots;
    site.add(0, 5, "a");
    site.play_to(1, block_slots);
    site.stop(0);
    cut_power(&note_of(&site));
    site.start_stations([0]);
    await_alarm(&site.client(0), "silent until run 1 ends");
    let slot = block_slots;
    assert_eq!(
        site.control().status().unwrap().time,
        Time::At { run: 1, slot }
    );
    assert_eq!(site.client(0).status().unwrap().last_run, Some(0));

    site.play_through(3);
    assert_eq!(site.report(1, 2).excluded, Some(vec![0]));
    assert_eq!(site.census(0, 3), (4, 5));
    assert_eq!(site.client(0).status().unwrap().alarms, [""; 0]);
}

#[test]
fn a_fleet_is_counted_again_as_soon_after_a_power_cut_as_after_a_kill() {
    for loses_power in [false, true] {
        let mut site = Site::start(&rovers(4));
        site.add(0, 5, "a");
        site.play_to(1, site.timing().block_slots);
        site.stations.clear();
        for id in (0..4).filter(|_| loses_power) {
            cut_power(&site.folder(id).path().join(NOTE));
        }
        site.start_stations(0..4);
        site.play_through(3);
        for id in 0..4 {
            assert_eq!(site.report(id, 2).excluded, Some(vec![0, 1, 2, 3]));
            assert_eq!(site.census(id, 3), (4, 5));
        }
    }
}

#[test]
fn a_station_that_can_keep_no_note_plays_on_and_is_wary_when_it_restarts() {
    for clock in BOTH_CLOCKS {
        let mut bench = Bench::start(clock);
        bench.site.stop(0);
        fs::remove_file(bench.note()).unwrap();
        fs::create_dir(bench.note()).unwrap();
        bench.restart();
        assert_eq!(bench.play(5, 2), Frames);
        bench.await_keys_of(5);
        bench.restart();
        assert_eq!(bench.play(5, 6), Silence);
        assert_eq!(bench.play(6, 1), Frames);
    }
}

#[test]
fn a_note_that_cannot_be_overwritten_stops_no_frame_and_is_not_trusted() {
    for clock in BOTH_CLOCKS {
        let mut bench = Bench::start(clock);
        let faults = bench.restart_on_faulty_disk();
        assert_eq!(bench.play(5, 1), Frames);
        faults.note_fails.store(true, Ordering::SeqCst);
        assert_eq!(bench.play(5, 8), Frames);
        bench.await_keys_of(5);
        bench.restart();
        assert_eq!(bench.play(5, 6), Silence);
    }
}

#[test]
fn on_the_real_clock_no_plan_or_frame_waits_for_the_note() {
    let mut bench = Bench::start(Clock::Real);
    let faults = bench.restart_on_faulty_disk();
    let (stall, before) = (faults.note_gate.write(), fs::read(bench.note()).unwrap());
    for block in 0..9 {
        assert_eq!(bench.play(5, block), Frames);
    }
    assert_eq!(fs::read(bench.note()).unwrap(), before);
    drop(stall);
    bench.restart();
    assert_eq!(bench.play(5, 7), Silence);
}

/// The control for the test above: the same stall does hold up a station that waits for its note.
#[test]
fn on_the_virtual_clock_a_frame_waits_for_the_note() {
    let mut bench = Bench::start(Clock::Virtual);
    let faults = bench.restart_on_faulty_disk();
    let stall = faults.note_gate.write();
    let mut stream = bench.ask(5, 0);
    let stalled = eventually(|| faults.note_writer.get());
    assert_eq!(stalled.name(), Some("radio"), "the thread that answers");
    drop(stall);
    assert_eq!(answers(&mut stream, 2), Some(vec![true, true]));
}

#[test]
fn the_note_does_not_wait_for_a_stalled_store() {
    let mut bench = Bench::start(Clock::Real);
    let faults = bench.restart_on_faulty_disk();
    let _stall = faults.store_gate.write();
    faults.store_was_written.store(false, Ordering::SeqCst);
    let mut attached = bench.ask(5, 1);
    assert_eq!(answers(&mut attached, 2), Some(vec![true, true]));
    let _offer = bench.site.client(0).begin_submit(&Submission::add(1));
    wait_until(|| faults.store_was_written.load(Ordering::SeqCst));
    drop(attached);
    for block in 2..9 {
        let before = fs::read(bench.note()).unwrap();
        assert_eq!(bench.play(5, block), Frames);
        wait_until(|| fs::read(bench.note()).unwrap() != before);
    }
}

#[test]
fn a_new_epoch_starts_with_no_slot_used_and_keeps_a_note_of_its_own() {
    let mut bench = Bench::start(Clock::Virtual);
    let out = provision_next(&mut bench.site, 3, 6, &[]);
    install(&bench.site, 0, Folder::of(&out, 0)).unwrap();
    bench.play_and_restart(5, 2, cut_power);
    assert_eq!(bench.play(6, 0), Silence);
    wait_until(|| bench.site.client(0).status().unwrap().epoch == 1);
    wait_until(|| bench.play(6, 0) == Frames);
    assert_eq!(bench.play(6, 4), Frames);
    bench.restart();
    assert_eq!(bench.play(6, 3), Silence);
    assert_eq!(bench.play(6, 5), Frames);
}

#[test]
fn a_station_that_tries_its_next_epoch_and_comes_back_seals_no_slot_twice() {
    let mut bench = Bench::start(Clock::Virtual);
    let out = provision_next(&mut bench.site, 3, 6, &[]);
    install(&bench.site, 0, Folder::of(&out, 0)).unwrap();
    bench.restart();
    assert_eq!(bench.play(5, 2), Frames);
    for _epoch in 0..2 {
        let mut stream = bench.script.attach(&[ToStation::Refused("another epoch")]);
        assert_eq!(answers(&mut stream, 1), None);
    }
    assert_eq!(bench.play(5, 2), Filler);
    assert_eq!(bench.play(5, 3), Frames);
}
