"""The commands. Each exits 1 on a breach."""

import asyncio
import json
import os
import random
import sys
from argparse import ArgumentDefaultsHelpFormatter, ArgumentParser, Namespace
from pathlib import Path

from . import air, host, log, nodes
from .controls import run_controls
from .copies import play_copies
from .day import play_day
from .merge import KINDS, merge
from .record import Record
from .scenario import Scenario, draw_faults, write_faults
from .season.controls import run_controls as run_season_controls
from .season.judge import judge
from .season.record import Record as SeasonRecord
from .season.seeds import play_seasons
from .station import stations_in
from .verdict import Verdict
from .verify import verify


def arguments() -> Namespace:
    program = ArgumentParser(add_help=False)
    program.add_argument("--program", default="quiet-mesh", help="the executable under test")
    live = ArgumentParser(add_help=False, parents=[program])
    live.add_argument("--record", type=Path, required=True, help="on a disk that no fault hits")
    live.add_argument("--previous", metavar="PROGRAM", help="the executable until the upgrade")
    live.add_argument("--upgrade-at", type=int, default=0, metavar="RUN")
    live.add_argument("scenario", type=Path)

    parser = ArgumentParser(prog="python3 -m faults")
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, summary: str, *parents: ArgumentParser) -> ArgumentParser:
        style = ArgumentDefaultsHelpFormatter
        return commands.add_parser(name, help=summary, parents=parents, formatter_class=style)

    it = command("draw", "replace a scenario's faults.csv with faults of every kind")
    it.add_argument("scenario", type=Path)
    it.add_argument("--share", type=float, default=0.05, help="of the stations, struck in each run")
    it.add_argument("--seed", type=int, default=1)

    it = command("air", "run the channel, log its clock, and play the cuts and moves", live)
    it.add_argument("--dir", type=Path, required=True, help="the channel's folder")
    it.add_argument("--listen", required=True, metavar="IP:PORT")
    it.add_argument("--clock", choices=("virtual", "real"), required=True)
    it.add_argument("--pace", type=float, default=0, help="the fewest seconds for a run")
    it.add_argument("--kill-channel", type=int, default=0, metavar="N", help="in every Nth run")
    it.add_argument("--option", action="append", default=[], help="for the channel, as shard=0")
    it.add_argument("--wait-for", metavar="NAME", help="between runs, a host with this --record")

    it = command("host", "run a machine's stations and clients; again after a power cut", live)
    it.add_argument("fleet", type=Path, help="a folder with this machine's station folders")
    it.add_argument("--name", required=True, help="this machine's name in the record")
    it.add_argument("--channel", required=True, help="HOST:PORT, or the --dir of its own shard")
    it.add_argument("--load", type=float, default=2, help="inputs a second at the mean station")
    it.add_argument("--flood", type=int, default=0, help="more in each run, at every 7th station")
    it.add_argument("--seed", type=int, default=1, help="of the inputs")
    it.add_argument("--epoch", type=Path, help="what `provision --over-the-air` wrote")

    it = command("nodes", "play the channel and eight machines' faults on this one", program)
    it.add_argument("scenario", type=Path)
    it.add_argument("fleet", type=Path, help="what `provision` wrote. Its folders are moved")
    it.add_argument("--record", type=Path, required=True)
    it.add_argument("--shards", action="store_true", help="each has a shard of the channel")
    it.add_argument("--load", type=float, default=2, help="as for `host`")
    it.add_argument("--port", type=int, default=7000, help="the first of eight")
    it.add_argument("--clock", choices=("virtual", "real"), default="virtual")
    it.add_argument("--pace", type=float, default=2, help="the fewest seconds for a run")
    it.add_argument("--epoch", type=Path, nargs="*", default=[], help="as for `host`")

    it = command("note", "log a fault from outside, before it starts and after it ends")
    it.add_argument("record", type=Path)
    it.add_argument("edge", choices=("fault", "healed"))
    it.add_argument("kind", choices=sorted(KINDS.keys() - {"power"}))
    it.add_argument("hosts", nargs="+")

    it = command("merge", "join the machines' records into a history")
    it.add_argument("records", type=Path, help="a folder with every machine's record under it")
    it.add_argument("--scenario", type=Path, required=True)
    it.add_argument("--out", type=Path, required=True)
    it.add_argument("--skew", type=float, default=0.1, help="seconds that the clocks may differ")

    it = command("copies", "run a copy of a station while the original is away", program)
    it.add_argument("--out", type=Path, required=True)

    it = command("day", "play a day of a whole fleet as processes, and check it", program)
    it.add_argument("--out", type=Path, required=True)
    it.add_argument("--rovers", type=int, default=800)
    it.add_argument("--runs", type=int, default=144, help="48 at least")
    it.add_argument("--seed", type=int, default=1)

    season = ArgumentParser(add_help=False, parents=[program])
    season.add_argument("--out", type=Path, required=True)
    season.add_argument("--runs", type=int, default=40, help="with faults and changes")
    season.add_argument("--courier", default="target/debug/examples/courier", help="in Rust")
    season.add_argument("--min-progress", type=float, default=100, help="percent of what is owed")
    season.add_argument("--spare", nargs="*", default=[], help="kinds or targets of faults")
    command("season", "play a season from the broker to the result", season).add_argument(
        "seed", type=int
    )

    it = command("seasons", "play many, and keep the records of those that fail", season)
    it.add_argument("--first", type=int, default=random.randrange(10**9), help="seed")
    it.add_argument("--count", type=int, default=40)
    it.add_argument("--jobs", type=int, default=4)

    it = command("season-controls", "falsify sound seasons, and see that their judge fails")
    it.add_argument("seasons", type=Path, nargs="+")

    for it in (
        command("judge-season", "judge a season's record again"),
        command("collect", "restart the stations that `cluster` left, for their reports", program),
        command("verify", "judge a history"),
        command("controls", "falsify a sound history, and see that `verify` fails"),
    ):
        it.add_argument("history", type=Path)
    return parser.parse_args()


