"""One machine's part: its stations, their clients, and the faults that need no second machine."""

import asyncio
import os
import random
import shutil
import signal
from argparse import Namespace
from contextlib import suppress

from .client import DISK_LOSSES, Client
from .log import Log
from .station import NoAnswerError, stations_in

# Only every 21st rover loses disks, which keeps within the 5% that the promises allow.
FRAGILE_EVERY = 21
FLOODED_EVERY = 7
LONGEST_FAULT_S = 8
RECOVERY_S = 10


async def play(args: Namespace) -> None:
    log = Log(args.record / f"host-{args.name}.jsonl")
    stderr = args.record / f"host-{args.name}.log"
    stations = stations_in(args.fleet, args.previous or args.program, args.channel, stderr)
    clients = [Client(station, log, args.seed) for station in stations]
    close_faults_of_last_life(log, clients)
    log.add("host", name=args.name, stations=[it.id for it in stations])
    try:
        async with asyncio.TaskGroup() as group:
            tasks: list[asyncio.Task[None]] = []
            for client in clients:
                client.station.start()
                busyness = min(random.Random(client.station.id).paretovariate(1.5), 10) / 2.4
                jobs = (
                    client.add_inputs(args.load * busyness, args.seconds),
                    client.follow_runs(),
                    supervise(client, args),
                )
                tasks += map(group.create_task, jobs)
            await asyncio.sleep(args.seconds - log.age())
            await channel_has_ended(clients[0])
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


async def channel_has_ended(client: Client) -> None:
    seconds_down = 0
    while seconds_down < 5:
        await asyncio.sleep(1)
        with suppress(NoAnswerError):
            status = await client.station.call("/v1/status")
            seconds_down = seconds_down + 1 if status["radio"] == "down" else 0


async def supervise(client: Client, args: Namespace) -> None:
    """Strikes at random moments, and starts the station again if it ends by itself."""
    station, draw = client.station, client.random
    is_fragile = station.id % FRAGILE_EVERY == FRAGILE_EVERY - 1
    kinds = ("crash", *DISK_LOSSES) if is_fragile else ("crash", "pause")
    chance = args.strikes / 60 * (4 if is_fragile else 1)
    last_strike = args.seconds - LONGEST_FAULT_S
    is_flooded = args.flood and station.id % FLOODED_EVERY == FLOODED_EVERY - 1
    while True:
        await asyncio.sleep(draw.uniform(0, 2))
        if station.process and station.process.poll() is not None:
            client.note("exit", code=station.process.returncode)
            await strike(client, "crash", 1)
        elif station.program != args.program and client.log.age() > args.upgrade_at:
            station.program = args.program
            await strike(client, "crash", 2)
            client.note("upgrade")
        elif is_flooded and station.program == args.program:
            if args.calm < client.log.age() < last_strike - 2 * RECOVERY_S:
                await strike_in_flood(client, draw.choice(kinds), args.flood)
        elif args.calm < client.log.age() < last_strike and draw.random() < chance:
            await strike(client, draw.choice(kinds), draw.uniform(0.5, LONGEST_FAULT_S))


async def strike_in_flood(client: Client, kind: str, inputs: int) -> None:
    """Floods the station before the fault, across it, and while it recovers."""
    draw, known = client.random, len(client.first_runs)
    await client.flood(inputs)
    across = asyncio.create_task(client.flood(inputs // 4))
    await asyncio.sleep(draw.uniform(0, 0.2))
    await strike(client, kind, draw.uniform(0.1, LONGEST_FAULT_S))
    await across
    await client.flood(inputs)
    # Without the wait, the next fault strikes a station that has not recovered.
    if draw.random() < 0.7:
        await asyncio.sleep(RECOVERY_S)
        for offer in list(client.first_runs)[known:]:
            await client.ask_fate(offer)


async def strike(client: Client, kind: str, seconds: float) -> None:
    station = client.station
    store, backup = station.folder / "state/store.redb", station.folder / "backup.redb"
    if kind == "rollback" and not backup.exists():
        kind = "crash"
    client.note("fault", kind=kind)
    if kind == "pause":
        station.signal(signal.SIGSTOP)
    else:
        await station.kill()
    await asyncio.sleep(seconds)
    if kind in DISK_LOSSES:
        client.lose_disk()
    # On a full disk there is no copy, and the fault is a plain crash.
    with suppress(OSError):
        if kind == "wipe":
            shutil.rmtree(store.parent)
        elif kind != "pause":
            source, target = (backup, store) if kind == "rollback" else (store, backup)
            with source.open("rb") as old, (station.folder / "copy").open("wb") as new:
                new.write(old.read())
                new.flush()
                os.fsync(new.fileno())
            (station.folder / "copy").replace(target)
    client.note("healed", kind=kind)
    if kind == "pause":
        station.signal(signal.SIGCONT)
    else:
        station.start()
