"""Usage: chores.py SEED [fence|ground|bare] [RELEASE]. A random operator, and a checker.

Half of the commands are killed, or find the disk full, at a random system call. They are
repeated up to three runs later.
With a RELEASE the fleet begins under that, and is upgraded with a change under way.
The checker holds every rover's reports, and an export, against the acknowledged inputs.
"""

import csv
import json
import random
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

from depot import go_round, release, strike, tick, upgrade
from fleet import Json, NoAnswer
from upkeep import Crew, case

SEED, KIND, RELEASE = (sys.argv[1:] + ["", ""])[:3]
SHAPES = {"ground": ["--fence", "none"], "bare": ["--no-ground"]}
rng = random.Random(SEED)


class Operator:
    def __init__(self, f: Crew) -> None:
        self.f, self.is_old, self.made = f, bool(RELEASE), 0
        self.acks: list[tuple[int, int, Json]] = []
        self.thieves: dict[int, int] = {}
        self.results: dict[int, Json] = {}
        self.breaches: list[str] = []
        self.former: list[Path] = []
        self.backups: dict[Path, bytes] = {}
        self.seasons, self.restored = 0, -1
        self.back_up()

    def epochs(self) -> list[Path]:
        files = [*self.f.home.glob("*/roster.json"), *self.f.roster.glob("*/roster.json")]
        files.sort(key=lambda it: int(json.loads(it.read_text())["epoch"]))
        return [it.parent for it in files]

    def via(self, but: int = -1) -> Path:
        return self.f.folders[rng.choice([it for it in self.f.rovers if it != but])]

    def run(self, runs: int = 1, inputs: bool = True) -> None:
        f = self.f
        for _ in range(runs):
            for id in rng.sample(f.rovers, 2 * inputs):
                body = {"add": rng.randrange(1, 10_000), "key": f"k{len(self.acks)}"}
                try:
                    code, answer = f.call(id, "POST", "/v1/inputs", body)
                except NoAnswer:
                    continue
                if code == 200:
                    self.acks.append((id, int(str(body["add"])), answer))
            if self.is_old and f.now()[0] > 12 and rng.random() < 0.15:
                print(f"upgrade after run {f.now()[0]}")
                ids, self.is_old = upgrade(f), False
                f.start_channel()
                f.start(*ids, wait=False)
                time.sleep(2)
            for run in range(f.now()[0] + 1, tick(f) + 1):
                for id in f.rovers + list(self.thieves):
                    self.note(id, f.ask(id, f"/v1/runs/{run}"))

    def note(self, id: int, report: Json) -> None:
        if report.get("status") == "committed":
            run, told = report["run"], (report["excluded"], report["result"])
            if self.results.setdefault(run, told) != told:
                self.breaches.append(f"two results of run {run}")
            if run >= self.thieves.get(id, run + 1):
                self.breaches.append(f"the thief of {id} reads run {run}")

    def until(self, run: int, inputs: bool = True) -> None:
        while self.f.now()[0] < run:
            self.run(inputs=inputs)

    def maybe_kill(self, args: list[object], runs: int) -> None:
        call, most = rng.choice([("fsync", 40), ("rename", 4), ("write", 80), ("mkdir", 6)])
        nth = rng.randint(1, most)
        if not self.is_old and rng.random() < 0.6:
            fault = rng.choice([f"signal=KILL:when={nth}", f"error=ENOSPC:when={nth}+"])
            print(f"{args[0]} with {call}:{fault} exits {strike(call, fault, *args)}")
            self.run(rng.randint(0, runs), inputs=False)

    def change(self, verb: str, what: object, but: int = -1) -> Json:
        args = ["fleet", verb, self.f.roster, what, "--json", "--via"]
        self.maybe_kill([*args, self.via(but)], 3)
        return json.loads(self.f.do(*args, self.via(but)))

    def provision(self, lead: int, *more: object, **keys: object) -> tuple[Path, int]:
        f, after = self.f, self.epochs()[-1]
        self.made += 1
        out = f.home / f"made-{self.made}"
        args = ["provision", f.edited(after, out.name, **keys), "--after", after, "--out", out]
        args += ["--first-run", f.now()[0] + lead, "--via", self.via(), "--json", *more]
        self.maybe_kill(args, 0)
        if not (out / "roster.json").exists():
            f.do(*args)
        if "--over-the-air" in more:
            args = ["rekey", self.via(), "--from", out]
            self.maybe_kill(args, 0)
            f.do(*args)
        else:
            self.round(out)
        return out, json.loads((out / "roster.json").read_text())["first_run"]

    def round(self, out: Path) -> None:
        f = self.f
        for id in rng.sample(f.rovers + f.relays, 5):
            self.maybe_kill(["rekey", f.folders[id], "--from", out], 0)
        self.breaches += go_round(f, out, f.rovers + f.relays).values()
        for id in f.rovers + f.relays:
            shutil.rmtree(out / f"station-{id}")

    def steal(self) -> None:
        if len(self.f.rovers) > 6:
            id = rng.choice(self.f.rovers)
            self.thieves[id] = self.change("stolen", id, id)["first_run"]
            self.f.rovers.remove(id)
            self.until(self.thieves[id])

    def replace(self, verb: str = "replace", ids: list[int] | None = None) -> None:
        id = rng.choice(ids or self.f.rovers)
        change = self.change(verb, id, id)
        self.until(change["first_run"] - rng.randrange(2), inputs=False)
        self.former.append(self.f.folders[id])
        self.f.join(Path(change["folders"][0]))
        time.sleep(0.5)
        self.until(change["first_run"] + 1)

    def steal_relay(self) -> None:
        if self.f.relays:
            self.replace("stolen", self.f.relays)

    def add(self) -> None:
        (x, y), file = self.f.places[rng.randrange(9)], self.f.home / "new.csv"
        file.write_text(f"x_m,y_m\n{x + rng.random():.3f},{y + rng.random():.3f}\n")
        change = self.change("add", file)
        self.until(change["first_run"] - rng.randrange(2))
        self.f.rovers.append(self.f.join(Path(change["folders"][0])))
        time.sleep(0.5)
        self.until(change["first_run"] + 1, inputs=False)

    def keys(self) -> dict[str, object]:
        return {"period_s": rng.choice([300, 600, 1200])} if rng.random() < 0.4 else {}

    def season(self) -> None:
        self.provision(rng.randint(7, 14), "--over-the-air", "--new-season", **self.keys())
        self.seasons += 1
        self.run(3)
        for _ in range(rng.randrange(3)):
            self.run(rng.randrange(4))
            rng.choice([self.steal, self.steal_relay])()
        self.until(json.loads((self.epochs()[-1] / "roster.json").read_text())["first_run"])

    def overtake(self) -> None:
        self.provision(rng.randint(7, 12), "--over-the-air", period_s=rng.choice([300, 1200]))
        for _ in range(2):
            self.run(rng.randrange(5))
            rng.choice([self.steal, self.steal_relay])()
        self.until(json.loads((self.epochs()[-1] / "roster.json").read_text())["first_run"])

    def burst(self) -> None:
        """Commands overlap at several stations, one of which dies. Then all are repeated."""
        f, (thief, worn, *vias) = self.f, rng.sample(self.f.rovers, 5)
        if len(f.rovers) < 8 or self.is_old:
            return
        asked = [("stolen", thief), ("replace", worn)]
        asked += [("stolen", id) for id in rng.sample(f.relays, min(1, len(f.relays)))]
        rng.shuffle(asked)
        began = f.now()[0]

        def ask(what: tuple[str, int], via: int) -> Json:
            return f.change(*what, via=via)

        with ThreadPoolExecutor() as pool:
            list(pool.map(ask, asked, vias))
        dead, is_cut = vias.pop(rng.randrange(3)), bool(f.relays) and rng.random() < 0.5
        print(f"station {dead} is {'cut off' if is_cut else 'killed'}")
        f.cut([dead]) if is_cut else f.kill(dead)
        self.run(rng.randrange(5), inputs=False)
        changes = [ask(it, rng.choice(vias)) for it in asked]
        self.run(rng.randrange(3), inputs=False)
        f.cut() if is_cut else f.start(dead, wait=False)
        self.until(max(it["first_run"] for it in changes), inputs=False)
        f.rovers.remove(thief)
        sizes = {run: len(out) + it["count"] for run, (out, it) in self.results.items()}
        without = [run for run, it in sizes.items() if run > began and it == len(f.rovers)]
        self.thieves[thief] = min([changes[asked.index(("stolen", thief))]["first_run"], *without])
        for folder in {folder for it in changes for folder in it["folders"]}:
            f.join(Path(folder))
        time.sleep(1)

    def by_hand(self) -> None:
        self.until(self.provision(rng.randint(1, 3), **self.keys())[1])

    def take_back(self) -> None:
        out, _ = self.provision(rng.randint(7, 9), "--over-the-air", **self.keys())
        self.run(rng.randrange(11))
        shutil.rmtree(out)
        self.until(self.provision(rng.randint(7, 9), "--over-the-air")[1])

    def back_up(self) -> None:
        safe = self.f.home / "safe" / "copy"
        shutil.rmtree(safe, ignore_errors=True)
        for it in self.epochs():
            if it.parent == self.f.home:
                shutil.copytree(it, safe / it.name)

    def lose_folders(self) -> None:
        f = self.f
        if self.is_old:
            return
        self.made += 1
        out = f.home / f"made-{self.made}"
        scenario = f.edited(self.epochs()[-1], out.name)
        for it in self.epochs():
            shutil.rmtree(it, ignore_errors=True)
        shutil.copytree(f.home / "safe" / "copy", f.home, dirs_exist_ok=True)
        args = ["--after", self.epochs()[-1], "--out", out, "--via", self.via(), "--json"]
        made = json.loads(f.do("provision", scenario, *args, "--first-run", f.now()[0] + 2))
        self.round(out)
        self.until(made["first_run"])

    def stores(self) -> None:
        f = self.f
        ids = rng.sample(f.rovers + f.relays, rng.choice([2, 5, len(f.rovers + f.relays)]))
        self.restored = f.now()[0] if len(ids) > 5 else self.restored
        f.stop(*ids)
        for store in map(f.store, ids):
            store.write_bytes(self.backups.setdefault(store, store.read_bytes()))
        f.start(*ids)

    def settle(self, after: str) -> None:
        for _ in range(7):
            self.run(inputs=False)
            excluded, result = self.results.get(self.f.now()[0], (None, {}))
            is_whole = excluded == [] and not result.get("relays_down")
            if is_whole and result["count"] == len(self.f.rovers):
                return
        self.breaches.append(f"after {after}: {self.f.report(self.f.rovers[0], self.f.now()[0])}")

    def check(self) -> None:
        tallies: dict[int, int] = {}
        waiting, seasons, last = list(self.acks), 0, -1
        for run, (excluded, result) in sorted(self.results.items()):
            if last >= 0 and (result["follows"] or 0) < last:
                self.breaches.append(f"run {run} undoes run {last}")
            if not result["count"] and not result["season_sum"]:
                tallies, seasons = {}, seasons + 1
            out, last = excluded + [id for id, it in self.thieves.items() if it <= run], run
            for ack in [it for it in waiting if it[2]["first_run"] <= run and it[0] not in out]:
                tallies[ack[0]] = tallies.get(ack[0], 0) + ack[1]
                waiting.remove(ack)
            due = [sum(it for id, it in tallies.items() if id not in out), sum(tallies.values())]
            if due != [result["sum"], result["season_sum"]]:
                self.breaches.append(f"run {run} has {result}, and {due} were due")
        if seasons != self.seasons:
            self.breaches.append(f"{seasons} seasons began, and {self.seasons} were asked for")
        self.f.is_shown = False
        for _ in range(2):
            folders = [*self.f.folders.values(), *self.former]
            rng.shuffle(folders)
            rows = csv.DictReader(self.f.do("result", *folders, "--all", "--csv").splitlines())
            told = {int(it["run"]): it["sum"] or it["status"] for it in rows}
            sums = {run: str(it[1]["sum"]) for run, it in self.results.items()}
            kept = [run for run in sums if run > self.restored]
            if wrong := {run: told.get(run) for run in kept if told.get(run) != sums[run]}:
                self.breaches.append(f"the export has {wrong}")
            print("other rows:", {run: it for run, it in told.items() if run not in sums})
            self.f.stop(*list(self.f.procs))


def play(f: Crew, _: bool) -> tuple[bool, str]:
    it = Operator(f)
    it.run(3)
    chores = [it.steal, it.steal_relay, it.replace, it.add, it.season, it.season, it.by_hand]
    chores += [it.overtake, it.burst] * 2
    chores += [it.take_back, it.back_up, it.lose_folders, it.stores, it.stores]
    for chore in rng.choices(chores, k=10):
        print(f"== {chore.__name__} after run {f.now()[0]}")
        chore()  # type: ignore[operator]
        it.settle(chore.__name__)
        if it.breaches:
            break
    it.check()
    return not it.breaches, f"{len(it.results)} commits, {len(it.acks)} inputs {it.breaches[:3]}"


with release(RELEASE) if RELEASE else nullcontext():
    case(play, generate=SHAPES.get(KIND, []))
