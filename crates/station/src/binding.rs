//! Binds a folder to the machine of its first start, so that images of one disk cannot vote from two.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::layout::Lineage;
use quiet_mesh_core::{Catalog, Record, Run, Store};
use serde::{Deserialize, Serialize};

use crate::fleet::{Identity, epochs};
use crate::folder::{Folder, ROSTER_FILE, replace_file};
use crate::machine::{Likeness, Machine, SERIAL_VARIABLE};
use crate::mark::MarkFile;
use crate::{DiskStore, FileVolume, SCRATCH_VARIABLE};

/// The file `identity/machine`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Binding {
    machine: Machine,
    /// Set by `bind`, so that a moved folder keeps its [home](Self::home) and any other gets a new one.
    move_id: u64,
    /// If a boot has left in doubt which machine it is on: how many runs the station then had a snapshot of.
    doubted_at: Option<Run>,
    /// Where the folder was at its last start, and its [birth](Folder::birth).
    #[serde(default)]
    last_place: Option<(String, u64)>,
    /// Set by a `bind` that does not say that it was moved, until its next start.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_restored: bool,
}

impl Binding {
    /// That of `folder`, as a start on this `machine` finds it. One that has none is bound here.
    pub fn check(folder: &Folder, machine: &Machine) -> Result<Self> {
        let path = folder.path().display();
        let advice = format!(
            "If the station has moved here for good, stop it wherever else it may run, and run `quiet-mesh bind {path}`"
        );
        let binding = Self::load(folder)
            .with_context(|| format!("cannot use {}. {advice}", file(folder).display()))?;
        let binding = binding.unwrap_or_else(|| Binding {
            machine: machine.clone(),
            ..Binding::default()
        });
        ensure!(
            machine.likeness(&binding.machine) != Likeness::Other,
            "{path} is bound to another machine, and two that vote as one station can give a run two results. {advice}"
        );
        Ok(binding)
    }

    /// Fails unless a voter in `folder` could be told from an image of it, now and after every reboot. A fleet
    /// can be tried out with no serial on the computer that made it, for as long as that stays up.
    pub fn check_voter(&self, folder: &Folder, machine: &Machine, is_stand_in: bool) -> Result<()> {
        let is_proven = machine.likeness(&self.machine) == Likeness::Same;
        let made_in = fs::read_to_string(folder.made_in()).ok();
        // Earlier releases made no such note. A real station has a real radio, and has left the operator's folder.
        let is_old_trial = || is_stand_in || folder.path().join("..").join(ROSTER_FILE).exists();
        let is_where_made = made_in.map_or_else(is_old_trial, |it| Some(&*it) == machine.boot());
        ensure!(
            machine.has_serial() || is_where_made && is_proven,
            "this machine shows no serial, so after a reboot it could not be told from an image of it, and two that vote \
             as one station can give a run two results. Set {SERIAL_VARIABLE} to a file that differs on each machine and \
             is not on its disk. Only to try a station out, set {SCRATCH_VARIABLE} to its folder's full path"
        );
        ensure!(
            is_proven,
            "{0} was bound to a machine that showed no serial. If it runs on no other, run `quiet-mesh bind {0}`",
            folder.path().display()
        );
        Ok(())
    }

    /// A number that no copy of `folder` has, unless that is an image which is put back on the same machine.
    pub fn home(&self, folder: &Folder) -> io::Result<u64> {
        Ok(folder.birth()? ^ self.move_id)
    }

    /// Whether `folder` is a copy that was put back, or whose original is still there. One that was moved is neither.
    pub fn is_copy(&self, folder: &Folder) -> bool {
        self.last_place.as_ref().is_some_and(|(path, birth)| {
            let is_taken = place_of(&Folder::new(path)).is_some_and(|it| it.0 == *path);
            is_taken && folder.birth().ok() != Some(*birth)
        })
    }

    /// Whether `folder` has taken the place of one that may have had a later log.
    pub fn is_put_back(&self, folder: &Folder) -> bool {
        // `tar` and `rsync` make each file anew, and give it its old time. `chown` changes neither of the two.
        let [trace, _] = folder.traces();
        let times = fs::metadata(trace).and_then(|it| Ok((it.created()?, it.modified()?)));
        let is_rewritten =
            times.is_ok_and(|(made, written)| made > written + std::time::Duration::from_secs(1));
        let is_replaced = |(last, now): (&(String, u64), (String, u64))| {
            last.0 == now.0 && (last.1 != now.1 || is_rewritten)
        };
        self.is_restored
            || (self.last_place.as_ref().zip(place_of(folder))).is_some_and(is_replaced)
    }

    /// As a start on `machine` leaves it, by a station with a snapshot of so many `runs`.
    pub fn after_start(self, folder: &Folder, machine: Machine, runs: Run) -> Self {
        let doubted_at = match machine.likeness(&self.machine) {
            Likeness::Unproven => {
                log::warn!(
                    "this machine has shown no serial, so the folder is taken for a copy until it has caught up. \
                     {SERIAL_VARIABLE} can name one"
                );
                Some(runs)
            }
            _ => self.doubted_at.filter(|&it| runs <= it),
        };
        Binding {
            machine: machine.recalling(self.machine),
            doubted_at,
            last_place: place_of(folder),
            is_restored: false,
            ..self
        }
    }

    /// Whether the station may be an image on a second machine, and has yet to catch up.
    pub fn is_in_doubt(&self) -> bool {
        self.doubted_at.is_some()
    }

    pub fn load(folder: &Folder) -> io::Result<Option<Self>> {
        match fs::read(file(folder)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => Ok(Some(serde_json::from_slice(&text?)?)),
        }
    }

