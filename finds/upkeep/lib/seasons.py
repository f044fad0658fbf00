"""Usage: seasons.py SEED KIND [STEPS]. Random upkeep of a fleet under load, and a checker.

KIND has any of the words fence, apertures, aloha, real (the clock), gps (large run numbers), calm
(no faults), dark (the whole fleet stops near a change), timing (mostly such changes) and skips
(`provision` gets no --via). Exits 1 on a breach.
"""

from __future__ import annotations

import json
import random
import sys
import time
from collections import Counter
from pathlib import Path

from fleet import Json, NoAnswer
from upkeep import Crew, case

SEED, KIND, STEPS = int(sys.argv[1]), sys.argv[2], int((sys.argv[3:] or [40])[0])
ALGORITHMS = ["max:a", "top:2:b_tally", "sites", "orders", "mean:priority", "vote", "min:zz"]
PERIODS = [4, 8, 12] if "real" in KIND else [300, 600, 900, 1200]
CHANGES = ["add", "replace", "stolen", "field", "season", "period", "save", "schedule", "nothing"]
CHANGES += ["period", "period", "save"] * 4 * ("timing" in KIND)
rng = random.Random(SEED)


class Season:
    def __init__(self, f: Crew) -> None:
        self.f, self.latest = f, f.roster
        self.rosters: list[Json] = [json.loads((f.roster / "roster.json").read_text())]
        self.acks: list[Json] = []
        self.swaps: list[tuple[int, Path]] = []
        self.seen: dict[tuple[Path, int], str] = {}
        self.decided: dict[int, tuple[list[int], Json]] = {}
        self.joined = dict.fromkeys(f.rovers, 0)
        self.down: set[int] = set()
        self.bad: list[str] = []
        self.counts: Counter[str] = Counter()
        self.calm_steps = 0

    def up(self) -> list[int]:
        return [id for id in self.joined if id in self.f.procs]

    def load(self, step: int) -> None:
        for id in rng.sample(self.up(), 4):
            fields = self.f.ask(id, "/v1/status").get("input")
            if not fields:
                continue
            field = rng.choice([fields[0], *fields])
            verb = "add" if field["kind"] == "tally" else "set"
            amount = rng.randrange(1, min(field["max"], 10**7))
            body = {"field": field["field"], verb: amount, "key": f"{step}-{id}"}
            try:
                code, it = self.f.call(id, "POST", "/v1/inputs", body)
            except NoAnswer as error:
                self.bad += [f"rover {id} gave no answer"] * error.sent
                continue
            if code == 200:
                self.acks.append({**it, **body, "id": id, "joined": self.joined[id]})

    def change(self, step: int, now: int) -> None:
        f, kind, last = self.f, rng.choice(CHANGES), self.rosters[-1]
        via, id = ["--via", f.folders[0], "--json"], rng.choice(list(self.joined)[1:])
        if kind == "stolen" and len(last["retired"]) > 1:
            kind, id = "replace", last["retired"][0]
        by_hand = False
        if kind in CHANGES[:3]:
            x, y = f.places[0]
            (f.home / "new.csv").write_text(f"x_m,y_m\n{x - 1 - step / 10},{y}\n")
            what = f.home / "new.csv" if kind == "add" else f"id:{id}"
            code, text = f.attempt("fleet", kind, f.roster, what, *via)
            out = Path() if code else Path(json.loads(text)["out"])
        else:
            keys: dict[str, object] = {
                "field": {"algorithms": sorted({*last["algorithms"], rng.choice(ALGORITHMS)})},
                "period": {"period_s": rng.choice(PERIODS)},
                "save": {"save_ms": rng.choice([150, 200, 300])},
                "schedule": {} if f.relays else {"schedule": rng.choice(["aloha", "one-speaker"])},
            }.get(kind, {})
            by_hand = rng.random() < 0.25 and not self.down and self.calm_steps > 1
            more = ["--new-season"] * (kind == "season") + ["--over-the-air"] * (not by_hand)
            out = f.home / f"e{step}"
            scenario = f.edited(self.latest, out.name, **keys)
            when = ["--first-run", now + rng.randrange(5, 7), "--change-schedule", "--share-air"]
            where = ["--after", self.latest, "--out", out]
            via = via[2:] if "skips" in KIND else via
            code, text = f.attempt("provision", scenario, *where, *when, *more, *via)
            if code == 0:
                stay = [it for it in f.folders if it not in last["retired"]]
                for it in stay if by_hand else [0]:
                    f.do("rekey", f.folders[it], "--from", out)
        if code == 0:
            self.counts[kind + " by hand" * by_hand] += 1
            self.latest = out
            self.rosters.append(json.loads((out / "roster.json").read_text()))
            new = [] if by_hand else out.glob("station-*")
            self.swaps += [(self.rosters[-1]["first_run"], it) for it in new]

    def strike(self) -> None:
        f, id = self.f, rng.choice(self.up()[1:])
        kind = rng.choice(["kill", "kill", "wipe", "backup", "restore", "cut", "bounce"])
        print(f"at {f.now()}: {kind} {id}")
        self.counts[kind] += 1
        self.calm_steps = 0
        if kind == "cut":
            f.cut([id])
            self.down.add(-1)
            return
        f.kill(id)
        if kind == "bounce":
            f.start(id, wait=False)
            return
        self.down.add(id)
        if kind == "wipe":
            f.wipe(id)
        elif kind == "restore" and (f.home / f"backup-{id}-{self.joined[id]}").exists():
            f.restore(id, str(self.joined[id]))
        elif f.store(id).exists():
            f.backup(id, str(self.joined[id]))

    def black_out(self) -> None:
        """Stops every station for some periods, and perhaps the channel."""
        f, ids, has_channel = self.f, list(self.f.procs), rng.random() < 0.5
        print(f"at {f.now()}: blackout, with the channel {'up' if has_channel else 'down'}")
        self.counts["blackout"] += 1
        self.calm_steps = 0
        f.kill(*ids)
        if not has_channel:
            f.kill_channel()
        time.sleep(rng.uniform(0, 30) * ("real" in KIND))
        if not has_channel:
            f.start_channel()
        f.start(*ids, wait=False)
        time.sleep(2)

    def heal(self, is_calm: bool) -> None:
        for id in [it for it in sorted(self.down) if is_calm or rng.random() < 0.3]:
            print(f"at {self.f.now()}: heal {id}")
            self.down.remove(id)
            if id < 0:
                self.f.cut()
            else:
                self.f.start(id, wait=False)

    def look(self, first: int) -> None:
        last = self.f.now()[0]
        for id in self.up():
            for run in range(max(first, self.rosters[0]["first_run"]), last + 1):
                it = self.f.ask(id, f"/v1/runs/{run}")
                status = it.get("status")
                if status in ("committed", "aborted"):
                    before = self.seen.setdefault((self.f.folders[id], run), status)
                    self.bad += [f"write-once: rover {id}, run {run}"] * (before != status)
                it = it if it.get("result") else it.get("learned")
                if it:
                    told = it["excluded"], it["result"]
                    self.bad += [f"agreement: {run}"] * (self.decided.setdefault(run, told) != told)

    def play(self) -> None:
        f = self.f
        f.play(self.rosters[0]["first_run"])
        for step in range(STEPS + 10):
            now, is_calm = f.now()[0], step >= STEPS
            for swap in [it for it in self.swaps if it[0] <= now + 1]:
                self.swaps.remove(swap)
                id = f.join(swap[1])
                self.down.discard(id)
                self.joined[id], self.calm_steps = int(swap[1].parent.name[6:]), 0
            self.calm_steps = 0 if self.down else self.calm_steps + 1
            self.heal(is_calm)
            if not is_calm:
                self.load(step)
                if now >= self.rosters[-1]["first_run"] and rng.random() < 0.8:
                    self.change(step, now)
                is_due = 0 <= self.rosters[-1]["first_run"] - now <= 2
                if "dark" in KIND and is_due and rng.random() < 0.4:
                    self.black_out()
                if "calm" not in KIND and len(self.down) < 2 and rng.random() < 0.3:
                    if rng.random() < 0.7:
                        f.play(now + 1, rng.randrange(f.air()["timing"]["slots_per_run"]))
                    self.strike()
            time.sleep(0.1)
            f.play(max(now + 1, f.now()[0]))
            time.sleep(0.2)
            run = f.now()[0]
            self.look(run - 1)
            print(f"run {run}:", "".join(f.told([run], self.joined).values()), flush=True)
            pairs = zip(self.rosters, self.rosters[1:])
            is_empty = any(a["season"] < b["season"] and b["first_run"] == run for a, b in pairs)
            is_empty |= run > now + 1  # A number that was skipped.
            if self.calm_steps > 3 and not is_empty and self.decided.get(run, [None])[0] != []:
                self.bad.append(f"progress: {f.ask(0, f'/v1/runs/{run}')}")
            self.bad += [f"{id} exited" for id, it in f.procs.items() if it.poll() is not None]
            if len(self.bad) > 5:
                break
        self.look(0)

    def check(self) -> None:
        runs = sorted(self.decided)
        values: dict[tuple[int, str], int] = {}
        for before, run in zip([None, *runs], runs):
            excluded, result = self.decided[run]
            self.bad += [f"follows: run {run}: {result}"] * (result["follows"] != before)
            roster = next(it for it in reversed(self.rosters) if it["first_run"] <= run)
            out = {*roster["relays"], *roster["retired"], *excluded}
            members = [id for id in range(roster["class"]["stations"]) if id not in out]
            last = next(it for it in reversed(self.rosters) if it["first_run"] <= (before or run))
            if roster["season"] != last["season"]:
                values = {key: it for key, it in values.items() if not key[1].endswith("tally")}
            for it in self.acks:
                is_its = it["joined"] == roster["joined"].get(str(it["id"]), 0)
                if "in" not in it and it["id"] in members and it["first_run"] <= run and is_its:
                    key, it["in"] = (it["id"], it["field"]), run
                    values[key] = it["set"] if "set" in it else values.get(key, 0) + it["add"]
            wanted = {
                "count": len(members),
                "sum": sum(values.get((id, "tally"), 0) for id in members),
                "season_sum": sum(it for key, it in values.items() if key[1] == "tally"),
            }
            got = {key: result[key] for key in wanted}
            for name in {"max:a", "min:zz", "top:2:b_tally", "mean:priority"} & set(result):
                field = name.rsplit(":", 1)[1]
                column = [values[id, field] for id in members if (id, field) in values]
                if field == "priority":
                    wanted[name], got[name] = sum(column), result[name]["sum"]
                elif field == "b_tally":
                    wanted[name] = sum(sorted(column)[-2:])
                    got[name] = sum(it["value"] for it in result[name])
                else:
                    wanted[name] = (max if field == "a" else min)(column, default=None)
                    got[name] = result[name] and result[name]["value"]
            self.bad += [f"exact: run {run}: {wanted} {got}"] * (wanted != got)
        for it in self.acks:
            if self.joined[it["id"]] == it["joined"] and it["id"] not in roster["retired"]:
                fate = self.f.get(it["id"], "/v1/fate", receipt=it["receipt"])
                is_true = fate["fate"] == "counted" and fate["run"] >= it.get("in", 2**64)
                self.bad += [f"fate: {it} {fate}"] * (not is_true)


def play(f: Crew, _: bool) -> tuple[bool, str]:
    it = Season(f)
    it.play()
    it.check()
    if it.bad:
        print({id: f.ask(id, "/v1/status").get("alarms") for id in it.up()}, f.air()["refusals"])
    seen = f"{len(it.decided)} commits, {len(it.acks)} inputs, {dict(it.counts)}"
    return not it.bad, f"seed {SEED}, {KIND}: {seen} {it.bad[:3]}"


options: dict[str, object] = {"first_run": 2_470_000 * ("gps" in KIND)}
if "fence" not in KIND:
    options["generate"] = ["--fence", "none"] if "apertures" in KIND else ["--no-ground"]
if "aloha" in KIND:
    options["schedule"] = "aloha"
if "real" in KIND:
    options |= {"clock": "real", "period_s": 4, "save_ms": 200}
case(play, **options)
