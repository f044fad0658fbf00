"""One machine's part: its stations, their clients, and their rows of `faults.csv`."""

import asyncio
import json
import math
import os
import random
import shutil
import signal
import time
from argparse import Namespace
from contextlib import suppress
from pathlib import Path

from .backlog import Backlog
from .client import Client
from .clock import Clock
from .log import Log, read
from .orders import send_orders
from .scenario import DISK_LOSSES, SETTLING_RUNS, Fault, Scenario, is_fragile
from .station import NoAnswerError, Station, stations_in

FLOODED_EVERY = 7
# The runs between an epoch's announcement and its first. With rovers alone it is less than `rekey`
# asks for, so that some hear late. A rover on cells must have handed it to the fence by then.
NOTICE_RUNS, NOTICE_RUNS_ON_CELLS = 3, 7
# Enough, in runs, for a clock that is held between two runs to have moved on.
MOMENT = 0.01
# How often a station is seen to be alive, and a clock to be going.
WATCH_S = 0.5
# The two copies of a rover's log.
STORE, OWN_LOG = "state/store.redb", "identity/own-entry"
# With it, a rover still knows the keys of a log that it has lost.
KEY_LIST = "identity/key-list"
# With it, a rover knows at its start that it has lost its log.
LOG_TRACE = "identity/log-trace"


async def play(args: Namespace) -> None:
    log, scenario, clock = (
        Log(args.record / f"host-{args.name}.jsonl"),
        Scenario(args.scenario),
        Clock(),
    )
    stderr = args.record / f"host-{args.name}.log"
    is_old = args.previous and not any(it["type"] == "upgrade" for it in log.earlier)
    stations = stations_in(
        args.fleet, args.previous if is_old else args.program, args.channel, stderr
    )
    if ":" not in args.channel:
        own = stations_of_shard(args.record)
        stations = [it for it in stations if it.id in own]
        for station in stations:
            # A thousand that wake at once would keep their shard from a core for seconds.
            station.prefix = ["nice", "-n", "19"]
    clients = [Client(it, log, clock, args.seed, it.id in scenario.rovers) for it in stations]
    close_faults_of_last_life(log, clients)
    schedule = stations[0].schedule()
    log.add("host", name=args.name, stations=[it.id for it in stations], schedule=schedule)

    def is_loaded() -> bool:
        return clock.now < scenario.runs - SETTLING_RUNS

    def due() -> float:
        return min([*clock.duties.values(), *(it.due() for it in clients)])

    try:
        async with asyncio.TaskGroup() as group:
            jobs, supervisors = [clock.follow(stations)], []
            for client in clients:
                station, client.is_upgraded = client.station, not is_old
                station.start()
                busyness = min(random.Random(station.id).paretovariate(1.5), 10) / 2.4
                faults = [
                    it for it in scenario.faults if station.id in it.stations and it.kind != "cut"
                ]
                faults += [Fault(args.upgrade_at, 0, "upgrade", [])] if is_old else []
                supervisors += [group.create_task(supervise(client, faults, clock, args.program))]
                jobs += [client.greet()]
                if not client.has_results:
                    jobs += [ask_in_each_run(client, scenario.runs, clock)]
                    continue
                jobs += [client.add_inputs(args.load * busyness, is_loaded), client.follow_runs()]
                jobs += [client.resend()]
                if scenario.has_orders:
                    jobs += [send_orders(client, scenario.rovers, is_loaded)]
                if args.flood and station.id % FLOODED_EVERY == FLOODED_EVERY - 1:
                    jobs += [client.flood(args.flood, is_loaded)]
            if args.epoch and not any(it["type"] == "epoch" for it in log.earlier):
                jobs += [announce(args.epoch, stations[0], log, clock)]
            jobs += [Backlog(args.record, args.name).publish(due)]
            tasks = [group.create_task(it) for it in jobs]
            await clock.reach(scenario.runs - 1)
            while time.time() < clock.attached_at + (3 if clock.now >= scenario.runs else 30):
                await asyncio.sleep(0.1)
            # The faults under way end, so that no station is left paused for the last questions.
            clock.advance(math.inf)
            await asyncio.gather(*supervisors)
            for task in tasks:
                task.cancel()
        await asyncio.gather(*(client.ask_everything_again() for client in clients))
        log.add("end")
    finally:
        for station in stations:
            station.signal(signal.SIGKILL)


def stations_of_shard(record: Path) -> set[int]:
    while True:
        with suppress(ValueError, StopIteration):
            lines = read(record / "air.jsonl")
            return next(set(it["stations"]) for it in lines if it["type"] == "stations")
        time.sleep(WATCH_S)