    pub fn save(&self, folder: &Folder) -> io::Result<()> {
        if Self::load(folder).is_ok_and(|it| it.as_ref() == Some(self)) {
            return Ok(());
        }
        replace_file(&file(folder), &serde_json::to_vec_pretty(self)?)
    }
}

fn place_of(folder: &Folder) -> Option<(String, u64)> {
    let path = fs::canonicalize(folder.path()).ok()?;
    Some((path.to_str()?.to_owned(), folder.birth().ok()?))
}

fn file(folder: &Folder) -> PathBuf {
    folder.identity().join("machine")
}

/// The home that the log in `folder` names, if that can be read.
fn logged_home(folder: &Folder, identity: &Identity) -> Option<u64> {
    let store = DiskStore::open_in(FileVolume(folder.store()), folder, identity).ok()?;
    let lineage: Lineage = Record::Log.decode(&store.get(Record::Log).ok()??).ok()?;
    lineage.home
}

/// How a folder has come to where it is. Only the operator can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// It is the folder that the station last ran from, or a copy that was made since. It keeps its mark.
    Moved,
    /// It is from a backup, and the station may have voted since. It loses its mark.
    Restored,
}

/// Binds the stopped station in `folder` to this machine. The caller vouches that it will run on no other.
///
/// Unless the `arrival` is given, it must `ask`, since a backup can be put back in place. With no answer the
/// station does without its mark, but a later call can still say that it was moved. Returns whether it has its mark.
pub fn bind_to_this_machine(
    folder: &Folder,
    catalog: &Catalog,
    arrival: Option<Arrival>,
    ask: impl FnOnce() -> Result<Option<Arrival>>,
) -> Result<bool> {
    folder.check()?;
    let _lock = folder.lock()?;
    let (machine, birth) = (Machine::this()?, folder.birth()?);
    let identity = epochs::current(folder, catalog)?;
    let mark = MarkFile::open(folder, &identity);
    let last = Binding::load(folder).ok().flatten().unwrap_or_default();
    let last_home = last.last_place.as_ref().map(|it| it.1 ^ last.move_id);
    let marked_home = mark
        .latest()
        .and_then(|it| it.home)
        .or(last_home.filter(|_| !mark.is_lost()));
    let arrival = match arrival {
        None => ask()?,
        given => given,
    };
    // A folder that has had neither a mark nor a binding is to get its first mark for this home.
    let first_home = || logged_home(folder, &identity).unwrap_or(birth);
    let marked_home = marked_home.or_else(|| (!mark.is_lost()).then(first_home));
    let kept_home = marked_home.filter(|_| arrival == Some(Arrival::Moved));
    let binding = Binding {
        machine,
        move_id: match kept_home {
            Some(home) => home ^ birth,
            None => getrandom::u64().context("the system gives no randomness")?,
        },
        last_place: None,
        doubted_at: None,
        is_restored: kept_home.is_none(),
    };
    if arrival == Some(Arrival::Restored) {
        mark.erase().context("cannot erase identity/mark")?;
    }
    (binding.save(folder)).with_context(|| format!("cannot write {}", file(folder).display()))?;
    Ok(kept_home.is_some())
}

#[test]
fn a_machine_with_no_serial_is_in_doubt_from_each_boot_until_its_snapshot_is_newer() {
    use crate::machine::tests::{BOOT, machine};

    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::new(dir.path());
    fs::create_dir(folder.identity()).unwrap();
    let starts = [
        ("01", 0),
        ("01", 5),
        ("02", 5),
        ("02", 5),
        ("02", 0),
        ("02", 6),
        ("02", 0),
    ];
    let doubts = starts.map(|(boot, runs)| {
        let machine = machine(&[(BOOT, boot)]);
        let binding = Binding::check(&folder, &machine).unwrap();
        let binding = binding.after_start(&folder, machine, runs);
        binding.save(&folder).unwrap();
        binding.is_in_doubt()
    });
    assert_eq!(doubts, [false, false, true, true, true, false, false]);
}

#[test]
fn a_voter_with_no_serial_is_refused_at_its_first_start_on_any_machine_but_a_trial_s() {
    use crate::machine::tests::{BOOT, CARD, machine};

    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::of(dir.path(), 0);
    fs::create_dir_all(folder.identity()).unwrap();
    let [made_on, bare, named] = [
        &[(BOOT, "01")][..],
        &[(BOOT, "02")],
        &[(BOOT, "02"), (CARD, "c1")],
    ]
    .map(machine);
    fs::write(folder.made_in(), made_on.boot().unwrap()).unwrap();
    let refusal = |machine| {
        let binding = Binding::check(&folder, machine).unwrap();
        let checked = binding.check_voter(&folder, machine, false);
        checked.err().map(|it| it.to_string()).unwrap_or_default()
    };
    assert!(refusal(&bare).contains(SERIAL_VARIABLE));
    assert_eq!([refusal(&made_on), refusal(&named)], ["", ""]);

    fs::remove_file(folder.made_in()).unwrap();
    assert!(refusal(&made_on).contains(SERIAL_VARIABLE));
    let on_the_stand_in = Binding::check(&folder, &made_on)
        .unwrap()
        .check_voter(&folder, &made_on, true);
    assert!(on_the_stand_in.is_ok());
    fs::write(dir.path().join(ROSTER_FILE), "").unwrap();
    assert_eq!(refusal(&made_on), "");

    Binding::check(&folder, &made_on)
        .unwrap()
        .save(&folder)
        .unwrap();
    assert!(refusal(&named).contains("quiet-mesh bind"));
}