async def collect(history: Path, program: str) -> None:
    no_channel = str(history / "channel")
    stations = stations_in(history / "fleet", program, no_channel, Path(os.devnull))
    relays = json.loads((history / "summary.json").read_text()).get("decoys", [])
    stations = [it for it in stations if it.id not in relays]
    reports: list[log.Line] = []
    for first in range(0, len(stations), 16):
        some = (it.reports_after_restart() for it in stations[first : first + 16])
        reports += (report for told in await asyncio.gather(*some) for report in told)
    log.write(history / "reports.jsonl", reports)


def print_verdict(verdict: Verdict) -> bool:
    print(json.dumps(verdict.figures))
    for rule, breaches in verdict.breaches.items():
        print(f"BREACH of {rule}, {len(breaches)} times", *breaches[:5], sep="\n  ")
    print("FAILED" if verdict.breaches else "passed")
    return not verdict.breaches


def main(args: Namespace) -> bool:
    match args.command:
        case "draw":
            scenario = Scenario(args.scenario)
            write_faults(scenario, draw_faults(scenario, args.share, random.Random(args.seed)))
        case "air":
            air.play(args)
        case "host":
            asyncio.run(host.play(args))
        case "nodes":
            return asyncio.run(nodes.play(args))
        case "note":
            log.Log(args.record / "notes.jsonl").add(args.edge, kind=args.kind, hosts=args.hosts)
        case "merge":
            print(json.dumps(merge(args.records, Scenario(args.scenario), args.out, args.skew)))
        case "collect":
            asyncio.run(collect(args.history, args.program))
        case "verify":
            return print_verdict(verify(Record.read(args.history)))
        case "copies":
            return print_verdict(asyncio.run(play_copies(args.program, args.out)))
        case "day":
            return print_verdict(play_day(args))
        case "controls":
            return run_controls(Record.read(args.history))
        case "season":
            # Only this command needs paho-mqtt.
            from .season.play import play

            args.out = args.out.absolute()
            asyncio.run(play(args))
            return print_verdict(judge(SeasonRecord.read(args.out)))
        case "seasons":
            return play_seasons(args)
        case "judge-season":
            return print_verdict(judge(SeasonRecord.read(args.history)))
        case "season-controls":
            return run_season_controls(list(map(SeasonRecord.read, args.seasons)))
    return True


sys.exit(0 if main(arguments()) else 1)
