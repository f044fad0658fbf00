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
from itertools import cycle
from pathlib import Path

from .client import Client
from .log import Log
from .orders import send_orders
from .scenario import DISK_LOSSES, SETTLING_RUNS, Fault, Scenario, is_fragile
from .station import NoAnswerError, Station, stations_in

FLOODED_EVERY = 7
# The runs between an epoch's announcement and its first. With rovers alone it is less than `rekey`
# asks for, so that some hear late. A rover on cells must have handed it to the fence by then.
NOTICE_RUNS, NOTICE_RUNS_ON_CELLS = 3, 7
POLL_S = 0.02


class Clock:
    """The time in runs, as the machine's stations tell it."""

    def __init__(self) -> None:
        self.now = -1.0
        self.attached_at = time.time()

    async def follow(self, stations: list[Station]) -> None:
        for station in cycle(stations):
            await asyncio.sleep(POLL_S)
            with suppress(NoAnswerError, TimeoutError):
                async with asyncio.timeout(0.1):
                    status = await station.call("/v1/status")
                if (clock := status.get("clock")) and clock["run"] is not None:
                    self.now = max(self.now, clock["run"] + clock["slot"] / status["slots_per_run"])
                if status.get("radio") == "attached":
                    self.attached_at = time.time()

    async def reach(self, at: float) -> None:
        while self.now < at:
            await asyncio.sleep(POLL_S)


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
    clients = [Client(it, log, args.seed, it.id in scenario.rovers) for it in stations]
    close_faults_of_last_life(log, clients)
    schedule = stations[0].schedule()
    log.add("host", name=args.name, stations=[it.id for it in stations], schedule=schedule)

    def is_loaded() -> bool:
        return clock.now < scenario.runs - SETTLING_RUNS

    try:
        async with asyncio.TaskGroup() as group:
            jobs = [clock.follow(stations)]
            for client in clients:
                station, client.is_upgraded = client.station, not is_old
                station.start()
                busyness = min(random.Random(station.id).paretovariate(1.5), 10) / 2.4
                faults = [
                    it for it in scenario.faults if station.id in it.stations and it.kind != "cut"
                ]
                faults += [Fault(args.upgrade_at, 0, "upgrade", [])] if is_old else []
                jobs += [supervise(client, faults, clock, args.program)]
                if not client.has_results:
                    continue
                jobs += [client.add_inputs(args.load * busyness, is_loaded), client.follow_runs()]
                if scenario.has_orders:
                    jobs += [send_orders(client, scenario.rovers, is_loaded)]
                if args.flood and station.id % FLOODED_EVERY == FLOODED_EVERY - 1:
                    jobs += [client.flood(args.flood, is_loaded)]
            if args.epoch and not any(it["type"] == "epoch" for it in log.earlier):
                jobs += [announce(args.epoch, stations[0], log, clock)]
            tasks = [group.create_task(it) for it in jobs]
            await clock.reach(scenario.runs - 1)
            while time.time() < clock.attached_at + (3 if clock.now >= scenario.runs else 30):
                await asyncio.sleep(0.1)
            for task in tasks:
                task.cancel()
        await asyncio.gather(*(client.ask_everything_again() for client in clients))
        log.add("end")
    finally:
        for station in stations:
            station.signal(signal.SIGKILL)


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


async def announce(epoch: Path, station: Station, log: Log, clock: Clock) -> None:
    """Hands one station what `provision --over-the-air` wrote."""
    roster = json.loads((epoch / "roster.json").read_text())
    notice = NOTICE_RUNS_ON_CELLS if station.schedule() == "cells" else NOTICE_RUNS
    await clock.reach(roster["first_run"] - notice)
    command = ["rekey", str(station.folder), "--catch-up", "--from", str(epoch / "announcement")]
    while await (await asyncio.create_subprocess_exec(station.program, *command)).wait():
        await asyncio.sleep(1)
    log.add("epoch", by=station.id, **{it: roster[it] for it in ("epoch", "first_run", "retired")})


async def supervise(client: Client, faults: list[Fault], clock: Clock, program: str) -> None:
    """Plays the faults in turn, and starts the station again if it ends by itself."""
    station = client.station
    own = (it for it in client.log.earlier if it.get("station") == station.id)
    played = max((it.get("due", -1) for it in own), default=-1)
    due = sorted((it for it in faults if it.at > played), key=lambda it: it.at)
    for fault in [*due, Fault(math.inf, 0, "crash", [])]:
        while clock.now < fault.at:
            await asyncio.sleep(POLL_S)
            if station.process and station.process.poll() is not None:
                client.note("exit", code=station.process.returncode)
                await asyncio.sleep(1)
                await strike(client, Fault(-1, 0, "crash", []), clock)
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
    if kind == "pause":
        station.signal(signal.SIGSTOP)
    else:
        await station.kill()
    # A machine whose stations are all down has no clock.
    while clock.now < fault.until and time.time() < clock.attached_at + 5:
        await asyncio.sleep(POLL_S)
    if kind != "pause":
        # On a full disk there is no copy, and the fault is a plain crash.
        with suppress(OSError):
            swap_disk(station, kind, client.random.random() < 0.5)
    client.note("healed", kind=kind)
    if kind == "pause":
        station.signal(signal.SIGCONT)
    else:
        station.start()
    # Its first answers are the likeliest to be stale.
    for _ in range(10):
        with suppress(NoAnswerError):
            await client.ask_state()
        await asyncio.sleep(POLL_S)


def swap_disk(station: Station, kind: str, renews_backup: bool) -> None:
    store, backup = station.folder / "state/store.redb", station.folder / "backup.redb"
    if kind in DISK_LOSSES and is_fragile(station.id):
        (station.folder / "identity/own-entry").unlink(missing_ok=True)
    if kind == "rollback":
        copy_synced(backup, store)
    elif store.exists() and (renews_backup or not backup.exists()):
        copy_synced(store, backup)
    if kind == "wipe":
        shutil.rmtree(store.parent)


def copy_synced(source: Path, target: Path) -> None:
    draft = target.with_name("copy")
    with draft.open("wb") as file:
        file.write(source.read_bytes())
        file.flush()
        os.fsync(file.fileno())
    draft.replace(target)
