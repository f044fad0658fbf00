use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime};

use quiet_mesh_core::StationId;
use quiet_mesh_radio::Connection;
use quiet_mesh_radio::control::{ChannelStatus, MAX_REQUEST, Reply, Request};

use crate::channel::conductor::Conductor;
use crate::channel::endpoints::{Endpoint, Presence};

/// One connection to the control socket. Its requests are answered in order.
pub(crate) struct Controller {
    pub connection: Connection,
    /// Whether it is to be dropped, once the requests that it has sent are carried out.
    pub closed: bool,
    /// The request that is not answered yet, and when it came.
    pending: Option<(Request, Instant)>,
}

impl Controller {
    pub fn new(connection: Connection) -> Self {
        Controller {
            connection,
            closed: false,
            pending: None,
        }
    }

    /// Answers what can be answered now. Returns whether the channel was asked to stop, which is
    /// left for the caller to confirm.
    pub fn serve(&mut self, conductor: &mut Conductor, tcp: SocketAddr) -> bool {
        loop {
            let (request, since) = match self.pending.take().map(Ok).or_else(|| self.read()) {
                None => return false,
                Some(Ok((Request::Stop, _))) => return true,
                Some(Ok(pending)) => pending,
                Some(Err(error)) => {
                    self.reply(&Reply::Error(format!("not a request: {error}")));
                    continue;
                }
            };
            let Some(reply) = carry_out(&request, since, conductor, tcp) else {
                self.pending = Some((request, since));
                return false;
            };
            self.reply(&reply);
        }
    }

    /// Whether it has sent more than a request may hold, or does not read its replies.
    pub fn is_flooding(&mut self) -> bool {
        self.connection.buffers().0.len() > MAX_REQUEST
            || self.connection.backlog() > 16 * MAX_REQUEST
    }

    pub fn reply(&mut self, reply: &Reply) {
        let output = &mut self.connection.output;
        serde_json::to_writer(&mut *output, reply).expect("replies are plain data");
        output.push(b'\n');
    }

    fn read(&mut self) -> Option<serde_json::Result<(Request, Instant)>> {
        let input = self.connection.buffers().0;
        let end = input.iter().position(|&byte| byte == b'\n')?;
        let request = serde_json::from_slice(&input[..end]);
        self.connection.consume(end + 1);
        Some(request.map(|request| (request, Instant::now())))
    }
}

/// Returns `None` while a wait goes on.
fn carry_out(
    request: &Request,
    since: Instant,
    conductor: &mut Conductor,
    tcp: SocketAddr,
) -> Option<Reply> {
    if let Err(reason) = check(request, conductor.endpoints.roster()) {
        return Some(Reply::Error(reason));
    }
    let wait = |met: bool, timeout_ms: u64| match met {
        true => Some(Reply::Done),
        false => (since.elapsed() >= Duration::from_millis(timeout_ms)).then_some(Reply::TimedOut),
    };
    match request {
        Request::Status => return Some(Reply::Status(Box::new(status(conductor, tcp)))),
        Request::Posts => return Some(Reply::Posts(conductor.recorder.heard.clone())),
        Request::Steered => return Some(Reply::Steered(conductor.steered.clone())),
        Request::WaitUntil { time, timeout_ms } => {
            return wait(conductor.has_reached(*time), *timeout_ms);
        }
        Request::WaitAttached {
            stations,
            timeout_ms,
        } => {
            let mut endpoints = stations.iter().map(|&id| &conductor.endpoints[id]);
            let met = endpoints.all(|endpoint| endpoint.has_runs() && endpoint.unconfirmed == 0);
            return wait(met, *timeout_ms);
        }
        Request::HoldAt(time) => conductor.set_hold(Some(*time), false),
        Request::HoldQuietlyAt(time) => conductor.set_hold(Some(*time), true),
        Request::Confirm(stations) => conductor.confirm(stations.iter().copied()),
        Request::Release => conductor.set_hold(None, false),
        Request::SetStopped { stations, stopped } => {
            for &id in stations {
                conductor.set_stopped(id, *stopped);
            }
        }
        Request::CutPower(stations) => stations.iter().for_each(|&id| conductor.cut_power(id)),
        Request::SetCuts(cuts) => {
            conductor.resolver.stage().medium.set_cuts(cuts);
            conductor.steered.cuts.clone_from(cuts);
        }
        Request::Move(moves) => {
            for &(id, place) in moves {
                conductor.move_station(id, place);
            }
        }
        Request::Stop => {}
    }
    Some(Reply::Done)
}

fn check(request: &Request, roster: StationId) -> Result<(), String> {
    let highest = match request {
        Request::WaitAttached { stations, .. } | Request::SetStopped { stations, .. } => {
            stations.iter().max()
        }
        Request::CutPower(stations) | Request::Confirm(stations) => stations.iter().max(),
        Request::SetCuts(cuts) => cuts.iter().flatten().max(),
        Request::Move(moves) => moves.iter().map(|(id, _)| id).max(),
        _ => None,
    };
    match highest {
        Some(id) if *id >= roster => Err(format!(
            "there is no station {id}: the ids go from 0 to {}",
            roster - 1
        )),
        _ => Ok(()),
    }
}

fn status(conductor: &Conductor, tcp: SocketAddr) -> ChannelStatus {
    let endpoints = &conductor.endpoints;
    let those = |test: fn(&Endpoint) -> bool| {
        Vec::from_iter(endpoints.ids().filter(|&id| test(&endpoints[id])))
    };
    let (fleet, time, time_set) = conductor.shown();
    let since_epoch = time_set.duration_since(SystemTime::UNIX_EPOCH);
    ChannelStatus {
        clock: conductor.clock,
        time,
        time_unix_us: since_epoch.unwrap_or_default().as_micros() as u64,
        hold: conductor.hold,
        held: conductor.is_held(),
        timing: fleet.map(|it| it.timing.clone()),
        tcp,
        attached: those(|endpoint| endpoint.presence != Presence::Absent && !endpoint.is_astray())
            .len(),
        absent: those(Endpoint::is_missing),
        unresponsive: those(|endpoint| {
            endpoint.presence != Presence::Absent && !endpoint.is_on_air()
        }),
        absent_shards: conductor.peers.absent().collect(),
        refusals: conductor.refusals.0.clone(),
        counts: conductor.flow.counts,
    }
}
