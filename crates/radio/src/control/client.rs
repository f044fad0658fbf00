use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use quiet_mesh_core::{Place, StationId, Time};

use super::{ChannelStatus, PostsHeard, Reply, Request, SOCKET, Steered};
use crate::with_short_path;

/// How long the channel may take over a request, beyond any wait that was asked for.
const ANSWER_WITHIN: Duration = Duration::from_secs(60);

/// A blocking connection to a channel's control socket. A channel serves many at once.
#[derive(Debug)]
pub struct Control {
    stream: BufReader<UnixStream>,
}

/// A request that was not carried out.
#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    /// Nothing listens in that folder.
    #[error("no channel is running in {}", .0.display())]
    NotRunning(PathBuf, #[source] io::Error),
    /// The channel died or stopped answering.
    #[error("lost the channel")]
    Lost(#[from] io::Error),
    /// The channel would not do it.
    #[error("the channel refused: {0}")]
    Refused(String),
}

type Result<T> = std::result::Result<T, ControlError>;

impl Control {
    /// Connects to the channel whose folder is `dir`, giving it `patience` to start.
    pub fn connect(dir: &Path, patience: Duration) -> Result<Self> {
        let started = Instant::now();
        loop {
            match with_short_path(&dir.join(SOCKET), |path| UnixStream::connect(path)) {
                Ok(stream) => {
                    let stream = BufReader::new(stream);
                    return Ok(Control { stream });
                }
                Err(error) if started.elapsed() >= patience => {
                    return Err(ControlError::NotRunning(dir.into(), error));
                }
                Err(_) => std::thread::sleep(Duration::from_millis(5)),
            }
        }
    }

    /// The clock, the stations and the counts.
    pub fn status(&mut self) -> Result<ChannelStatus> {
        match self.ask(&Request::Status, Duration::ZERO)? {
            Reply::Status(status) => Ok(*status),
            other => Err(unexpected(&other)),
        }
    }

    /// What the posts have heard of the latest run.
    pub fn posts(&mut self) -> Result<PostsHeard> {
        match self.ask(&Request::Posts, Duration::ZERO)? {
            Reply::Posts(heard) => Ok(heard),
            other => Err(unexpected(&other)),
        }
    }

    /// The cuts and moves that are in force, whoever asked for them.
    pub fn steered(&mut self) -> Result<Steered> {
        match self.ask(&Request::Steered, Duration::ZERO)? {
            Reply::Steered(steered) => Ok(steered),
            other => Err(unexpected(&other)),
        }
    }

    /// Lets the clock go to its first reading at or after `time`, and stand there. The stations are
    /// told that time, and the block that it starts is not played. A run's deadline, or any slot
    /// past it, holds between runs. A time that has passed holds at the next chance.
    pub fn hold_at(&mut self, time: Time) -> Result<()> {
        self.order(&Request::HoldAt(time))
    }

    /// The same, but wakes no station for it. Those that matter are then asked to [confirm](Self::confirm).
    pub fn hold_quietly_at(&mut self, time: Time) -> Result<()> {
        self.order(&Request::HoldQuietlyAt(time))
    }

    /// Tells these stations the time of a quiet hold. [`Self::wait_until`] waits until they have acted on it.
    pub fn confirm(&mut self, stations: &[StationId]) -> Result<()> {
        self.order(&Request::Confirm(stations.to_vec()))
    }

    /// Lets the clock go on for good.
    pub fn release(&mut self) -> Result<()> {
        self.order(&Request::Release)
    }

    /// Waits until the clock reaches `time`. Where it is held there, this also waits until every
    /// responsive station has acted on that time and the tap is written. Returns false on timeout.
    pub fn wait_until(&mut self, time: Time, timeout: Duration) -> Result<bool> {
        let timeout_ms = milliseconds(timeout);
        self.wait(&Request::WaitUntil { time, timeout_ms }, timeout)
    }

    /// Waits until these stations are attached and have acted on the time. Returns false on timeout.
    pub fn wait_attached(&mut self, stations: &[StationId], timeout: Duration) -> Result<bool> {
        let request = Request::WaitAttached {
            stations: stations.to_vec(),
            timeout_ms: milliseconds(timeout),
        };
        self.wait(&request, timeout)
    }

    /// Says that these stations' processes are stopped, so that nothing waits for them, or that
    /// they go on. A station that attaches anew is not stopped.
    pub fn set_stopped(&mut self, stations: &[StationId], stopped: bool) -> Result<()> {
        let stations = stations.to_vec();
        self.order(&Request::SetStopped { stations, stopped })
    }

    /// Silences these stations' radios from the next block on, whatever they have pledged. They then
    /// count as [stopped](Self::set_stopped).
    pub fn cut_power(&mut self, stations: &[StationId]) -> Result<()> {
        self.order(&Request::CutPower(stations.to_vec()))
    }

    /// Replaces the cuts from the next block on. Each parts its stations from the rest.
    pub fn set_cuts(&mut self, cuts: &[Vec<StationId>]) -> Result<()> {
        self.order(&Request::SetCuts(cuts.to_vec()))
    }

    /// Moves stations from the next block on.
    pub fn move_stations(&mut self, moves: &[(StationId, Place)]) -> Result<()> {
        self.order(&Request::Move(moves.to_vec()))
    }

    /// Ends the channel process. Its tap is complete when this returns.
    pub fn stop(&mut self) -> Result<()> {
        self.order(&Request::Stop)
    }

    fn order(&mut self, request: &Request) -> Result<()> {
        self.wait(request, Duration::ZERO).map(drop)
    }

    fn wait(&mut self, request: &Request, timeout: Duration) -> Result<bool> {
        match self.ask(request, timeout)? {
            Reply::Done => Ok(true),
            Reply::TimedOut => Ok(false),
            other => Err(unexpected(&other)),
        }
    }

    fn ask(&mut self, request: &Request, timeout: Duration) -> Result<Reply> {
        let mut line = serde_json::to_string(request).map_err(io::Error::from)? + "\n";
        let stream = self.stream.get_mut();
        stream.set_read_timeout(timeout.checked_add(ANSWER_WITHIN))?;
        stream.write_all(line.as_bytes())?;
        line.clear();
        if self.stream.read_line(&mut line)? == 0 {
            return Err(io::Error::from(ErrorKind::UnexpectedEof).into());
        }
        match serde_json::from_str(&line).map_err(io::Error::from)? {
            Reply::Error(reason) => Err(ControlError::Refused(reason)),
            reply => Ok(reply),
        }
    }
}

fn milliseconds(timeout: Duration) -> u64 {
    timeout.as_millis().try_into().unwrap_or(u64::MAX)
}

fn unexpected(reply: &Reply) -> ControlError {
    io::Error::other(format!("it answered {reply:?}")).into()
}
