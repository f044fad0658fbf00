"""A recorded history, read into the shapes that `verify` judges."""

import json
import math
import re
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path

from . import log
from .log import Line


@dataclass
class Record:
    summary: Line
    history: list[Line]
    events: list[Line]

    @staticmethod
    def read(folder: Path) -> "Record":
        """`collect`'s reports come last in the history, and the logs last among the events."""
        reports = [it | {"type": "outcome"} for it in log.read(folder / "reports.jsonl")]
        told = [it for it in reports if it["status"] in ("committed", "aborted")]
        logs = [
            {"type": "log", "name": it.name, "clones": clones_in(it)}
            for it in sorted(folder.glob("logs/*.log"))
        ]
        return Record(
            json.loads((folder / "summary.json").read_text()),
            log.read(folder / "history.jsonl") + told,
            log.read(folder / "events.jsonl") + log.read(folder / "notices.jsonl") + logs,
        )


def clones_in(stderr: Path) -> list[int]:
    """The runs for which a log reports a clone."""
    return [int(it) for it in re.findall(rb"a clone entered run (\d+)", stderr.read_bytes())]


@dataclass
class Input:
    add: int
    offered_in: int
    offered_at_slot: int
    last_heard: int | None
    # The key of an input that its client sends until it is counted.
    followed_as: str | None
    last_sent_in: int | None = None
    first_run: int | None = None
    acked_at: float = math.inf
    is_refused: bool = False
    fates: list[Line] = field(default_factory=list)


@dataclass
class Loss:
    """A wipe or a rollback, with the run that it struck in and its end's place in the history."""

    run: int
    kind: str
    healed_at: float = math.inf
    ended_in_a_crash: bool = False
    may_be_noticed: bool = True
    kept_log: bool = False
    # Nothing on the disk shows that it is old.
    is_image: bool = False


@dataclass
class Rover:
    inputs: list[Input] = field(default_factory=list)
    losses: list[Loss] = field(default_factory=list)
    outcomes: dict[int, str] = field(default_factory=dict)
    counted: dict[int, int] = field(default_factory=dict)
    commit_told_at: dict[int, float] = field(default_factory=dict)
    commit_last_told: dict[int, int] = field(default_factory=dict)
    disk_was_old: dict[int, bool] = field(default_factory=dict)
    # The runs during which it started with no files.
    started_empty_in: set[int] = field(default_factory=set)
    troubled_in: set[int] = field(default_factory=set)
    # The runs for all of which it was dead or stopped.
    off_in: set[int] = field(default_factory=set)
    unreached_in: set[int] = field(default_factory=set)
    restarted_in: set[int] = field(default_factory=set)
    new_disks_in: set[int] = field(default_factory=set)
    open_faults: dict[str, list[int]] = field(default_factory=lambda: defaultdict(list))
    first_bad_disk: float = math.inf

    def is_unproven_image(self, place: float, first_run: int) -> bool:
        """Whether it ran from an image then, and had yet to commit a whole run. No first sending has a date."""
        images = (it for it in self.losses if it.is_image and it.healed_at <= place)
        commits = [
            run
            for run, it in self.outcomes.items()
            if it == "committed" and run not in self.troubled_in
        ]
        return any(not any(it.run < run < first_run - 1 for run in commits) for it in images)

    def may_doubt(self, sent_in: int, told_in: int) -> bool:
        """Whether it has restarted since it took an order, on a disk that may have lost writes."""
        first_loss = min([self.first_bad_disk, *(it.run for it in self.losses)])
        return any(max(sent_in, first_loss) <= it <= told_in for it in self.restarted_in)


def spare_disks(voters: int) -> int:
    return math.ceil(voters / 20)


def quorum_of(voters: int) -> int:
    return (voters + spare_disks(voters)) // 2 + 1


