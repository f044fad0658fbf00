"""Usage: judge.py RECORD. Checks what the clients of load.py were told. Exits 1 on a breach."""

from __future__ import annotations

import json
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = Any
TALLIES = ["tally", "b_tally", "c_tally", "d_tally"]


def column(result: Json, field: str) -> dict[int, int]:
    return {it["station"]: it["value"] for it in result[f"top:99:{field}"]}


class Judge:
    def __init__(self, record: list[Json]) -> None:
        self.of: dict[str, list[Json]] = defaultdict(list)
        for place, it in enumerate(record):
            self.of[it["what"]].append(it | {"place": place})
        self.results: dict[int, Json] = {}
        self.counts: Counter[str] = Counter()

    def season(self, run: int) -> int:
        return sum(it["first_run"] <= run for it in self.of["season"])

    def is_sound(self, id: int) -> bool:
        lost = [it for it in self.of["fault"] if it["kind"] in ("log", "copy")]
        return all(it["id"] != id for it in lost + self.of["replace"])

    def reports(self) -> Iterator[str]:
        seen: dict[tuple[str, int], str] = {}
        for it in self.of["report"]:
            told, run = it["told"], it["told"].get("run")
            status = told.get("status")
            is_final = status in ("committed", "aborted")
            if is_final and seen.setdefault((it["machine"], run), status) != status:
                yield f"write-once: {told['station']} in run {run}"
            if known := told if told.get("result") else told.get("learned"):
                result = known["result"] | {"excluded": known["excluded"]}
                if self.results.setdefault(run, result) != result:
                    yield f"agreement: run {run}"
                for field, value in (told.get("counted") or {}).items():
                    if column(result, field).get(told["station"]) != value:
                        yield f"counted: {told['station']} in run {run}, {field}"
        self.results = dict(sorted(self.results.items()))
        last = self.of["report"][-1]["at"]
        off = [8] * any(it["kind"] == "copy" for it in self.of["fault"])  # The copy has its seat.
        if all(self.results.get(last - it, {}).get("excluded") != off for it in range(5)):
            yield f"progress: {str(self.of['report'][-1]['told'])[:200]}"
        yield from (f"exit: {it}" for it in self.of["exit"])

    def functions(self) -> Iterator[str]:
        before, seat = None, None
        sites: dict[int, list[int]] = {}
        tallies: dict[int, int] = {}
        for run, got in self.results.items():
            if before is not None and self.season(before) != self.season(run):
                sites, tallies, seat = {}, {}, None
            members, asked = column(got, "tally"), column(got, "site")
            tallies |= members
            for site, held in list(sites.items()):
                held[1] = 0 if held[0] in members else held[1] + 1
                if held[1] > 2 or held[0] in members and asked.get(held[0]) != site:
                    del sites[site]
            for id in sorted(it for it in asked if asked[it]):
                sites.setdefault(asked[id], [id, 0])
            pairs = [{"station": k, "value": v} for k, v in sorted(column(got, "reading").items())]
            values = sorted(it["value"] for it in pairs)
            n, votes = len(values), Counter(column(got, "vote").values())
            leaders = [it for it in votes if votes[it] == max(votes.values())]
            edges = [1, 10, 100, 1000]
            bins = Counter(bisect_right(edges, it) for it in values)
            ranks = {f"p{p}": values[-(-p * n // 100) - 1] if n else None for p in (25, 50, 75)}
            wanted = {
                "follows": before,
                "count": len(members),
                "sum": sum(members.values()),
                "season_sum": sum(tallies.values()),
                "sites:2": {str(site): held[0] for site, held in sites.items()},
                "min": min(pairs, key=lambda it: it["value"], default=None),
                "max": max(pairs, key=lambda it: it["value"], default=None),
                "mean": {"count": n, "sum": sum(values), "mean": sum(values) / n if n else None},
                "quantiles": {"count": n, **ranks},
                "histogram": {"edges": edges, "counts": [bins[it] for it in range(5)]},
                "vote": {
                    "count": votes.total(),
                    "winner": leaders[0] if len(leaders) == 1 else None,
                    "votes": {str(k): v for k, v in votes.items()},
                },
            }
            for key in [it for it in wanted if wanted[it] != got[it]]:
                yield f"exact: run {run} has {key} {got[key]}, not {wanted[key]}"
            priority = {id: column(got, "priority").get(id, 0) for id in sorted(members)}
            best = max(priority, key=priority.__getitem__, default=None)
            fit = [id for id in priority if 2 * priority[id] >= max(priority.values())]
            if got["coordinator"] not in [best] + [seat] * (seat in fit):
                yield f"coordinator: run {run}"
            elif seat in fit and got["coordinator"] != seat and self.was_calm(seat, before, run):
                yield f"coordinator: run {run} unseats {seat}"
            before, seat = run, got["coordinator"]

    def was_calm(self, id: Json, first: Json, last: int) -> bool:
        events = self.of["fault"] + self.of["heal"]
        events += [it | {"at": it["first_run"]} for it in self.of["replace"]]
        its = [it for it in events if it["id"] == id or it.get("kind") in ("dark", "most")]
        return id != 3 and not any(first - 1 <= it["at"] <= last for it in its)

    def inputs(self) -> Iterator[str]:
        acks = {it["key"]: it["first_run"] for it in self.of["ack"]}
        for sent in self.of["sent"]:
            id, key = sent["id"], sent["key"]
            name = f"{key} by {sent['how']} to {id} at {sent['at']}"
            words = [it for it in self.of["word"] if it["key"] == key]
            fates = {it["fate"] for it in words}
            self.counts[words[-1]["fate"] if words else "open"] += 1
            if {"counted", "lost"} <= fates or self.is_sound(id) and fates & {"lost", "unknown"}:
                yield f"reported: {name}: {fates}"
            is_moved = any(
                it["id"] == id and it["first_run"] >= sent["at"] for it in self.of["replace"]
            )
            is_owed = (sent["how"] != "http" or key in acks) and not is_moved
            is_late = sent["at"] > max(self.results) - 4 or "copy-" in sent["machine"]
            if not fates - {"gave-up"} and is_owed and not is_late:
                yield f"no last word: {name} {words}"
            values = {
                run: column(it, sent["field"]).get(id)
                for run, it in self.results.items()
                if id in column(it, "tally")
            }
            if "set" in sent:
                yield from self.reading(sent, words, values)
                continue
            is_fix = sent["add"] < 0
            unit = abs(sent["add"]) // (2 if is_fix else 3)
            digits = {run: (it or 0) // unit % 8 for run, it in values.items()}
            has = [run for run, it in digits.items() if it in ([1] if is_fix else [1, 3])]
            if self.is_spoilt(sent):
                continue
            if set(digits.values()) - {0, 1, 3}:
                yield f"once: {name}: {digits}"
            if has:
                rest = [r for r in digits if r >= has[0] and self.season(r) == self.season(has[0])]
                if has != rest or fates & {"lost", "refused"}:
                    yield f"counted: {name} is {fates}, and in {has} of {rest}"
            due = [run for run in digits if key in acks and run >= acks[key]]
            if due and self.is_sound(id) and has[:1] != due[:1]:
                yield f"counted: {name} is due in {due[0]}, and in {has[:1]}"
            for it in words:
                if it["fate"] == "counted" and it["run"] not in has:
                    yield f"reported: {name} is not in run {it['run']}, but in {has}"
                is_season_over = self.season(it["at"] + 2) > self.season(sent["at"] - 1)
                is_plain = not is_moved and "copy-" not in sent["machine"]
                if it["fate"] == "refused" and is_plain and not (is_fix and is_season_over):
                    yield f"refused: {name}: {it['error']}"

    def is_spoilt(self, sent: Json) -> bool:
        """Whether a client first sent a correction of this tally after its input's season."""
        runs = {it["key"]: it["run"] for it in self.of["word"] if it["fate"] == "counted"}
        return any(
            (it["id"], it["field"]) == (sent["id"], sent["field"])
            and self.season(it["at"] + 1) > self.season(runs[it["key"][:-4]])
            for it in self.of["sent"]
            if it["key"].endswith("-fix") and it["key"] in runs
        )

    def reading(self, sent: Json, words: list[Json], values: Json) -> Iterator[str]:
        """A counted reading gives way only to one that was still open when it was sent."""
        ends = {it["key"]: it["place"] for it in reversed(self.of["word"])}
        rivals = [
            it["set"]
            for it in self.of["sent"]
            if (it["id"], it["field"]) == (sent["id"], sent["field"])
            and ends.get(it["key"], sys.maxsize) > sent["place"]
        ]
        for it in words:
            if it["fate"] == "counted":
                wrong = [run for run in values if run >= it["run"] and values[run] not in rivals]
                if wrong:
                    yield f"reading: {sent['key']} to {sent['id']} is not in {wrong}"
            elif it["fate"] == "refused" and len(rivals) == 1 and self.is_sound(sent["id"]):
                yield f"refused: reading {sent['key']} to {sent['id']}: {it['error']}"

    def orders(self) -> Iterator[str]:
        for order in self.of["order"]:
            name = f"{order['key']} from {order['id']} to {order['to']}"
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
                is_over = status in ("withdrawn", "expired") and self.is_sound(order["id"])
                if is_over and runs and runs[-1] > it["at"]:
                    yield f"orders: {name} is {status} at {it['at']}, and in {runs}"
            is_open = told and told[-1]["told"]["status"] in ("waiting", "carried")
            if is_open and self.is_sound(order["id"]):
                yield f"orders: {name} stays open, and is in {runs}"
        for run, result in self.results.items():
            if sum(len(it["text"]) + 16 for it in result["orders"]) > 64 + 16:
                yield f"orders: run {run} has more than its room"


def judge(record: list[Json]) -> tuple[list[str], Counter[str]]:
    it = Judge(record)
    breaches = [*it.reports(), *it.functions(), *it.inputs(), *it.orders()]
    it.counts.update({kind: len(it.of[kind]) for kind in ["order", "fault", "replace", "season"]})
    it.counts["results"] = len(it.results)
    return list(dict.fromkeys(breaches)), it.counts


if __name__ == "__main__":
    found, counts = judge(list(map(json.loads, Path(sys.argv[1]).read_text().splitlines())))
    print(dict(counts), *found, sep="\n")
    sys.exit(bool(found))
