"""Joins the machines' logs into the folder that `quiet-mesh check` and `verify` read."""

import json
import math
import shutil
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from . import log
from .log import Line
from .record import quorum_of
from .scenario import Scenario

# A machine that is cut off from the channel hears no clock, as if it were paused.
KINDS = {"power": "crash", "partition": "pause", "freeze": "pause"}
KINDS |= {"slow-disk": "disk", "full-disk": "disk"}
FIRST_EPOCH: Line = {"epoch": 0, "retired": []}
# How long a connection to a machine that has vanished stays open.
NOTICE_S = 15
# `rekey` allows an announcement so many runs to cross the fence.
HEARING_RUNS = 6
# A muffled listener invites to this share of a rover's range.
INVITATION = 0.8
# It owes that while it lacks up to so many relays in its reach. A short fence is all in reach.
MOST_LACKING = 3
# What only `verify` reads.
NOTICES = ("epoch", "latest", "repeat", "status", "unsettled", "undated", "unanswered-fate")


class Timeline:
    """One shard's clock at a time of day, to within the machines' skew.

    An upgrade changes a run's length, so slots are scaled to the last run's.
    """

    def __init__(self, air: list[Line], skew: float) -> None:
        self.air = air
        self.stations = [s for it in air if it["type"] == "stations" for s in it["stations"]]
        self.samples = [it for it in air if it["type"] == "clock"]
        self.times = [it["t"] for it in self.samples]
        self.starts = [it["t"] for it in air if it["type"] == "start"][1:]
        self.skew = skew
        self.slots: int = self.samples[-1]["slots"]
        self.runs: int = self.samples[-1]["run"] + 1
        self.of_run: dict[int, list[Line]] = defaultdict(list)
        for sample in self.samples:
            sample["slot"] = sample["slot"] * self.slots // sample["slots"]
            self.of_run[sample["run"]].append(sample)

    def clock(self, index: int) -> Line:
        sample = self.samples[min(max(index, 0), len(self.samples) - 1)]
        return {"run": sample["run"], "slot": sample["slot"]}

    def earliest(self, t: float) -> Line:
        return self.clock(bisect_left(self.times, t - self.skew) - 1)

    def latest(self, t: float) -> Line:
        return self.clock(bisect_left(self.times, t + self.skew))

    def last_heard(self, station: int, t: float) -> int | None:
        """The run in which the channel has just died, if the station has not attached since."""
        start = max((it for it in self.starts if t - NOTICE_S < it < t), default=None)
        if start is None:
            return None
        first, end = bisect_left(self.times, start), bisect_left(self.times, t - self.skew)
        is_away = all(station in it["away"] for it in self.samples[first:end])
        return self.clock(first - 1)["run"] if is_away else None

    def span(self, run: int) -> tuple[float, float]:
        samples = self.of_run[run]
        end = next((it for it in samples if it["slot"] >= self.slots), samples[-1])
        return samples[0]["t"] - self.skew - 0.1, end["t"] + self.skew


