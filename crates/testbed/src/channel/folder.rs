use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use mio::net::UnixListener;
use quiet_mesh_core::{Run, Time};
use quiet_mesh_radio::{PublicFleet, with_short_path};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const MARK: &str = "clock.json";
pub(crate) const FLEET: &str = "fleet.json";
pub(crate) const PLACES: &str = "places.json";
const MARK_BYTES: usize = 512;
const MARK_VERSION: u32 = 1;

/// An anchor is saved anew once the clock has parted from it by this much.
const DRIFT: Duration = Duration::from_millis(50);

/// The last run that a channel plays, which keeps block numbers far from overflow.
pub(crate) const MAX_RUN: u64 = u32::MAX as u64;

#[derive(Serialize, Deserialize)]
struct Mark {
    version: u32,
    resume_at: Time,
    anchor: Option<Anchor>,
}

/// A real clock's air time at one moment of the system's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Anchor {
    air: Duration,
    at: SystemTime,
    /// How much of that time was put on to suit the present period.
    #[serde(default)]
    moved_up: Duration,
    guess: Option<Guess>,
}

/// The time of a clock that is lost, which is only the least that the true time can be.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Guess {
    /// The first run that it has played to any station.
    pub played_from: Option<Run>,
}

impl Anchor {
    fn air_now(self) -> Duration {
        (self.air).saturating_add(self.at.elapsed().unwrap_or_default())
    }
}

/// A channel's folder, locked, with the clock's high-water mark. No time after the mark has been
/// announced and no block from the mark on has been played, so a restart resumes there.
pub(crate) struct Folder {
    path: PathBuf,
    handle: File,
    mark: Time,
    anchor: Option<Anchor>,
    mark_file: Option<File>,
}

/// A child that another thread is starting would otherwise keep the lock for a moment.
impl Drop for Folder {
    fn drop(&mut self) {
        drop(self.handle.unlock());
    }
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self> {
        let handle = fs::create_dir_all(path)
            .and_then(|()| File::open(path))
            .with_context(|| format!("cannot make the folder {}", path.display()))?;
        match handle.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another channel is running in {}", path.display())
            }
            locked => locked.with_context(|| format!("cannot lock {}", path.display()))?,
        }
        let file = path.join(MARK);
        let (mark, anchor) = read_mark(&file).with_context(|| {
            format!(
                "{} is damaged or of another version; move it away, and the channel will take the \
                 time from the stations",
                file.display()
            )
        })?;
        let path = path.into();
        Ok(Folder {
            path,
            handle,
            mark,
            anchor,
            mark_file: None,
        })
    }

    pub fn mark(&self) -> Time {
        self.mark
    }

    /// What the real clock would read if it had never stopped, unless it was standing.
    pub fn air(&self) -> Option<Duration> {
        self.anchor.map(Anchor::air_now)
    }

    /// How much of [`Self::air`] was put on to suit the period that was played last.
    pub fn moved_up(&self) -> Duration {
        self.anchor.map_or(Duration::ZERO, |it| it.moved_up)
    }

    /// Set if [`Self::air`] is that of a clock which was lost.
    pub fn guess(&self) -> Option<Guess> {
        self.anchor?.guess
    }

    /// The fleet that was played last. Without it the channel waits for a station to name one.
    pub fn fleet(&self) -> Option<PublicFleet> {
        self.read(FLEET)
    }

    pub fn read<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        serde_json::from_slice(&fs::read(self.path.join(name)).ok()?).ok()
    }

    pub fn write(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let saved = self.replace(name, &serde_json::to_vec(value)?).map(drop);
        saved.with_context(|| format!("cannot save {}", self.path.join(name).display()))
    }

    /// Returns once the new mark would survive a power cut.
    pub fn set_mark(&mut self, resume_at: Time) -> Result<()> {
        match resume_at == self.mark {
            true => Ok(()),
            false => self.save(resume_at, self.anchor),
        }
    }

    /// Raises the mark to `time`, and notes the real clock's `air` time, if that runs, how far
    /// it was `moved_up`, and whether it is a guess.
    pub fn note(
        &mut self,
        time: Time,
        air: Option<Duration>,
        moved_up: Duration,
        guess: Option<Guess>,
    ) -> Result<()> {
        let is_in_step = match (air, self.air()) {
            (Some(air), Some(saved)) => air.abs_diff(saved) < DRIFT && guess == self.guess(),
            (air, saved) => air == saved,
        };
        let at = SystemTime::now();
        let anchor = air.map(|air| Anchor {
            air,
            at,
            moved_up,
            guess,
        });
        match is_in_step && time <= self.mark {
            true => Ok(()),
            false => self.save(time.max(self.mark), anchor),
        }
    }

    fn save(&mut self, resume_at: Time, anchor: Option<Anchor>) -> Result<()> {
        let version = MARK_VERSION;
        let text = serde_json::to_string(&Mark {
            version,
            resume_at,
            anchor,
        })?;
        self.write_mark(format!("{text:MARK_BYTES$}").as_bytes())
            .with_context(|| format!("cannot save {}", self.path.join(MARK).display()))?;
        (self.mark, self.anchor) = (resume_at, anchor);
        Ok(())
    }

    /// The file is replaced once, and then overwritten within one sector, which a disk writes whole.
    /// A rename each time would wait for the file system's journal, and so for every station's disk.
    fn write_mark(&mut self, text: &[u8]) -> io::Result<()> {
        if let Some(file) = &self.mark_file {
            file.write_all_at(text, 0)?;
            return file.sync_data();
        }
        self.mark_file = Some(self.replace(MARK, text)?);
        Ok(())
    }

    fn replace(&self, name: &str, text: &[u8]) -> io::Result<File> {
        let draft = self.path.join(format!("{name}.new"));
        let file = File::create(&draft)?;
        file.write_all_at(text, 0)?;
        file.sync_data()?;
        fs::rename(&draft, self.path.join(name))?;
        self.handle.sync_all()?;
        Ok(file)
    }

    /// Listens on a socket in the folder. The lock shows that any socket of that name is stale.
    pub fn listen(&self, name: &str) -> Result<UnixListener> {
        let path = self.path.join(name);
        if fs::symlink_metadata(&path).is_ok_and(|found| found.file_type().is_socket()) {
            fs::remove_file(&path)?;
        }
        with_short_path(&path, |path| UnixListener::bind(path))
            .with_context(|| format!("cannot listen on {}", path.display()))
    }
}

fn read_mark(file: &Path) -> Result<(Time, Option<Anchor>)> {
    let mark: Mark = match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Ok((Time::BeforeFirstRun, None));
        }
        text => serde_json::from_slice(&text?)?,
    };
    ensure!(
        mark.version == MARK_VERSION,
        "it has format {}, but this program reads format {MARK_VERSION}",
        mark.version
    );
    ensure!(is_playable(mark.resume_at), "its run is out of range");
    Ok((mark.resume_at, mark.anchor))
}

pub(crate) fn is_playable(time: Time) -> bool {
    !matches!(time, Time::At { run, .. } if run > MAX_RUN)
}