def close_faults_of_last_life(log: Log, clients: list[Client]) -> None:
    """A log that has lines already is that of a machine that lost power after the last of them."""
    if not log.earlier:
        return
    last = {it["station"]: it for it in log.earlier if it["type"] in ("fault", "healed")}
    for client in clients:
        line = last.get(client.station.id)
        if line and line["type"] == "fault":
            client.note("healed", kind=line["kind"])
        client.note("fault", kind="power", t=log.earlier[-1]["t"])
        client.note("healed", kind="power")


async def ask_in_each_run(relay: Client, runs: int, clock: Clock) -> None:
    """Only its status shows that a relay has missed an epoch, and so is no part of the fence."""
    for run in range(runs):
        await clock.reach(run + 0.05)
        if clock.now < run + 1:
            with suppress(NoAnswerError):
                await relay.ask_state()


async def announce(epoch: Path, station: Station, log: Log, clock: Clock) -> None:
    """Hands one station what `provision --over-the-air` wrote."""
    roster = json.loads((epoch / "roster.json").read_text())
    notice = NOTICE_RUNS_ON_CELLS if station.schedule() == "cells" else NOTICE_RUNS
    await clock.act_at(roster["first_run"] - notice + MOMENT)
    command = ["rekey", str(station.folder), "--from", str(epoch / "announcement")]
    while await (await asyncio.create_subprocess_exec(station.program, *command)).wait():
        # Its station may be down until the clock moves on.
        await clock.act_at(clock.now + MOMENT)
    log.add("epoch", by=station.id, **{it: roster[it] for it in ("epoch", "first_run", "retired")})


async def supervise(client: Client, faults: list[Fault], clock: Clock, program: str) -> None:
    """Plays the faults in turn, and starts the station again if it ends by itself."""
    station = client.station
    own = (it for it in client.log.earlier if it.get("station") == station.id)
    played = max((it.get("due", -1) for it in own), default=-1)
    due = sorted((it for it in faults if it.at > played), key=lambda it: it.at)
    for fault in [*due, Fault(math.inf, 0, "crash", [])]:
        while not await clock.act_at(fault.at, WATCH_S):
            if station.process and station.process.poll() is not None:
                client.note("exit", code=station.process.returncode)
                await asyncio.sleep(1)
                await strike(client, Fault(-1, 0, "crash", []), clock)
        if clock.now == math.inf:
            return
        if fault.kind == "upgrade":
            station.program, fault.kind = program, "crash"
            client.note("upgrade")
        await strike(client, fault, clock)
        client.is_upgraded = station.program == program


async def strike(client: Client, fault: Fault, clock: Clock) -> None:
    station, kind = client.station, fault.kind
    if kind == "rollback" and not (station.folder / "backup.redb").exists():
        kind = "crash"
    client.note("fault", kind=kind, due=fault.at)
    client.excused_until = math.inf
    if kind == "pause":
        station.signal(signal.SIGSTOP)
    else:
        await station.kill()
    # A machine whose stations are all down has no clock.
    while time.time() < clock.attached_at + 5 and not await clock.act_at(fault.until, WATCH_S):
        pass
    if kind != "pause":
        # On a full disk there is no copy, and the fault is a plain crash.
        with suppress(OSError):
            await asyncio.to_thread(swap_disk, client, kind, client.random.random() < 0.5)
    if kind == "rollback" and not (station.folder / OWN_LOG).exists():
        client.note("unnoticed")
        if not (station.folder / LOG_TRACE).exists():
            client.note("imaged")
    elif kind in DISK_LOSSES and not is_fragile(station.id):
        client.note("log-kept")
    client.note("healed", kind=kind)
    if kind == "pause":
        station.signal(signal.SIGCONT)
    else:
        station.start()
    client.excused_until = 0
    client.is_back.set()


def swap_disk(client: Client, kind: str, renews_backup: bool) -> None:
    station = client.station
    store, backup = station.folder / STORE, station.folder / "backup.redb"
    if kind in DISK_LOSSES and is_fragile(station.id):
        destroy_own_log(station.folder, has_inputs=bool(client.on_this_disk) and client.is_upgraded)
        for name in client.random.choice(((), (KEY_LIST,), (KEY_LIST, LOG_TRACE))):
            (station.folder / name).unlink(missing_ok=True)
    if kind == "rollback":
        copy_synced(backup, store)
    elif store.exists() and (renews_backup or not backup.exists()):
        copy_synced(store, backup)
    if kind == "wipe":
        shutil.rmtree(store.parent)


def destroy_own_log(folder: Path, has_inputs: bool) -> None:
    """A log that had moved to another file would outlive every fault, and none would test its loss."""
    if has_inputs:
        for name in (STORE, OWN_LOG):
            assert (folder / name).exists(), f"{folder} acknowledged an input, and has no {name}"
    (folder / OWN_LOG).unlink(missing_ok=True)


def copy_synced(source: Path, target: Path) -> None:
    draft = target.with_name("copy")
    with draft.open("wb") as file:
        file.write(source.read_bytes())
        file.flush()
        os.fsync(file.fileno())
    draft.replace(target)