def merge(records: Path, scenario: Scenario, out: Path, skew: float) -> Line:
    shards = [log.read(path) for path in sorted(records.rglob("air.jsonl"))]
    hosts = [log.read(path) for path in sorted(records.rglob("host-*.jsonl"))]
    if any(lines[-1]["type"] != "end" for lines in [*shards, *hosts]):
        raise SystemExit("a log has no end: wait for every machine to finish")
    lines = [line for lines in hosts for line in lines]
    stations_of = {it["name"]: it["stations"] for it in lines if it["type"] == "host"}
    for note in (it for path in records.rglob("notes.jsonl") for it in log.read(path)):
        lines += [note | {"station": it} for host in note["hosts"] for it in stations_of[host]]
    timelines, roster = [Timeline(it, skew) for it in shards], len(scenario.first_places)
    timeline = max(timelines, key=lambda it: len(it.of_run))
    timeline_of = dict.fromkeys(scenario.first_places, timeline)
    timeline_of |= {station: it for it in timelines for station in it.stations}
    air = timeline.air
    epochs = [it for it in lines if it["type"] == "epoch"]
    commits = [it["last_commit"] for it in lines if it["type"] == "status" and it["last_commit"]]
    for epoch in epochs:
        # It begins after the run that commits it, which may be late. `verify` judges by how much.
        epoch["due"] = max(epoch["first_run"], timeline.latest(epoch["t"])["run"] + 2)
        earlier = (it["run"] + 1 for it in commits if it["epoch"] < epoch["epoch"])
        epoch["first_run"] = max([epoch["first_run"], *earlier])
    # A retired rover is silent for good.
    for epoch in epochs:
        since = timeline.span(min(epoch["first_run"], timeline.runs) - 1)[1] - 2 * skew
        retired = set(epoch["retired"]) - set(epoch_of(epoch["first_run"] - 1, epochs)["retired"])
        lines += [{"t": since, "type": "fault", "kind": "retired", "station": it} for it in retired]
    lines.sort(key=lambda line: float(line["t"]))
    faults = list(fault_spans(lines))

    history: list[Line] = []
    events: list[Line] = []
    acknowledged = {it["offer"] for it in lines if it["type"] == "ack"}
    for line in lines:
        if line["type"] == "fate" and line["offer"] not in acknowledged:
            line["type"] = "unanswered-fate"
        for it in translate(line, timeline_of.get(line.get("station", -1), timeline)):
            # The judges know one roster, in which a retired rover is excluded.
            if "excluded" in it:
                it["excluded"] = sorted(it["excluded"] + epoch_of(it["run"], epochs)["retired"])
            if "at" in it:
                events.append(it | {"after": len(history)})
            else:
                history.append(it)
    end = {"after": len(history), "at": timeline.latest(math.inf)}
    statuses = [it for it in lines if it["type"] == "status"]
    on_apertures = any(it["schedule"] == "apertures" for it in lines if it["type"] == "host")
    longest_link = scenario.longest_link if on_apertures else 1
    in_fence: list[tuple[float, int]] = []
    for run in sorted(timeline.of_run.keys() - {-1}):
        epoch = epoch_of(run, epochs)
        quorum = quorum_of(len(scenario.fence) or len(scenario.rovers) - len(epoch["retired"]))
        # A relay that missed the announcement is on its own schedule until it has heard.
        late = (it for it in statuses if not knows(it, epoch))
        unaware = {it["station"] for it in late if it["t"] > timeline.span(run - 1)[1] - 2 * skew}
        unaware -= set(scenario.rovers)
        # That is no excuse for one that has been part of the fence for long enough to hear.
        chances = Counter(relay for t, relay in in_fence if t > epoch.get("t", 0))
        unaware = {it for it in unaware if chances[it] < HEARING_RUNS}
        on_air: set[int] = set()
        for shard in (it for it in timelines if run in it.of_run):
            own = {station for station, it in timeline_of.items() if it is shard}
            on_air |= steady_in(run, shard, faults, own)
        steady = on_air - unaware
        cut = {s for it in air if it["type"] == "cut" and it["run"] == run for s in it["stations"]}
        about = end | {"run": run}
        if scenario.fence:
            owed, piece = served(scenario, run, steady, cut, quorum)
            start, deadline = timeline.span(run)
            _, linked = served(scenario, run, on_air, cut, quorum)
            in_fence += [(start, it) for it in linked if it not in scenario.rovers]
            lasting = (it for it in faults if it["t"] < start and it["until"] > deadline)
            down = {it["station"] for it in lasting if not it["kind"].endswith("-disk")}
            events.append(about | {"type": "joined", "stations": owed})
            down &= scenario.fence
            events.append(about | {"type": "relays", "up": piece, "down": sorted(down)})
            continue
        for kind, reach in (("joined", longest_link), ("joined-by-long-links", 1)):
            links = scenario.links(run, reach * scenario.range_m, steady)
            owed = next((it for it in parts(steady, links, cut) if len(it) >= quorum), [])
            events.append(about | {"type": kind, "stations": owed})

    summary: Line = {"seed": 0, "air_seconds": 0, "transmit_share": 0, "stations": roster}
    summary |= {"decoys": sorted(scenario.first_places.keys() - set(scenario.rovers))}
    summary |= {"voters": sorted(scenario.fence)}
    summary |= {"runs": timeline.runs, "slots_per_run": timeline.slots}
    seen = figures(lines, air, timeline, faults, roster)
    out.mkdir(parents=True)
    (out / "logs").mkdir()
    for path in records.rglob("host-*.log"):
        shutil.copy(path, out / "logs")
    log.write(out / "history.jsonl", history)
    log.write(out / "events.jsonl", (it for it in events if it["type"] not in NOTICES))
    log.write(out / "notices.jsonl", (it for it in events if it["type"] in NOTICES))
    (out / "summary.json").write_text(json.dumps(summary | seen))
    return seen


