"""The period goes from 600 s to an hour, and then back by an epoch by hand, which skips numbers.
Only rover 0 has that epoch in time. The others commit runs 8 and 9 in the hourly epoch, and run 8
carries an order to all. They then get the epoch too.

CONTROL=1 gives rover 0 the epoch as late as the others, and keeps it out of reach for those runs.
"""

import json

from fleet import Fleet, tool
from resends import Rover, case, need


def make(fleet: Fleet, periods: tuple[int, int], first_run: int) -> int:
    toml, out = fleet.scenario / "scenario.toml", fleet.home / f"epoch-{first_run}"
    toml.write_text(toml.read_text().replace(*(f"period_s = {it}" for it in periods)))
    after = ["--after", fleet.roster, "--first-run", first_run, "--json"]
    made = json.loads(tool("provision", fleet.scenario, "--out", out, *after))
    fleet.roster = out
    return int(made["first_run"])


def install(fleet: Fleet, ids: list[int]) -> None:
    for id in ids:
        tool("rekey", fleet.folders[id], "--from", fleet.roster / f"station-{id}")


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    rover = Rover(fleet)
    make(fleet, (600, 3600), 3)
    install(fleet, fleet.stations)
    rover.play(4)
    first = make(fleet, (3600, 600), 8)
    need(first > 20, "no number is skipped")
    early = [] if control else [0]
    install(fleet, early)
    rover.play(2)
    fleet.cut([0])
    tool("order", rover.folder, "return")
    rover.play(2)
    need(rover.counted() == 100, "run 9 did not commit")
    install(fleet, [it for it in fleet.stations if it not in early])
    fleet.cut()
    for run in range(first + 12, first + 22):
        fleet.play(run)
    need(fleet.report(0, run).get("counted"), "rover 0 is not back")
    told = json.dumps(fleet.report(0, 8))[:60]
    skipped = fleet.get(0, "/v1/status").get("skipped")
    inbox = tool("inbox", fleet.folders[0]).strip()
    return "return" in inbox, f"rover 0 has skipped {skipped}, tells {told}, and has: {inbox}"


case(play, algorithms=["census", "orders"])
