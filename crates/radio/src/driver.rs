use std::io;
use std::time::{Duration, Instant};

use mio::{Registry, Token};
use quiet_mesh_core::{Slot, StationId, Time};

use crate::control::Clock;
use crate::wire::{self, FromStation, Hello, ToStation, WireError};
use crate::{Address, Connection, Fleet, Host, LinkState, Radio, Received};

const FIRST_RETRY: Duration = Duration::from_millis(20);
const LAST_RETRY: Duration = Duration::from_secs(1);

/// The most reads in one [`Radio::serve`], so that a busy channel cannot starve the clients.
const READS_PER_TURN: usize = 16;

/// The radio of a station that stands on a channel process. It reconnects for ever.
pub struct ChannelRadio {
    address: Address,
    registry: Registry,
    token: Token,
    connection: Option<Connection>,
    /// When to call again although the token is not ready.
    wake: Option<Instant>,
    retry: Duration,
    session: Session,
}

/// The station's side of the protocol, apart from the socket.
struct Session {
    hello: Hello,
    state: LinkState,
    told: Option<Time>,
    /// Frames before this slot of the current run are not built again.
    next_frame: Slot,
}

impl ChannelRadio {
    /// A radio that attaches to the channel at `address` on its first [`Radio::serve`], and whose
    /// socket raises `token`. `latest` is the latest time on the station's disk, or
    /// [`Time::BeforeFirstRun`]: the host is never told an earlier one.
    pub fn new(
        address: Address,
        station: StationId,
        fleet: Fleet,
        latest: Time,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        Ok(ChannelRadio {
            address,
            registry: registry.try_clone()?,
            token,
            connection: None,
            wake: Some(Instant::now()),
            retry: FIRST_RETRY,
            session: Session {
                hello: Hello {
                    station,
                    fleet,
                    boot: rand::random(),
                    returning: false,
                    latest,
                },
                state: LinkState::Connecting,
                told: None,
                next_frame: 0,
            },
        })
    }

    fn exchange(&mut self, host: &mut dyn Host) -> Result<(), LinkState> {
        let down = |error: &dyn std::fmt::Display| {
            LinkState::Down(format!("channel {}: {error}", self.address))
        };
        let connection = match &mut self.connection {
            Some(connection) => connection,
            vacant => {
                let mut connection = Connection::to(&self.address, &self.registry, self.token)
                    .map_err(|error| down(&error))?;
                let hello = FromStation::Hello(wire::VERSION, self.session.hello);
                wire::encode(&hello, &mut connection.output);
                vacant.insert(connection)
            }
        };
        self.wake = None;
        for _ in 0..READS_PER_TURN {
            let received = connection.receive().map_err(|error| down(&error))?;
            let mut answered;
            loop {
                let (input, output) = connection.buffers();
                let (used, rest) = (self.session.answer(input, output, host)?, input.len());
                answered = !output.is_empty();
                connection.consume(used);
                connection
                    .flush(&self.registry)
                    .map_err(|error| down(&error))?;
                if used == 0 || used == rest {
                    break;
                }
            }
            // Had the channel closed behind its last bytes, the answer would bring that out.
            if received == Received::Nothing || received == Received::All && answered {
                return Ok(());
            }
        }
        self.wake = Some(Instant::now());
        Ok(())
    }
}

impl Radio for ChannelRadio {
    fn serve(&mut self, host: &mut dyn Host) {
        if self.connection.is_none() && self.wake.is_some_and(|wake| Instant::now() < wake) {
            return;
        }
        if let Err(state) = self.exchange(host) {
            if self.session.state == LinkState::Attached {
                self.retry = FIRST_RETRY;
                host.lose_time();
            }
            self.session.state = state;
            self.connection = None;
            // Spread out, so that a fleet does not overflow a restarted channel's backlog.
            self.wake = Some(Instant::now() + self.retry.mul_f32(rand::random_range(0.5..1.0)));
            self.retry = LAST_RETRY.min(2 * self.retry);
        }
    }

    fn timeout(&self) -> Option<Duration> {
        self.wake
            .map(|wake| wake.saturating_duration_since(Instant::now()))
    }

    fn state(&self) -> &LinkState {
        &self.session.state
    }
}

impl Session {
    /// Acts on the whole messages in `input`, and returns the bytes used. It stops before a time
    /// while answers are unsent, since the host may sync its disk there and no plan may wait on that.
    fn answer(
        &mut self,
        input: &[u8],
        output: &mut Vec<u8>,
        host: &mut dyn Host,
    ) -> Result<usize, LinkState> {
        let broken = |error: WireError| LinkState::Down(format!("the channel sent {error}"));
        let (limit, unsent) = (self.hello.fleet.max_message(), output.len());
        let mut used = 0;
        while let Some((message, length)) = wire::decode(&input[used..], limit).map_err(broken)? {
            match message {
                ToStation::Refused(reason) => {
                    return Err(LinkState::Refused(reason.replace(char::is_control, " ")));
                }
                ToStation::Welcome(clock) => host.clock(clock == Clock::Virtual),
                ToStation::Time(_) if output.len() > unsent => break,
                ToStation::Time(now) => self.tell(now, host).map_err(broken)?,
                _ if self.state != LinkState::Attached => {
                    return Err(broken(WireError::Invalid("a message before the time")));
                }
                ToStation::AskPlan { run, block, place } => {
                    let starts = self.block_start(block).map(|slot| Time::At { run, slot });
                    let plan = (starts >= self.told).then(|| host.plan(run, block, place));
                    let plan = plan.flatten().filter(|plan| !plan.transmit.is_empty());
                    wire::encode(&FromStation::Plan(plan.map(Into::into)), output);
                }
                ToStation::AskFrame(slot) => {
                    let mut frame = None;
                    if self.in_current_block(slot) && slot >= self.next_frame {
                        self.next_frame = slot + 1;
                        frame = host.frame(slot);
                    }
                    wire::encode(&FromStation::Frame(frame.as_deref()), output);
                }
                ToStation::AskDone => {
                    host.settle();
                    wire::encode(&FromStation::Done, output);
                }
                ToStation::Heard(slot, frame) if self.in_current_block(slot) => {
                    host.hear(slot, frame);
                }
                ToStation::Heard(..) => {}
            }
            used += length;
        }
        Ok(used)
    }

    fn tell(&mut self, now: Time, host: &mut dyn Host) -> Result<(), WireError> {
        if now < self.hello.latest {
            return Err(WireError::Invalid("a time that has passed"));
        }
        if host.is_absurd(now) {
            return Err(WireError::Invalid(
                "a time that is too far ahead to be right",
            ));
        }
        if let Time::At { slot, .. } = now {
            let timing = &self.hello.fleet.timing;
            if slot > timing.slots_per_run || slot % timing.block_slots != 0 {
                return Err(WireError::Invalid("a time that starts no block"));
            }
            if self.told != Some(now) {
                self.next_frame = slot;
            }
        }
        let regained = std::mem::replace(&mut self.state, LinkState::Attached) != self.state;
        self.hello.returning = true;
        self.hello.latest = now;
        if self.told.replace(now) != Some(now) || regained {
            host.advance(now);
        }
        Ok(())
    }

    fn block_start(&self, block: u64) -> Option<Slot> {
        let timing = &self.hello.fleet.timing;
        (block < timing.blocks_per_run()).then(|| block * timing.block_slots)
    }

    fn in_current_block(&self, slot: Slot) -> bool {
        let start = self.block_start(slot / self.hello.fleet.timing.block_slots);
        matches!(self.told, Some(Time::At { slot: now, .. }) if Some(now) == start)
    }
}