def translate(line: Line, timeline: Timeline) -> Iterator[Line]:
    """The history's lines and the events, which have an `at`, for one line of a host's log."""
    t, kind = line["t"], line["type"]
    before, after = {"at": timeline.earliest(t)}, {"at": timeline.latest(t)}
    match kind:
        case "offer":
            heard = {"last_heard": timeline.last_heard(line["station"], t)}
            yield line | before | heard | {"field": "tally", "change": {"add": line["add"]}}
        case "ack":
            yield line
        case "fate" | "epoch" | "order" | "order-fate" | "repeat" | "unsettled" | "undated":
            yield line | after
        case "unnoticed" | "imaged" | "log-kept":
            yield line | after
        case "unanswered-fate":
            yield line | after
            if line["fate"] == "lost":
                yield line | after | {"type": "refused"}
        case "latest" | "status":
            yield line | {"at": timeline.earliest(line["asked"])}
        case "fault" | "healed":
            named = (KINDS | {"retired": "pause"}).get(line["kind"], line["kind"])
            fault = {"kind": named, "cause": line["kind"], "stations": [line["station"]]}
            fault["earliest_run"] = before["at"]["run"]
            yield line | fault | (before if kind == "fault" else after)
        case "report":
            about = {"station": line["station"], "run": line["run"]}
            if line["status"] == "pending":
                yield about | {"type": "pending", "at": timeline.earliest(line["asked"])}
            elif line["status"] == "no-record":
                yield about | after | {"type": "no-record"}
            else:
                slots = (timeline.of_run.get(line["run"]) or timeline.samples[-1:])[0]["slots"]
                end_slot = line["end_slot"] + timeline.slots - slots
                yield line | {"type": "outcome", "end_slot": end_slot}
                yield about | after | {"type": "seen"}
                for it in line.get("received", []):
                    order = {name: it[name] for name in ("from", "to", "text")}
                    yield about | after | order | {"type": "received"}
            if "learned" in line:
                yield about | after | line["learned"] | {"type": "learned"}


def fault_spans(lines: list[Line]) -> Iterator[Line]:
    began = {}
    for line in lines:
        if line["type"] == "fault":
            began[line["station"], line["kind"]] = line
        elif line["type"] == "healed":
            yield began.pop((line["station"], line["kind"])) | {"until": line["t"]}
    yield from (line | {"until": math.inf} for line in began.values())


def during(faults: list[Line], span: tuple[float, float]) -> list[Line]:
    return [it for it in faults if it["t"] < span[1] and it["until"] > span[0]]


def epoch_of(run: int, epochs: list[Line]) -> Line:
    begun = (it for it in epochs if it["first_run"] <= run)
    return max(begun, key=lambda it: int(it["epoch"]), default=FIRST_EPOCH)


