"""Usage: ledger.py RECORD. Checks what the clients of storm.py were told. Exits 1 on a breach."""

from __future__ import annotations

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = Any
TALLIES = ["tally", "b_tally", "c_tally", "d_tally"]
LOSSES = ("log", "reimage", "copy", "swap")


def column(result: Json, field: str) -> dict[int, int]:
    return {it["station"]: it["value"] for it in result[f"top:99:{field}"]}


class Ledger:
    def __init__(self, record: list[Json]) -> None:
        self.of: dict[str, list[Json]] = defaultdict(list)
        for place, it in enumerate(record):
            self.of[it["what"]].append(it | {"place": place})
        self.results: dict[int, Json] = {}
        self.counts: Counter[str] = Counter()
        self.last = record[-1]["at"]

    def season(self, run: int) -> int:
        return sum(it["first_run"] <= run for it in self.of["season"])

    def struck(self, id: int, kinds: tuple[str, ...], first: int, last: int) -> bool:
        its = [it for it in self.of["fault"] if it["id"] % 1000 == id % 1000]
        its = [it for it in its if it["kind"] in kinds and it["at"] <= last]
        return any(first <= it["at"] or it["kind"] == "copy" for it in its)

    def reports(self) -> Iterator[str]:
        seen: dict[tuple[str, int], str] = {}
        for it in self.of["report"]:
            told, id = it["told"], it["id"]
            run, status = told.get("run"), told.get("status")
            before = seen.get((it["machine"], run))
            if status in ("committed", "aborted"):
                if seen.setdefault((it["machine"], run), status) != status:
                    yield f"write-once: {id} has run {run} {status} at {it['at']}"
                if it["early"]:
                    yield f"on-time: {id} has run {run} {status} early"
            elif (
                status
                and before == "committed"
                and not self.struck(id, ("wipe", "restore", "log", "reimage"), run, self.last)
            ):
                yield f"kept: {id} has run {run} {status}"
            if known := told if told.get("result") else told.get("learned"):
                result = known["result"] | {"excluded": known["excluded"]}
                if self.results.setdefault(run, result) != result:
                    yield f"agreement: run {run}"
                for field in TALLIES if told.get("counted") else ():
                    if column(result, field).get(id % 1000) != told["counted"][field]:
                        yield f"counted: {id} in run {run}"
        self.results = dict(sorted(self.results.items()))
        before, tallies = None, {}
        for run, got in self.results.items():
            if before is not None and self.season(before) != self.season(run):
                tallies = {}
            tallies |= (members := column(got, "tally"))
            wanted = [before, len(members), sum(members.values()), sum(tallies.values())]
            if wanted != [got[it] for it in ["follows", "count", "sum", "season_sum"]]:
                yield f"exact: run {run} follows {got['follows']}, and should have {wanted}"
            before = run

    def progress(self) -> Iterator[str]:
        """A rover is owed a run if nothing has struck it in that run or the two before."""
        ill: dict[int, set[int]] = defaultdict(set)
        ids = {it["id"] for it in self.of["report"] if it["id"] < 1000}
        for it in self.of["fault"] + self.of["heal"] + self.of["hurt"]:
            if it.get("kind") not in ("hot", "image", "burst"):
                whom = ids if it.get("kind") in ("dark", "air") else it.get("ids", [it.get("id")])
                for run in range(it["at"], it["at"] + 3):
                    ill[run] |= {id % 1000 for id in whom}
        for it in self.of["spare"] + self.of["season"]:
            for run in range(it["first_run"], it["first_run"] + 1 + 2 * (it["what"] == "spare")):
                ill[run] |= ids if it["what"] == "season" else {it["id"]}
        missed, unlearned = defaultdict(set), defaultdict(set)
        for it in self.of["report"]:
            told, id, run = it["told"], it["id"], it["told"].get("run")
            owed = ids - ill[run]
            if run == it["at"] and not it["early"] and id in owed and len(owed) > len(ids) / 2 + 1:
                self.counts["owed"] += 1
                if not told.get("counted"):
                    missed[id].add((run, (told.get("abort") or {}).get("reason", told["status"])))
            if (
                it["at"] == self.last
                and run in self.results
                and not told.get("result")
                and not told.get("learned")
                and not self.struck(id, ("wipe", "restore", *LOSSES), run, self.last)
            ):
                unlearned[id].add(run)
        yield from (f"owed: {id} missed {sorted(runs)[:9]}" for id, runs in missed.items())
        yield from (f"unlearned: {id} lacks {sorted(runs)}" for id, runs in unlearned.items())
        yield from (f"{it['what']}: {it}" for it in self.of["exit"] + self.of["stuck"])

    def inputs(self) -> Iterator[str]:
        for sent in self.of["sent"]:
            id, key = sent["id"] % 1000, sent["key"]
            name = f"{key} by {sent['how']} to {sent['id']} at {sent['at']}"
            words, acks, drops = (
                [it for it in self.of[what] if it["key"] == key]
                for what in ["word", "ack", "dropped"]
            )
            fates, steps = {it["fate"] for it in words}, {it["now"] for it in drops}
            self.counts[words[-1]["fate"] if words else "open"] += 1
            end = words[-1]["at"] if words else self.last
            is_sound = not self.struck(id, LOSSES, sent["at"], end)
            if is_sound and fates & {"lost", "unknown"}:
                yield f"reported: {name} is {fates} at a sound log"
            values = {
                run: column(it, sent["field"]).get(id, 0)
                for run, it in self.results.items()
                if id not in it["excluded"]
            }
            if "set" in sent:
                yield from self.reading(sent, words, values)
                continue
            if self.has_carried_fix(sent):
                continue
            is_fix = sent["add"] < 0
            is_sound &= not is_fix or self.season(sent["at"]) == self.season(end + 1)
            unit = abs(sent["add"]) // (2 if is_fix else 3)
            digits = {run: it // unit % 8 for run, it in values.items()}
            has = [run for run, it in digits.items() if it in ([1] if is_fix else [1, 3])]
            if set(digits.values()) - {0, 1, 3}:
                yield f"once: {name}: {set(digits.values())}"
            elif has:
                rest = [r for r in digits if r >= has[0] and self.season(r) == self.season(has[0])]
                if has != rest or fates & {"lost", "refused"} and "resent" not in steps:
                    yield f"counted: {name} is {fates}, and in {has[0]} to {has[-1]}"
            elif "counted-elsewhere" in steps:
                yield f"dropped: {name} was dismissed as counted"
            if acks and all(it["is_true"] for it in acks) and is_sound:
                due = [run for run in digits if run >= acks[0]["first_run"]]
                if has[:1] != due[:1]:
                    yield f"counted: {name} is due in {due[:1]}, and in {has[:1]}"
            for it in words:
                if it["fate"] == "counted" and it["run"] not in has:
                    yield f"reported: {name} is not in run {it['run']}, but from {has[:1]}"
                if it["fate"] == "refused" and is_sound and it.get("error") != "shut-out":
                    yield f"refused: {name}: {it.get('error')}"

    def has_carried_fix(self, sent: Json) -> bool:
        """Whether a correction of this tally went on into a season, as a covered one may."""
        runs = {it["key"]: it["run"] for it in self.of["word"] if it["fate"] == "counted"}
        acks = {it["key"]: it["first_run"] for it in self.of["ack"]}
        keys = [
            it["key"]
            for it in self.of["sent"]
            if (it["id"], it["field"]) == (sent["id"], sent["field"])
        ]
        keys = [it for it in keys if it.endswith("-fix") and it in runs and it in acks]
        return any(self.season(acks[it]) < self.season(runs[it]) for it in keys)

    def reading(self, sent: Json, words: list[Json], values: Json) -> Iterator[str]:
        """A counted reading gives way only to one that was first acknowledged after it was sent."""
        firsts = {it["key"]: it["place"] for it in reversed(self.of["ack"])}
        rivals = [
            it.get("set") for it in self.of["sent"] if firsts.get(it["key"], 1e9) > sent["place"]
        ]
        for it in [it for it in words if it["fate"] == "counted"]:
            if wrong := [(r, v) for r, v in values.items() if r >= it["run"] and v not in rivals]:
                yield f"reading: {sent['key']} to {sent['id']} gives way to {wrong[0]}"

    def orders(self) -> Iterator[str]:
        for order in self.of["order"]:
            name = f"{order['key']} from {order['id']} to {order['to']} at {order['at']}"
            runs = [
                run
                for run, result in self.results.items()
                if any(it["id"] == order["order"] for it in result["orders"])
            ]
            if order["last_run"] and runs and runs[-1] > order["last_run"]:
                yield f"orders: {name} is past its last run"
            told = [it for it in self.of["status"] if it["told"]["id"] == order["order"]]
            for it in told:
                status = it["told"]["status"]
                if status in ("carried", "delivered") and it["told"]["run"] not in runs:
                    yield f"orders: {name} is {it['told']}, and in {runs}"
                if status in ("withdrawn", "expired") and runs and runs[-1] > it["at"]:
                    yield f"orders: {name} is {status} at {it['at']}, and in {runs}"
                if status == "expired" and it["at"] < (order["last_run"] or 1e9):
                    yield f"orders: {name} expired early, at {it['at']}"
                kinds = ("restore", "move", *LOSSES)
                if status == "unknown" and not self.struck(
                    order["id"], kinds, order["at"], it["at"]
                ):
                    yield f"orders: {name} is unknown at {it['at']}"
            if told and told[-1]["told"]["status"] in ("waiting", "carried") and order["id"] < 1000:
                yield f"orders: {name} stays open, and is in {runs}"


def judge(record: list[Json]) -> tuple[list[str], Counter[str]]:
    it = Ledger(record)
    breaches = [*it.reports(), *it.inputs(), *it.orders(), *it.progress()]
    it.counts.update({kind: len(it.of[kind]) for kind in ["order", "fault", "spare", "season"]})
    it.counts["results"] = len(it.results)
    return list(dict.fromkeys(breaches)), it.counts


if __name__ == "__main__":
    found, counts = judge(list(map(json.loads, Path(sys.argv[1]).read_text().splitlines())))
    print(dict(counts), *found, sep="\n")
    sys.exit(bool(found))
