"""Usage: audit.py RECORD. Checks what the clients of rush.py were told. Exits 1 on a breach."""

from __future__ import annotations

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = Any
TALLIES = ["tally", *(f"{it}_tally" for it in "bcdefg")]
LOGS = ("log", "spare")
STORES = ("wipe", "restore", *LOGS)
NEVER = float("inf")


def column(result: Json, field: str) -> dict[int, int]:
    return {it["station"]: it["value"] for it in result[f"top:99:{field}"]}


def may_count(sent: Json) -> bool:
    return sent["code"] in (0, 200) or sent["told"].get("error") == "not-saved"


class Audit:
    def __init__(self, record: list[Json]) -> None:
        self.of: dict[Any, list[Json]] = defaultdict(list)
        for it in record:
            if it["what"] in ("input", "order") or it.get("code", 200) == 200:
                self.of[it["what"]].append(it)
                self.of[it["what"], it.get("n")].append(it)
        self.sendings = [self.of["input", n] for n in sorted({it["n"] for it in self.of["input"]})]
        self.results: dict[int, Json] = {}
        self.counts: Counter[str] = Counter(requests=len(record), faults=len(self.of["fault"]))

    def struck(self, id: int, kinds: tuple[str, ...], first: float, last: float = NEVER) -> bool:
        its = [it for it in self.of["fault"] if it["id"] == id and it["kind"] in kinds]
        return any(first <= it.get("end", NEVER) and it["t"] <= last for it in its)

    def runs(self) -> Iterator[str]:
        firsts: dict[tuple[int, int], Json] = {}
        for it in self.of["report"]:
            id, told = it["id"], it["told"]
            run, status = told["run"], told["status"]
            if status in ("committed", "aborted"):
                firsts.setdefault((id, run), it)
                if tuple(it["after"]) < (run, told["end_slot"]):
                    yield f"on-time: {id} tells run {run} at {it['after']}"
            first = firsts.get((id, run), it)
            was = first["told"]["status"]
            if was != status and first["t"] < it["began"]:
                is_gone = was == "aborted" or self.struck(id, STORES, first["began"])
                if status in ("committed", "aborted") or not is_gone:
                    yield f"write-once: {id} has run {run} {was}, and {status} at {it['after']}"
            if known := told if told.get("result") else told.get("learned"):
                result = known["result"] | {"excluded": known["excluded"]}
                if self.results.setdefault(run, result) != result:
                    yield f"agreement: run {run}"
                for field in TALLIES if told.get("counted") else ():
                    if column(result, field).get(id) != told["counted"][field]:
                        yield f"exact: `counted` of {id} in run {run}"
        self.results = dict(sorted(self.results.items()))
        before, tallies = None, {}
        for run, got in self.results.items():
            tallies |= (members := column(got, "tally"))
            wanted = [before, len(members), sum(members.values()), sum(tallies.values())]
            if wanted != [got[it] for it in ["follows", "count", "sum", "season_sum"]]:
                yield f"exact: run {run} follows {got['follows']}, and should have {wanted}"
            if members and got["coordinator"] not in members:
                yield f"exact: the coordinator of run {run} is no member"
            before = run
        if self.results.get(self.of["end"][0]["run"] - 1, {}).get("excluded") != []:
            yield "progress: a calm run lacks a rover"
        yield from (f"exit: {it}" for it in self.of["exit"])

    def values(self, id: int, field: str) -> dict[int, int | None]:
        its = self.results.items()
        return {run: column(it, field).get(id) for run, it in its if id not in it["excluded"]}

    def inputs(self) -> Iterator[str]:
        for sent in self.sendings:
            id, n, body, began = (sent[0][it] for it in ["id", "n", "body", "began"])
            name, acks = f"{n} {body} at {id}", [it for it in sent if it["code"] == 200]
            words, values = self.of["fate", n], self.values(id, body["field"])
            fates = [it["told"]["fate"] for it in words]
            self.counts[fates[-1] if fates else "unacknowledged"] += 1
            is_sound = not self.struck(id, LOGS, began)
            due = [run for run in values if acks and run >= acks[0]["told"]["first_run"]]
            if acks and not sent[0]["before"][0] < acks[0]["told"]["first_run"]:
                yield f"first-run: {name} was sent at {sent[0]['before']}: {acks[0]['told']}"
            if acks and acks[0]["told"]["first_run"] > acks[0]["after"][0] + 1:
                yield f"first-run: {name} is put off"
            if is_sound and len({it["told"]["first_run"] for it in acks}) > 1:
                yield f"repeat: {name} has two answers"
            if {"lost", "counted"} <= set(fates) or is_sound and {"lost", "unknown"} & set(fates):
                yield f"reported: {name} is {set(fates)}"
            if fates[-1:] == ["waiting"]:
                yield f"reported: {name} still waits"
            for it in sent:
                if it["told"].get("retry") is False and not self.struck(id, LOGS, began - 9):
                    yield f"refused: {name}: {it['told']}"
            if "add" not in body:
                continue
            unit = body["add"] // (3 if body["add"] > 0 else -2)
            digits = {run: (it or 0) // unit % 4 for run, it in values.items()}
            has = [run for run, it in digits.items() if it == 1 or it == 3 and body["add"] > 0]
            if 2 in digits.values() or has != [it for it in values if has and it >= has[0]]:
                yield f"counted: {name} is not counted once for good"
            if has and ("lost" in fates or not any(map(may_count, sent))):
                yield f"counted: {name} was lost or refused"
            if acks and is_sound and has != due:
                yield f"counted: {name} is due in {due[:1]}, and in {has[:1]}"
            for it in words:
                if it["told"]["fate"] == "counted" and it["told"]["run"] not in has:
                    yield f"reported: {name} is not in run {it['told']['run']}"
                if set(it["told"].get("excluded_from", [])) & set(values):
                    yield f"reported: {name} has a false exclusion"

    def readings(self) -> Iterator[str]:
        for id in {it["id"] for it in self.of["input"]}:
            its = [it for it in self.sendings if it[0]["id"] == id and "set" in it[0]["body"]]
            its = [it for it in its if any(map(may_count, it))]
            pairs = [(it[0], next((a for a in it if a["code"] == 200), None)) for it in its]
            kept = [(a, b) for a, b in pairs if b and not self.struck(id, LOGS, a["began"])]
            for run, value in self.values(id, "reading").items():
                last = max(
                    (a["began"] for a, b in kept if b["told"]["first_run"] <= run), default=0
                )
                allowed = [
                    a["body"]["set"]
                    for a, b in pairs
                    if not b or b["t"] >= last and b["told"]["first_run"] <= run
                ]
                if value not in allowed + [None] * (not last):
                    yield f"reading: {id} has {value} in run {run}"

    def orders(self) -> Iterator[str]:
        reports = [it for it in self.of["report"] if it["told"]["status"] == "committed"]
        commits = {(it["id"], it["told"]["run"]) for it in reports}
        for sent in self.of["order"]:
            id, body, words = sent["id"], sent["body"], self.of["status", sent["n"]]
            to, last = body["to"], body["last_run"] or NEVER
            its = self.results.items()
            runs = [run for run, it in its if any(o["text"] == body["text"] for o in it["orders"])]
            name = f"{body} from {id} at {sent['before']}, in {runs},"
            if runs and (runs[-1] > last or not may_count(sent) or runs[0] <= sent["before"][0]):
                yield f"orders: {name} may not be carried"
            for it in words:
                status, run = it["told"]["status"], it["told"].get("run")
                if status in ("carried", "delivered") and run not in runs:
                    yield f"orders: {name} is {status} in {run}"
                lacks = to is not None and (to, run) not in commits
                if status == "delivered" and lacks and not self.struck(to, STORES, sent["began"]):
                    yield f"orders: {name} is delivered, and {to} has not committed {run}"
                if status in ("withdrawn", "expired") and runs and runs[-1] > it["after"][0]:
                    yield f"orders: {name} was {status} before"
                if status == "expired" and it["after"][0] < last:
                    yield f"orders: {name} expired early"
                had = [
                    r for r in runs if (to, r) in commits and to not in self.results[r]["excluded"]
                ]
                if status == "expired" and had and not self.struck(to, STORES, sent["began"]):
                    yield f"orders: {name} is expired, and had arrived"
                is_sound = not self.struck(id, STORES, sent["began"], it["t"])
                if status in ("unknown", "no-record") and is_sound:
                    yield f"orders: {name} is {status} on a sound disk"
            if words:
                self.counts["order " + (status := words[-1]["told"]["status"])] += 1
                if status in ("waiting", "carried"):
                    yield f"orders: {name} stays {status}"


def audit(record: list[Json]) -> tuple[list[str], Counter[str]]:
    it = Audit(record)
    breaches = [*it.runs(), *it.inputs(), *it.readings(), *it.orders()]
    it.counts["results"] = len(it.results)
    return list(dict.fromkeys(breaches)), it.counts


if __name__ == "__main__":
    found, counts = audit(list(map(json.loads, Path(sys.argv[1]).read_text().splitlines())))
    print(dict(counts), *found, sep="\n")
    sys.exit(bool(found))
