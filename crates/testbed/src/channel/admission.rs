use std::time::Duration;

use quiet_mesh_core::{MAX_RUN_JUMP, Phase, Time, Timing};
use quiet_mesh_radio::PublicFleet;
use quiet_mesh_radio::wire::{AHEAD_OF_CHANNEL, Hello, NUMBERED_AHEAD};

use crate::channel::calendar::Calendar;
use crate::channel::endpoints::{Endpoint, Endpoints};
use crate::channel::folder::{MAX_RUN, is_playable};
use crate::channel::pace::{BLOCK_LEAD, Pace};

/// How long a station that has just left the channel's fleet may wait for others to follow it.
pub(crate) const CHANGEOVER: Duration = Duration::from_secs(2);

/// When a station that is not refused may attach.
pub(crate) enum Admission {
    Now,
    /// Once enough others have changed to its epoch.
    Later,
    /// Once the channel is sure of the time.
    WhenTimed,
    /// Once the main timetable is in play again.
    AfterTurn,
}

/// What a channel plays, and how far it has got.
#[derive(Clone, Copy)]
pub(crate) struct Playing<'a> {
    pub fleet: Option<&'a PublicFleet>,
    pub time: Time,
    /// Whether `time` is only what the folder said, perhaps in an earlier epoch's slots.
    pub is_resuming: bool,
    /// Whether the stations that it served before a restart have yet to have time to come back.
    pub expects_return: bool,
    /// Whether it has attached nobody, and has waited long enough for those that have not asked.
    pub is_deserted: bool,
}

/// Says why this channel could never attach a station.
pub(crate) fn check_fit(hello: &Hello, endpoints: &Endpoints) -> Result<(), String> {
    let (id, roster, stations) = (
        hello.station,
        hello.fleet.timing.stations,
        usize::from(endpoints.roster()),
    );
    if roster > stations || usize::from(id) >= roster {
        return Err(format!(
            "station {id} of a roster of {roster} does not fit the channel's mesh of {stations} stations"
        ));
    }
    if endpoints.own.binary_search(&id).is_err() {
        return Err(format!(
            "station {id} belongs to another shard of this channel, or neither the scenario nor its folder has its place"
        ));
    }
    if !is_sane(&hello.fleet.timing) || !is_playable(hello.latest) || hello.decided > Some(MAX_RUN)
    {
        return Err("this station's timing or clock is outside what a channel can play".into());
    }
    Ok(())
}

/// Says why a station that fits may not attach now.
pub(crate) fn check(
    hello: &Hello,
    playing: Playing,
    endpoints: &mut Endpoints,
    may_wait: bool,
) -> Result<Admission, String> {
    let (id, Playing { fleet, time, .. }) = (hello.station, playing);
    let (now, is_other) = (endpoints.now, fleet != Some(&hello.fleet));
    if is_other {
        (endpoints[id].wish, endpoints[id].tries.last) =
            (Some((hello.fleet.clone(), now)), Some(now));
    }
    // A stray asks again every second, and overhears nothing while it waits.
    let has_just_left =
        endpoints[id].boot.is_some() && !endpoints[id].tries.was_refused(&hello.fleet);
    let is_changing = is_other && may_wait && (has_just_left || playing.expects_return);
    if is_other && !outnumbers(hello, playing, endpoints) {
        if is_changing {
            // Its epoch may skip run numbers, which takes the word of most stations.
            endpoints[id].latest = Some(hello.latest);
            return Ok(Admission::Later);
        }
        // A station tries all its epochs again when these words change.
        let runs = fleet.map_or(String::new(), |it| {
            let (slots, period) = (
                it.timing.slots_per_run,
                Duration::from_nanos(it.timing.period_ns),
            );
            let starts = |fleet, run| Calendar::of(fleet).air_time(Time::At { run, slot: 0 });
            let is_ahead = it.fingerprint == hello.fleet.fingerprint
                && (it.timing.period_ns < hello.fleet.timing.period_ns
                    || starts(it, time.next_run() + 1) < starts(&hello.fleet, time.next_run()));
            let numbered = if is_ahead { NUMBERED_AHEAD } else { "" };
            format!(
                ", whose runs take {slots} slots every {period:?}, shifted by {} ns{numbered}",
                it.shift_ns
            )
        });
        return Err(format!(
            "this station was provisioned for another class, algorithm or epoch than the stations \
             on this channel{runs}"
        ));
    }
    endpoints[id].latest = Some(hello.latest);
    endpoints[id].reckoning = reckoned_air(hello).map(|air| Pace::Going { air, seen: now });
    // A new epoch's longer runs give the same deadline a higher slot.
    let is_same_moment = (is_other || playing.is_resuming) && hello.latest.run() == time.run();
    if let Some(run) = hello.latest.run()
        && hello.latest > time
        && !is_same_moment
        && known_to_most(endpoints, playing.is_deserted).run() < Some(run)
    {
        if is_changing {
            return Ok(Admission::Later);
        }
        return Err(format!(
            "this station has seen run {run}, but {AHEAD_OF_CHANNEL}: it is silent until they get there"
        ));
    }
    let endpoint = &endpoints[id];
    let deadline = Calendar::of(&hello.fleet).last_deadline(time);
    // Hardware that is on the air keeps its id until it has ended its last run, and the change has begun.
    let has_ended = endpoint.told > Some(deadline)
        || endpoint.told == Some(deadline) && endpoint.unconfirmed == 0;
    let has_begun = |it: &Endpoint| {
        it.hardware.epoch > it.hardware.joined && it.hardware.epoch >= hello.hardware.joined
    };
    let is_replacement = hello.hardware.joined > endpoint.hardware.joined;
    let may_give_way =
        !is_replacement || !endpoint.is_on_air() || has_ended && endpoints.iter().any(has_begun);
    match endpoint.boot {
        _ if is_other || endpoint.is_shut_out => Ok(Admission::Now),
        _ if may_give_way
            && hello
                .hardware
                .outranks(&endpoint.hardware, deadline.next_run()) =>
        {
            Ok(Admission::Now)
        }
        Some(boot) if boot == hello.boot => Ok(Admission::Now),
        Some(_) if endpoint.connection.is_some() => Err(format!(
            "station {id} is attached already. If that lasts for over 15 s, this is a clone: is its folder a copy?"
        )),
        // It would go on as if nothing had happened in its name meanwhile.
        Some(_) if hello.returning && hello.hardware.joined == endpoint.hardware.joined => {
            Err(format!(
                "a clone attached as station {id} while this process was away: stop one and restart the other"
            ))
        }
        _ => Ok(Admission::Now),
    }
}