def knows(status: Line, epoch: Line) -> bool:
    """Whether it is in that epoch, or holds it and has heard it commit."""
    has_heard = (status["last_commit"] or {}).get("run", -2) + 1 == epoch.get("first_run")
    return bool((has_heard and status["next_epoch"] or status)["epoch"] >= epoch["epoch"])


def steady_in(run: int, timeline: Timeline, faults: list[Line], stations: set[int]) -> set[int]:
    """Those of `stations` that were on the air throughout."""
    span, air = timeline.span(run), timeline.air
    last_run_end = timeline.span(run - 1)[1] if run and run - 1 in timeline.of_run else span[0]
    if any(it["type"] == "start" and min(last_run_end, span[0]) < it["t"] < span[1] for it in air):
        return set()
    steady = stations - {it["station"] for it in during(faults, span)}
    for sample in timeline.of_run[run]:
        steady -= set(sample["away"]) if sample["t"] < span[1] else set()
    return steady


def parts(stations: set[int], links: dict[int, set[int]], cut: set[int]) -> Iterator[list[int]]:
    """The sets of `stations` that links join, with none across the cut."""
    left = set(stations)
    while left:
        part = [left.pop()]
        for station in part:
            reached = {it for it in links[station] & left if (it in cut) == (station in cut)}
            left -= reached
            part += reached
        yield sorted(part)


def served(
    scenario: Scenario, run: int, steady: set[int], cut: set[int], quorum: int
) -> tuple[list[int], list[int]]:
    """The rovers that the piece of the fence with a quorum served, and that piece. A rover
    counts as served if one of its listeners invites it, and lacks few relays in reach."""
    inviters = scenario.links(run, INVITATION * scenario.range_m, scenario.listeners)
    links = scenario.links(run, scenario.relay_range_m, scenario.fence)
    for piece in map(set, parts(steady & scenario.fence, links, cut)):
        side = bool(piece & cut)
        rovers = [it for it in scenario.rovers if it in steady and (it in cut) == side]
        sound = {it for it in piece if len(links[it] - piece) <= MOST_LACKING}
        rovers = [it for it in rovers if inviters[it] & sound]
        if len(piece) >= quorum:
            return rovers, sorted(piece)
    return [], []


def figures(
    lines: list[Line], air: list[Line], timeline: Timeline, faults: list[Line], roster: int
) -> Line:
    """What the history has no line for: refusals, exits, and the schedule kept on bad disks."""
    planned = {
        sample["run"]: sample["planned_slots"] for sample in timeline.samples if sample["held"]
    }
    schedule: dict[str, Counter[str]] = defaultdict(Counter)
    for run in sorted(run for run in planned if run - 1 in planned):
        span = timeline.span(run)
        kinds = {it["kind"] for it in during(faults, (span[0] - 3, span[1]))}
        is_restarted = planned[run] < planned[run - 1] or any(
            it["type"] == "start" and span[0] - 3 < it["t"] < span[1] for it in air[1:]
        )
        if kinds <= {"slow-disk", "full-disk"} and not is_restarted:
            silent = roster * timeline.of_run[run][-1]["slots"] - (planned[run] - planned[run - 1])
            schedule[" and ".join(sorted(kinds)) or "no fault"].update(runs=1, silent_slots=silent)
    return {
        "faults": Counter(it["kind"] for it in faults),
        "cuts": sum(it["type"] == "cut" for it in air),
        "channel_restarts": sum(it["type"] == "start" for it in air) - 1,
        "refusals": Counter(it["error"] for it in lines if it["type"] == "refusal"),
        "repeats_acknowledged": sum(it["type"] == "ack" and it["repeat"] for it in lines),
        "inputs_without_a_key": sum(it["type"] == "offer" and not it["key"] for it in lines),
        "upgrades": sum(it["type"] == "upgrade" for it in lines),
        "unplanned_exits": sum(it["type"] == "exit" for it in lines),
        "schedule": schedule,
    }
