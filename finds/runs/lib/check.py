"""Usage: check.py RECORD

Judges a record of load.py. It shares no code with the product. Each breach names its promise.
"""

from __future__ import annotations

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

from fleet import END, Json

ADDED = ["tally", "a_tally", "b_tally"]
READINGS = ["reading", "site", "priority"]
FIELDS = [*ADDED, "c_tally", *READINGS]
STORE_LOSSES = ("wipe", "restore", "logs", "mass", "overwrite")


class Check:
    def __init__(self, path: Path) -> None:
        self.lines = [
            json.loads(it) | {"n": n} for n, it in enumerate(path.read_text().splitlines())
        ]
        self.rovers, self.up, self.fence = (self.lines[0][it] for it in ("rovers", "up", "fence"))
        self.quorum = (
            len(self.rovers) + min(-(-len(self.rovers) // 20), len(self.rovers) - 1)
        ) // 2 + 1
        self.faults, self.calls = self.of("fault"), self.of("call")
        self.twins = {id for it in self.faults if it["name"] == "copy" for id in it["ids"]}
        self.breaches: list[str] = []
        self.counts: Counter[str] = Counter()
        self.results: dict[int, Json] = {}
        self.members: dict[int, list[int]] = {}
        self.season: dict[int, int] = {}

    def of(self, kind: str) -> list[Json]:
        return [it for it in self.lines if it["kind"] == kind]

    def need(self, holds: object, *what: object) -> None:
        if not holds:
            self.breaches.append(" ".join(map(str, what)))

    def has_lost(self, who: int, names: tuple[str, ...], since: int = 0, until: int = END) -> bool:
        return any(
            it["name"] in names and who in it["ids"] and since <= it["n"] <= until
            for it in self.faults
        )

    def values(self, run: int, field: str) -> dict[int, int]:
        return {it["station"]: it["value"] for it in self.results[run][f"top:99:{field}"]}

    def reports(self) -> None:
        told: dict[tuple[int, int], tuple[str, int]] = {}
        seen = [
            (it, it["answer"])
            for it in self.calls
            if "/runs/" in it["target"] and it["status"] == 200
        ]
        seen += [(it, it["data"]) for it in self.of("event") if it["name"] == "run"]
        for line, report in sorted(seen, key=lambda it: it[0]["n"]):
            who, run, status = line["who"], report["run"], report["status"]
            asked = line.get("target", f"/{run}").split("/")[-1].split("?")[0]
            if asked == "latest":
                self.need(
                    report.get("stale") or [run + 1, END] > line["at"], "A5", who, run, line["at"]
                )
            else:
                self.need(asked == str(run), "R5 another run", who, asked, run)
            self.need(status == "pending" or [run, END] <= line["by"], "R1", who, run, line["by"])
            self.need((status == "committed") == bool(report.get("result")), "R3", who, run)
            if decision := report if status == "committed" else report.get("learned"):
                members = [it for it in self.rovers if it not in decision["excluded"]]
                self.need(
                    self.results.setdefault(run, decision["result"]) == decision["result"],
                    "R5",
                    who,
                    run,
                )
                self.need(self.members.setdefault(run, members) == members, "R5", who, run)
            for field, value in (report.get("counted") or {}).items():
                self.need(
                    field not in FIELDS or self.values(run, field).get(report["station"]) == value,
                    "R13",
                    who,
                    run,
                )
            was, n = told.get((who, run), (status, 0))
            if status in ("committed", "aborted"):
                self.need(was == status, "R6", who, run, was, status)
                told.setdefault((who, run), (status, line.get("began", 0)))
            elif was == "committed" and status == "no-record":
                self.need(self.has_lost(who, STORE_LOSSES, n), "R7", who, run)
        for it in self.calls:
            if (
                it["target"] == "/v1/rows"
                and it["status"] == 200
                and it["answer"]["run"] in self.results
            ):
                run, rows = it["answer"]["run"], it["answer"]["rows"]
                self.need([run, END] <= it["by"], "R1 rows", it["who"], run)
                total = sum(row["counted"]["tally"] for row in rows)
                self.need(
                    total in (self.results[run]["season_sum"], self.results[run]["sum"]),
                    "G2 rows",
                    it["who"],
                    run,
                )

    def functions(self) -> None:
        starts = [it["run"] for it in self.of("season")]
        tallies: dict[int, int] = {}
        sites: dict[int, tuple[int, int]] = {}
        before, season, is_whole = None, 0, True
        for run, result in sorted(self.results.items()):
            members = self.members[run]
            if result["follows"] != before:
                is_whole = False
                is_undone = before is not None and (result["follows"] or -1) < before
                self.need(False, "R8" if is_undone else "R17", run, "follows", result["follows"])
            if any((before or 0) < it <= run for it in starts):
                self.need(not members and not result["season_sum"], "L11", run)
                season, tallies, sites = season + 1, {}, {}
            self.season[run] = season
            tallies |= self.values(run, "tally")
            self.need(sorted(self.values(run, "tally")) == members, "R4", run)
            self.need(
                (result["count"], result["sum"])
                == (len(members), sum(map(tallies.__getitem__, members))),
                "B2",
                run,
            )
            self.need(not is_whole or result["season_sum"] == sum(tallies.values()), "R9", run)
            readings = self.values(run, "reading")
            for name, sign in (("min", 1), ("max", -1)):
                best = min(((sign * value, id) for id, value in readings.items()), default=None)
                self.need(
                    result[name] == (best and {"station": best[1], "value": abs(best[0])}),
                    "O9",
                    run,
                )
            self.need(result["mean"]["sum"] == sum(readings.values()), "O9", run)
            asks = self.values(run, "site")
            sites = {
                site: (id, 0 if id in members else missed + 1)
                for site, (id, missed) in sites.items()
                if (asks.get(id) == site if id in members else missed < 2)
            }
            for id in filter(asks.get, members):
                sites.setdefault(asks[id], (id, 0))
            self.need(
                not is_whole or result["sites:2"] == {str(k): v[0] for k, v in sites.items()},
                "O10",
                run,
            )
            priority = dict.fromkeys(members, 0) | self.values(run, "priority")
            may = [min(members, key=lambda it: (-priority[it], it), default=None)]
            sitting = self.results[before]["coordinator"] if before is not None else None
            may += (
                [sitting]
                if sitting in members and 2 * priority[sitting] >= max(priority.values())
                else []
            )
            self.need(not is_whole or result["coordinator"] in may, "R11", run)
            self.need(("relays_down" in result) == bool(self.fence), "P2", run)
            orders = result["orders"]
            self.need(
                sum(len(it["text"]) + 16 for it in orders) <= 528
                and len({it["from"] for it in orders}) <= 4,
                "O7",
                run,
            )
            before = run

    def progress(self) -> None:
        outcomes = {
            (it["who"], it["answer"]["run"]): it["answer"]
            for it in self.calls
            if it["tag"] == "outcome" and it["status"] == 200
        }
        deadlines, has_committed = self.of("deadline"), dict.fromkeys(self.up, 0)
        seasons = dict.fromkeys(self.up, 0)
        for line in deadlines:
            run = line["run"]
            whole = [it for it in self.up if it not in line["touched"] and (it, run) in outcomes]
            for id in whole:
                self.need(outcomes[id, run]["status"] in ("committed", "aborted"), "R2", id, run)
            owed = [
                it
                for it in whole
                if it not in self.twins
                and not self.has_lost(it, STORE_LOSSES, has_committed[it], line["n"])
            ]
            if (
                not line["cut"]
                and not set(line["touched"]) & set(self.fence)
                and len(owed) >= self.quorum
            ):
                self.counts["owed"] += len(owed)
                # A rover counts only once it has committed a run of the season.
                season = self.season.get(run)
                missed = [
                    it
                    for it in owed
                    if outcomes[it, run]["status"] != "committed"
                    or it not in self.members[run]
                    and seasons[it] == season
                ]
                self.need(
                    not missed, "P1", run, missed, missed and outcomes[missed[0], run].get("abort")
                )
                self.need(not self.results.get(run, {}).get("relays_down"), "P2", run)
            for id in whole:
                if outcomes[id, run]["status"] == "committed":
                    has_committed[id], seasons[id] = line["n"], self.season[run]
        last = deadlines[-1]["run"]
        self.need(
            any(set(self.up) <= set(self.members.get(last - it, [])) for it in range(5)),
            "P6",
            self.members.get(last),
        )
        events = {
            (it["who"], it["data"]["run"])
            for it in self.of("event")
            if it["name"] == "run" and (it["data"].get("result") or it["data"].get("learned"))
        }
        for it in self.calls:
            if (
                it["tag"] == "final"
                and it["status"] == 200
                and (run := it["answer"]["run"]) in self.results
            ):
                has = it["answer"].get("result") or it["answer"].get("learned")
                self.counts["R12 not learned"] += not has and not self.has_lost(
                    it["who"], STORE_LOSSES
                )
                self.need(
                    not has or it["who"] not in self.up[:3] or (it["who"], run) in events,
                    "A7",
                    it["who"],
                    run,
                )

    def input(self, calls: list[Json]) -> str:
        who, body, key = calls[0]["who"], calls[0]["body"], calls[0]["tag"]
        id = who % 1000
        acks = [it for it in calls if it["method"] == "POST" and it["status"] == 200]
        fates = [it["answer"] for it in calls if it["method"] == "GET" and it["status"] == 200]
        is_unsure = any(
            it["method"] == "POST"
            and (it["status"] == 0 or it["answer"].get("error") == "not-saved")
            for it in calls
        )
        may_lose = id in self.twins or self.has_lost(who, ("logs",), calls[0]["began"])
        words = [it["fate"] for it in fates]
        for it in acks:
            self.need(
                it["answer"].get("repeat")
                or it["at"][0] <= it["answer"]["first_run"] <= it["by"][0] + 1
                or self.has_lost(who, ("pause",)),
                "I1",
                key,
            )
        self.need(
            may_lose or body.get("add", 0) < 0 or not {"lost", "unknown"} & set(words), "I6", key
        )
        self.need(
            "counted" not in words or "lost" not in words[words.index("counted") :],
            "I4",
            key,
            words,
        )
        for it in fates:
            self.need(
                id in self.twins
                or all(id not in self.members.get(run, []) for run in it.get("excluded_from", [])),
                "I8",
                key,
            )
        mine = [run for run in sorted(self.results) if id in self.members[run]]
        if body["field"] in ADDED:
            times = {run: self.values(run, body["field"])[id] // body["add"] % 3 for run in mine}
            has = [run for run in mine if times[run]]
            self.need(
                2 not in times.values() and len({self.season[it] for it in has}) < 2,
                "I2 twice",
                key,
            )
            self.need(
                not has
                or has
                == [it for it in mine if it >= has[0] and self.season[it] == self.season[has[0]]],
                "I2 uncounted",
                key,
            )
            self.need(not has or acks or is_unsure, "A3", key)
            self.need(
                all(
                    it["run"] in has or it["run"] not in self.results
                    for it in fates
                    if it["fate"] == "counted"
                ),
                "I4 counted",
                key,
                who,
            )
            if acks and not may_lose:
                self.need(
                    has[:1] == [it for it in mine if it >= acks[0]["answer"]["first_run"]][:1],
                    "B5",
                    key,
                )
        elif "set" in body and "counted" in words and not may_lose:
            run = fates[words.index("counted")]["run"]
            self.need(
                run not in self.results or self.values(run, body["field"]).get(id) == body["set"],
                "I14",
                key,
            )
        if "counted" in words:
            if body["field"] == "c_tally":
                self.corrected[id, self.season.get(fates[words.index("counted")]["run"], 0)] += (
                    body["add"]
                )
            return "counted"
        last = calls[-1]["answer"] or {}
        word = str(last.get("fate") or last.get("error"))
        if body["field"] == "c_tally" and (acks or is_unsure):
            self.unsure.add(id)
        self.need(word != "waiting" or id in self.twins, "I10", key)
        return word

    def order(self, calls: list[Json]) -> str:
        who, body, key = calls[0]["who"], calls[0]["body"], calls[0]["tag"]
        carried = {
            run: it
            for run, result in self.results.items()
            for it in result["orders"]
            if it["text"] == body["text"]
        }
        answers = [it for it in calls if it["status"] == 200]
        for run, it in carried.items():
            self.need(
                it["from"] == who % 1000
                and it["from"] in self.members[run]
                and it["to"] == body.get("to")
                and run <= body.get("last_run", run),
                "O1",
                key,
                run,
            )
            self.need(
                it["given"] <= run
                and (not answers or it["given"] <= answers[0]["answer"]["given"]),
                "O6",
                key,
            )
        for line in answers:
            it = line["answer"]
            if it["status"] in ("no-record", "unknown"):
                self.need(
                    who % 1000 in self.twins or self.has_lost(who, STORE_LOSSES, calls[0]["began"]),
                    "O2",
                    key,
                )
            if it["status"] in ("expired", "withdrawn"):
                self.need(max(carried, default=-1) <= line["by"][0], "O4", key, who, it)
                self.need(
                    it["status"] == "withdrawn" or body["last_run"] <= line["by"][0],
                    "O4 early",
                    key,
                )
            if it["status"] in ("carried", "delivered"):
                self.need(
                    (it["run"] in carried or it["run"] not in self.results)
                    and [it["run"], END] <= line["by"],
                    "O1 told",
                    key,
                    it,
                )
            if it["status"] == "delivered":
                lacking = [
                    id
                    for id in ([body["to"]] if "to" in body else self.up)
                    if (id, it["run"]) not in self.kept
                    and id not in self.twins
                    and not self.has_lost(id, STORE_LOSSES)
                ]
                self.need(len(lacking) <= it["unconfirmed"], "O3", key, lacking)
        word = str(answers[-1]["answer"]["status"]) if answers else "refused"
        return word

    def passes(self) -> bool:
        self.corrected: Counter[tuple[int, int]] = Counter()
        self.unsure = set(self.twins)
        self.kept = {
            (it["who"], it["answer"]["run"])
            for it in self.calls
            if it["tag"] == "final" and it["status"] == 200 and it["answer"].get("result")
        }
        self.reports()
        self.functions()
        self.progress()
        for it in self.of("log"):
            self.need(not it["has_clone"] or it["who"] in self.twins, "L9", it["who"])
            self.need(not it["has_panic"], "panic", it["who"])
        by_key = defaultdict(list)
        for it in self.calls:
            by_key[it["tag"]].append(it)
        for key, calls in by_key.items():
            if key[0].isdigit():
                is_order = "text" in calls[0]["body"]
                self.counts[
                    f"order {self.order(calls)}" if is_order else f"input {self.input(calls)}"
                ] += 1
        for it in by_key["repeat"]:
            self.need(it["status"] != 200 or it["answer"]["repeat"], "I9", it["body"])
        for id in set(self.up) - self.unsure:
            for season, run in {
                self.season[it]: it for it in sorted(self.results) if id in self.members[it]
            }.items():
                self.need(
                    self.values(run, "c_tally")[id] == self.corrected[id, season], "I12", id, run
                )
        self.counts.update(
            runs=len(self.of("deadline")),
            decided=len(self.results),
            faults=len(self.faults),
            calls=len(self.calls),
        )
        breaches = list(dict.fromkeys(self.breaches))
        print(
            len(breaches),
            "breaches",
            json.dumps(self.counts),
            *(f"\n    {it[:200]}" for it in breaches[:12]),
        )
        return not breaches


if __name__ == "__main__":
    sys.exit(not Check(Path(sys.argv[1])).passes())