def rovers_and_fence(record: Record) -> tuple[dict[int, Rover], dict[int, Rover]]:
    """Of a relay, only the faults are filled in."""
    rovers: dict[int, Rover] = defaultdict(Rover)
    offers: dict[int, Input] = {}
    for event in record.events:
        match event["type"]:
            case "offer" if event["field"] == "tally":
                at, heard = event["at"], event.get("last_heard")
                key = event["key"] if event.get("is_followed") else None
                offers[event["offer"]] = Input(
                    event["change"]["add"], at["run"], at["slot"], heard, key
                )
                rovers[event["station"]].inputs.append(offers[event["offer"]])
            case "refused":
                offers[event["offer"]].is_refused = True
            case "unnoticed":
                rovers[event["station"]].losses[-1].may_be_noticed = False
            case "imaged":
                rovers[event["station"]].losses[-1].is_image = True
            case "log-kept":
                rovers[event["station"]].losses[-1].kept_log = True
            case "unsettled":
                offers[event["offer"]].last_sent_in = event["at"]["run"]
            case "fate" | "unanswered-fate" if event["offer"] in offers:
                offers[event["offer"]].fates.append(event)
            case "fault" | "healed" if event["kind"] != "cut":
                for station in event["stations"]:
                    note_fault(rovers[station], event, record.summary["slots_per_run"])
    for place, line in enumerate(record.history):
        if line["type"] == "ack":
            offers[line["offer"]].first_run = line["first_run"]
            offers[line["offer"]].acked_at = place
            continue
        rover = rovers[line["station"]]
        rover.outcomes.setdefault(line["run"], line["status"])
        if line["status"] == "committed":
            rover.commit_told_at.setdefault(line["run"], line.get("t", math.inf))
            rover.commit_last_told[line["run"]] = place
        if "recovery" in line:
            rover.disk_was_old[line["run"]] = line["recovery"]["disk_was_old"]
        if "counted" in line:
            rover.counted[line["run"]] = line["counted"]["tally"]
    for rover in rovers.values():
        for since in chain(*rover.open_faults.values()):
            rover.troubled_in.update(range(since, record.summary["runs"]))
    ids = set(range(record.summary["stations"])) - set(record.summary.get("decoys", []))
    fence = record.summary.get("voters", [])
    return {it: rovers[it] for it in sorted(ids)}, {it: rovers[it] for it in fence}


def note_fault(rover: Rover, event: Line, slots: int) -> None:
    run, kind = event["at"]["run"], event["kind"]
    is_healed = event["type"] == "healed"
    # Faults of one kind can overlap, as a pause does with a partition.
    struck_in = rover.open_faults[kind]
    # `cluster` heals a crash a second time when a pause has put off the restart.
    since = struck_in.pop() if is_healed and struck_in else run
    if not is_healed:
        struck_in.append(run)
    if kind in ("crash", "wipe", "rollback") or (kind == "pause" and run - since >= 2):
        rover.restarted_in.add(run)
    is_in_one_run = event["at"]["slot"] > 0 and event.get("earliest_run", run) == run
    if kind in ("wipe", "rollback"):
        rover.new_disks_in.add(run)
    # A power cut can end the driver before it has removed the files.
    if kind == "wipe" and is_healed and is_in_one_run and not rover.open_faults["crash"]:
        rover.started_empty_in.add(run)
    elif kind == "rollback" and is_healed:
        # It has a store again, which may be the very one that was wiped.
        rover.started_empty_in.discard(run)
    rover.troubled_in.update(range(since, run + 1))
    if kind == "disk":
        rover.first_bad_disk = min(rover.first_bad_disk, run)
    else:
        rover.off_in.update(range(since + 1, run + (event["at"]["slot"] >= slots)))
    if event.get("cause") == "partition":
        rover.unreached_in.update(range(since, run + 1))
    if kind in ("wipe", "rollback") and is_healed:
        loss = next(it for it in rover.losses if it.healed_at == math.inf)
        loss.healed_at, loss.ended_in_a_crash = event["after"], bool(rover.open_faults["crash"])
    elif kind in ("wipe", "rollback"):
        rover.losses.append(Loss(run, kind))