/// Air time by a station's own computer, unless that is further on than its keys could follow.
fn reckoned_air(hello: &Hello) -> Option<Duration> {
    let (run, ago) = hello.began.filter(|it| it.0 <= MAX_RUN)?;
    let calendar = Calendar::of(&hello.fleet);
    let start = calendar.air_time(Time::At { run, slot: 0 });
    // It timed the run by readings that come this early.
    let air = start.checked_add(ago)?.saturating_sub(BLOCK_LEAD);
    let now = calendar.reading_at(air);
    (is_playable(now) && now.run() <= Some(run + MAX_RUN_JUMP / 2)).then_some(air)
}

/// The latest time that over half of the roster has claimed to know. A channel skips no further on
/// such claims, so a few stations with wrong clocks cannot drag the rest along. One that is deserted
/// goes by those that have asked, if there are two.
fn known_to_most(endpoints: &Endpoints, is_deserted: bool) -> Time {
    let is_awaited = |endpoint: &Endpoint| !endpoint.is_retired && !is_deserted;
    let counted = endpoints
        .iter()
        .filter(|endpoint| endpoint.latest.is_some() || is_awaited(endpoint));
    let mut claims = Vec::from_iter(counted.map(|endpoint| endpoint.latest));
    if is_deserted && claims.len() == 1 && endpoints.iter().filter(|it| it.is_missing()).count() > 1
    {
        return Time::BeforeFirstRun;
    }
    let middle = (claims.len() - 1) / 2;
    (claims.select_nth_unstable(middle).1).unwrap_or(Time::BeforeFirstRun)
}

/// Whether more stations want `rival` than the fleet that is `playing`. So neither one stray station
/// nor the retired rovers of an earlier epoch can keep a fleet off the channel. The two cannot take turns. Within
/// one line of announced epochs the relays decide, since rovers follow them. Otherwise rovers do, if
/// there are two, since an epoch by hand can leave all of a fence behind, but keeps a quorum of them.
/// An earlier epoch must also have more stations, or two retired rovers would take a fence's air at night.
fn outnumbers<'a>(hello: &'a Hello, playing: Playing<'a>, endpoints: &'a Endpoints) -> bool {
    let rival = &hello.fleet;
    let wants = |endpoint: &'a Endpoint| match &endpoint.wish {
        _ if endpoint.has_runs() => playing.fleet,
        Some((fleet, at)) if endpoint.tries.stand_by(*at) => Some(fleet),
        _ => playing
            .fleet
            .filter(|_| playing.expects_return && endpoint.is_missing()),
    };
    let is_on_fence = |it: &PublicFleet| it.timing.timetable.is_some();
    let relays_decide = (playing.fleet).is_some_and(|it| {
        it.fingerprint == rival.fingerprint && is_on_fence(it) && is_on_fence(rival)
    });
    let support = |fleet| {
        let all = || (endpoints.iter()).filter(|it| wants(it).is_some_and(|it| Some(it) == fleet));
        let rovers = all().filter(|it| it.is_rover).count();
        // New relays ask for their epoch before the fence has begun it.
        let relays = all()
            .filter(|it| relays_decide && !it.is_rover && !it.is_shut_out && it.boot.is_some());
        (
            relays.count(),
            (Some(rovers).filter(|&it| it > 1), all().count()),
        )
    };
    let is_later = |it: &Endpoint| it.has_runs() && it.hardware.epoch > hello.hardware.epoch;
    let is_stale = !relays_decide && endpoints.iter().any(is_later);
    let [new, old] = [Some(rival), playing.fleet].map(support);
    new > old && (!is_stale || new.1.1 > old.1.1)
}

/// Whether the channel's arithmetic and memory hold for this timing.
pub(crate) fn is_sane(timing: &Timing) -> bool {
    let fits = |phase: Phase| {
        phase.frame_len <= timing.frame_len
            && (1..=timing.block_slots).contains(&phase.block_slots)
            && phase.blocks <= 1 << 30
            && (1..=1 << 40).contains(&phase.slot_ns)
    };
    let ns = |phase: Phase| u128::from(phase.slots()) * u128::from(phase.slot_ns);
    (1..=1 << 16).contains(&timing.frame_len)
        && (1..=1 << 22).contains(&timing.block_slots)
        && (1..=64).contains(&timing.turnaround_slots)
        && timing.slot_ns <= 1 << 40
        && timing.phases().all(fits)
        && timing.blocks_per_run() <= 1 << 30
        && timing.phases().map(|phase| phase.slots()).sum::<u64>() == timing.slots_per_run
        && (1..=timing.period_ns.into()).contains(&timing.phases().map(ns).sum::<u128>())
        && timing.period_ns <= 1 << 60
}
