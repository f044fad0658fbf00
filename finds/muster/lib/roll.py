"""Usage: roll.py RECORD. Checks what the clients of host.py were told. Exits 1 on a breach."""

from __future__ import annotations

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

LOGS = ("log", "spare")


def check(record: list[Any]) -> tuple[list[str], Counter[str]]:
    of, bad = defaultdict(list), []
    for it in record:
        if it["what"] == "input" or it.get("code", 200) == 200:
            of[it["what"]].append(it)
            of[it["what"], it.get("id")].append(it)
    counts = Counter(requests=len(record), faults=len(of["fault"]))

    def lost(id: int, since: float, kinds: tuple[str, ...] = LOGS) -> bool:
        return any(it["kind"] in kinds and it["t"] >= since for it in of["fault", id])

    def bounds(id: int, run: int) -> tuple[int, int]:
        """The bits that a member's tally must have, and those that it may."""
        must = may = 0
        for it in of["input", id]:
            is_due = it["code"] == 200 and it["told"]["first_run"] <= run
            may |= (is_due or it["code"] == 0) << it["bit"]
            must |= (is_due and not lost(id, it["began"])) << it["bit"]
        return must, may

    results, firsts, tallies = {}, {}, {}
    for it in of["report"]:
        id, told = it["id"], it["told"]
        run, status = told["run"], told["status"]
        is_decided = status in ("committed", "aborted")
        first = firsts.setdefault((id, run), it) if is_decided else firsts.get((id, run), it)
        is_gone = not is_decided and lost(id, first["began"], ("wipe", "restore", *LOGS))
        if first["told"]["status"] != status and not is_gone:
            bad.append(f"write-once: {id}, run {run}: {first['told']['status']}, then {status}")
        if known := told if told.get("result") else told.get("learned"):
            result = known["result"] | {"excluded": known["excluded"]}
            if results.setdefault(run, result) != result:
                bad.append(f"agreement: run {run}")
        if told.get("counted"):
            tallies[id, run] = told["counted"]["tally"]
    before, last = None, {}
    for it in of["run"]:
        run, owed = it["run"], set(it["rovers"]) - set(it["struck"])
        if not (got := results.get(run)):
            bad.append(f"progress: nobody has run {run}")
            continue
        members = set(it["rovers"]) - set(got["excluded"])
        missed = sorted(id for id in owed if (id, run) not in tallies)
        counts.update(results=1, owed=len(owed), missed=len(missed))
        if len(missed) > len(owed) / 100:
            bad.append(f"progress: run {run} lacks {len(missed)}: {missed[:12]}")
        for id in members:
            must, may = bounds(id, run)
            must |= last.get(id, (0, 0))[0]
            if (tally := tallies.get((id, run))) is not None:
                if must & ~tally or tally & ~may:
                    bad.append(f"counted: {id}, run {run}: {must:b} <= {tally:b} <= {may:b}")
                must = may = tally
            last[id] = must, may
        for name, ids in [("sum", members), ("season_sum", last)]:
            low, high = (sum(last[id][side] for id in ids) for side in (0, 1))
            counts["sums known exactly"] += low == high
            if not low <= got[name] <= high:
                bad.append(f"exact: {name} of run {run}: {low} <= {got[name]} <= {high}")
        if (got["follows"], got["count"]) != (before, len(members)):
            bad.append(f"exact: `follows` or `count` of run {run}")
        before = run
    fates = {}
    for it in of["fate"]:
        id, bit, fate = it["id"], it["bit"], it["told"]["fate"]
        if fates.get((id, bit), fate) not in (fate, "waiting"):
            bad.append(f"reported: bit {bit} of {id} was {fates[id, bit]}, and is {fate}")
        fates[id, bit] = fate
        sent = next(a for a in of["input", id] if a["bit"] == bit)
        tally = tallies.get((id, it["told"]["run"] if fate == "counted" else before))
        is_false = tally is not None and fate == ("lost" if tally >> bit & 1 else "counted")
        if is_false or fate in ("lost", "unknown") and not lost(id, sent["began"]):
            bad.append(f"reported: bit {bit} of {id} is {it['told']}")
    counts.update(fates.values())
    bad += [f"reported: {id} still waits" for (id, _), it in fates.items() if it == "waiting"]
    return list(dict.fromkeys(bad)), counts


if __name__ == "__main__":
    found, seen = check(list(map(json.loads, Path(sys.argv[1]).read_text().splitlines())))
    print(dict(seen), *found, sep="\n")
    sys.exit(bool(found))
