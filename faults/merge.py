"""Joins the machines' logs into the folder that `quiet-mesh check` and `verify` read."""

import csv
import json
import math
import shutil
import tomllib
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from . import log
from .log import Line

# A machine that is cut off from the channel hears no clock, as if it were paused.
KINDS = {"power": "crash", "partition": "pause", "slow-disk": "disk", "full-disk": "disk"}
# How long a connection to a machine that has vanished stays open.
NOTICE_S = 15


class Timeline:
    """The channel's clock at a time of day, to within the machines' skew."""

    def __init__(self, air: list[Line], skew: float) -> None:
        self.samples = [it for it in air if it["type"] == "clock"]
        self.times = [it["t"] for it in self.samples]
        self.starts = [it["t"] for it in air if it["type"] == "start"][1:]
        self.skew = skew
        self.slots: int = self.samples[-1]["slots"]
        self.runs: int = self.samples[-1]["run"] + 1
        self.of_run: dict[int, list[Line]] = defaultdict(list)
        for sample in self.samples:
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


def merge(records: Path, scenario: Path, out: Path, skew: float) -> Line:
    air = log.read(next(records.rglob("air.jsonl")))
    hosts = [log.read(path) for path in sorted(records.rglob("host-*.jsonl"))]
    if any(lines[-1]["type"] != "end" for lines in [air, *hosts]):
        raise SystemExit("a log has no end: wait for every machine to finish")
    lines = [line for lines in hosts for line in lines]
    stations_of = {it["name"]: it["stations"] for it in lines if it["type"] == "host"}
    for note in (it for path in records.rglob("notes.jsonl") for it in log.read(path)):
        lines += [note | {"station": it} for host in note["hosts"] for it in stations_of[host]]
    lines.sort(key=lambda line: float(line["t"]))
    timeline, links = Timeline(air, skew), read_links(scenario)
    faults = list(fault_spans(lines))

    history: list[Line] = []
    events: list[Line] = []
    for line in lines:
        for it in translate(line, timeline):
            if "at" in it:
                events.append(it | {"after": len(history)})
            else:
                history.append(it)
    end = {"type": "joined", "after": len(history), "at": timeline.latest(math.inf)}
    upgrades = [it for it in lines if it["type"] == "upgrade"]
    for run in sorted(timeline.of_run.keys() - {-1}):
        # Stations of two releases do not hear each other.
        new = {it["station"] for it in upgrades if it["t"] < timeline.span(run)[1]}
        heard = {a: links[a] & new if a in new else links[a] - new for a in links}
        events.append(end | {"run": run, "stations": joined(run, timeline, air, faults, heard)})

    summary = {"seed": 0, "air_seconds": 0, "transmit_share": 0, "stations": len(links)}
    summary |= {"runs": timeline.runs, "slots_per_run": timeline.slots}
    seen = figures(lines, air, timeline, faults, len(links))
    out.mkdir(parents=True)
    (out / "logs").mkdir()
    for path in records.rglob("host-*.log"):
        shutil.copy(path, out / "logs")
    log.write(out / "history.jsonl", history)
    log.write(out / "events.jsonl", events)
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
        case "fate":
            yield line | after
        case "fault" | "healed":
            fault = {"kind": KINDS.get(line["kind"], line["kind"]), "stations": [line["station"]]}
            fault["earliest_run"] = before["at"]["run"]
            yield line | fault | (before if kind == "fault" else after)
        case "report":
            about = {"station": line["station"], "run": line["run"]}
            if line["status"] == "pending":
                yield about | {"type": "pending", "at": timeline.earliest(line["asked"])}
            elif line["status"] == "no-record":
                yield about | after | {"type": "no-record"}
            else:
                yield line | {"type": "outcome"}
                yield about | after | {"type": "seen"}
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


def read_links(scenario: Path) -> dict[int, set[int]]:
    reach = tomllib.loads((scenario / "scenario.toml").read_text())["range_m"]
    with (scenario / "stations.csv").open() as file:
        at = {int(it["id"]): (float(it["x_m"]), float(it["y_m"])) for it in csv.DictReader(file)}
    return {a: {b for b in at if math.dist(at[a], at[b]) <= reach} for a in at}


def joined(
    run: int, timeline: Timeline, air: list[Line], faults: list[Line], links: dict[int, set[int]]
) -> list[int]:
    """The rovers that were on the air throughout, and linked to a quorum of such rovers."""
    span = timeline.span(run)
    last_run_end = timeline.span(run - 1)[1] if run and run - 1 in timeline.of_run else span[0]
    if any(it["type"] == "start" and min(last_run_end, span[0]) < it["t"] < span[1] for it in air):
        return []
    steady = set(links) - {it["station"] for it in during(faults, span)}
    for sample in timeline.of_run[run]:
        steady -= set(sample["away"]) if sample["t"] < span[1] else set()
    cut = {s for it in air if it["type"] == "cut" and it["run"] == run for s in it["stations"]}
    quorum = (len(links) + math.ceil(len(links) / 20)) // 2 + 1
    while steady:
        part = [steady.pop()]
        for station in part:
            reached = {it for it in links[station] & steady if (it in cut) == (station in cut)}
            steady -= reached
            part += reached
        if len(part) >= quorum:
            return sorted(part)
    return []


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
            silent = roster * timeline.slots - (planned[run] - planned[run - 1])
            schedule[" and ".join(sorted(kinds)) or "no fault"].update(runs=1, silent_slots=silent)
    return {
        "faults": Counter(it["kind"] for it in faults),
        "cuts": sum(it["type"] == "cut" for it in air),
        "channel_restarts": sum(it["type"] == "start" for it in air) - 1,
        "refusals": Counter(it["error"] for it in lines if it["type"] == "refusal"),
        "repeats_acknowledged": sum(it["type"] == "ack" and it["repeat"] for it in lines),
        "inputs_without_a_key": sum("fate_key" in it for it in lines),
        "upgrades": sum(it["type"] == "upgrade" for it in lines),
        "unplanned_exits": sum(it["type"] == "exit" for it in lines),
        "schedule": schedule,
    }
