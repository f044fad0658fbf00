"""Usage: storm.py SEED KIND [STEPS [ROVERS]]. Clients that go step by step, under random faults.

KIND has one of fence, apertures and speaker, and any of clock (wrong clocks), loss (lost logs and
images), copy (a live copy of rover 1), spare (hardware that is replaced, and comes back), season,
sleep (two rovers are off between runs) and stack (a second fault strikes a rover that is away).

Each addition has an octal digit of a tally to itself. It adds 3 there, and its correction takes 2.
"""

from __future__ import annotations

import json
import os
import random
import shutil
import subprocess
import sys
from collections import Counter
from contextlib import suppress
from pathlib import Path

import quiet_mesh
from fleet import Json, NoAnswer, SetupError, free_port
from ledger import TALLIES, judge
from tally import wrong_air
from upkeep import Crew, case

SEED, KIND = int(sys.argv[1]), sys.argv[2]
STEPS, ROVERS = map(int, sys.argv[3:] + ["50", "7"][len(sys.argv) - 3 :])
FAULTS = ["kill", "bounce", "pause", "cut", "wipe", "hot", "restore", "full", "dark", "air", "move"]
FAULTS += ["tight", "unlog", "image", "burst"]
FAULTS += ["clock"] * 6 * ("clock" in KIND) + ["log", "log", "reimage"] * ("loss" in KIND)
COPY, LOSES = 1001, "loss" in KIND
FAULTS += ["cut"] * 6 * ("stack" in KIND)
rng = random.Random(SEED)


class Stepper(quiet_mesh.Station):
    """The Python client, with no wait for news."""

    def call(self, target: str, body: Json = None) -> Json:
        return super().call(target.replace("wait=1", "wait=0"), body)


class Storm:
    def __init__(self, f: Crew) -> None:
        self.f, self.now, self.serial = f, 0, 0
        self.ids = f.rovers[:-1] if "copy" in KIND else list(f.rovers)
        self.record: list[Json] = []
        self.open: list[Json] = []
        self.counted: list[Json] = []
        self.seasons: list[int] = []
        self.orders: list[Json] = []
        self.hurt: dict[int, str] = {}
        self.digits: Counter[int] = Counter()
        self.airs: dict[int, object] = {}
        self.machines = {id: [f.folders[id]] for id in f.rovers}
        self.latest, self.first_run = f.roster, 0
        self.swap: Path | None = None

    def note(self, what: str, **more: object) -> None:
        self.record.append({"what": what, "at": self.now, **more})

    def fresh(self, name: str) -> Path:
        self.serial += 1
        return self.f.home / f"{name}{self.serial}"

    def is_up(self, id: int) -> bool:
        return id in self.f.procs and id not in self.f.paused

    def start(self, id: int, air: object = None) -> None:
        f = self.f
        air = air or self.airs.get(id, f.home / "air")
        f.procs[id] = f.spawn(str(id), ["station", f.folders[id], "--channel", air])
        with suppress(SetupError):
            f.until(lambda: f.ask(id, "/v1/status").get("clock"), "", 3)

    def offer(self) -> None:
        id = rng.choice(self.ids + [1, 1, 2, 2] + [COPY] * 3 * (COPY in self.f.procs))
        it: Json = {"id": id, "key": self.fresh("k").name, "how": rng.choice(["http", "py", "py"])}
        digit, field = divmod(self.digits[id % 1000], len(TALLIES))
        if rng.random() < 0.15:
            last = rng.choice([None, self.now + rng.randrange(1, 5)])
            body = {"key": it["key"], "text": it["key"], "last_run": last}
            body["to"] = rng.choice([None, *self.ids])
            if self.is_up(id) and self.hurt.get(id) not in ("full", "tight"):
                with suppress(NoAnswer):
                    code, told = self.f.call(id, "POST", "/v1/orders", body, 2)
                    if code == 200:
                        self.note("order", id=id, order=told["id"], **body)
                        self.orders.append({"id": id, "order": told["id"]})
            return
        if rng.random() < 0.75 and digit < 10:
            self.digits[id % 1000] += 1
            it |= {"field": TALLIES[field], "add": 3 * 8**digit}
        else:
            it |= {"field": "reading", "set": self.serial}
        self.send(it)

    def send(self, it: Json) -> None:
        self.note("sent", **it)
        self.open.append(it)
        self.advance(it)

    def advance(self, it: Json) -> None:
        """One step of one client."""
        f, id, key = self.f, it["id"], it["key"]
        if not self.is_up(id):
            return
        if it["how"] == "http":
            if "receipt" not in it:
                body = {k: it[k] for k in ["field", "add", "set", "key"] if k in it}
                told: Json = {"retry": True}
                with suppress(NoAnswer):
                    told = f.call(id, "POST", "/v1/inputs", body, 3)[1]
                if "first_run" not in told:
                    self.open.remove(it)
                    fate = "gave-up" if told["retry"] else "refused"
                    self.note("word", key=key, fate=fate, error=told.get("error"))
                    return
                self.acked(it, told)
            else:
                told = f.ask(id, "/v1/fate?receipt=" + it["receipt"])
            it["receipt"] = told.get("receipt") or it["receipt"]
            word = {"fate": told.get("fate", "waiting"), "run": told.get("run")}
            if word["fate"] != "waiting" and word != it.get("word"):
                self.note("word", key=key, **word)
            it["word"] = word
            return
        if "client" not in it or rng.random() < 0.05:
            it["client"] = Stepper(f.folders[id], 0, lambda ack: self.acked(it, ack))
        it["client"].folder = f.folders[id]
        try:
            if "add" in it:
                word = it["client"].add(it["add"], key=key, field=it["field"])
            else:
                word = it["client"].set(it["field"], it["set"], key=key)
        except TimeoutError as error:
            it["cause"] = str(error.__cause__)
            return
        except quiet_mesh.Refused as error:
            word = {"fate": "refused", "error": error.error}
        except quiet_mesh.Unconfirmed as error:
            word = error.answer
        self.open.remove(it)
        self.note("word", key=key, **{k: word.get(k) for k in ["fate", "run", "error"]})
        if word["fate"] == "counted" and it.get("add", 0) > 0:
            self.counted.append(it | {"run": word["run"]})

    def correct(self) -> None:
        """Corrects a counted input, if its season has yet to end."""
        last = max([it for it in self.seasons if it <= self.now], default=0)
        self.counted = [it for it in self.counted if it["run"] >= last]
        if self.counted:
            it = self.counted.pop(rng.randrange(len(self.counted)))
            fix = {"add": -it["add"] // 3 * 2, "key": it["key"] + "-fix", "field": it["field"]}
            if self.is_up(it["id"]):
                self.send({"id": it["id"], "how": "py"} | fix)

    def acked(self, it: Json, ack: Json) -> None:
        is_true = self.hurt.get(it["id"]) != "clock"
        self.note("ack", key=it["key"], first_run=ack["first_run"], is_true=is_true)

    def ask(self, runs: range, share: float, is_early: bool = False) -> None:
        f = self.f
        for id in filter(self.is_up, [*self.ids, COPY]):
            wait = 0 if is_early or id in self.hurt or len(runs) > 1 else 1
            for run in runs if self.hurt.get(id) != "clock" else ():
                told = f.ask(id, f"/v1/runs/{run}?wait={wait}")
                self.note("report", id=id, machine=str(f.folders[id]), told=told, early=is_early)
        for it in list(self.open):
            if rng.random() < share:
                self.advance(it)
        for it in self.orders:
            if self.is_up(it["id"]) and self.hurt.get(it["id"]) not in ("full", "tight"):
                verb = "DELETE" if rng.random() < 0.05 else "GET"
                with suppress(NoAnswer):
                    code, told = f.call(it["id"], verb, "/v1/orders/" + it["order"], timeout=1)
                    if code == 200 and told != it.get("told"):
                        self.note("status", told=told)
                        it["told"] = told

    def settle_dropped(self) -> None:
        for id in filter(self.is_up, self.ids):
            folder = self.f.folders[id]
            others = [it for it in self.machines[id] if it != folder]
            if (
                others
                and id not in self.hurt
                and self.f.ask(id, "/v1/dropped").get("inputs")
                and self.f.ask(id, "/v1/status").get("recovering") is False
            ):
                self.f.attempt("dropped", folder, "--json", "--resend", "--other", *others)
                with suppress(ValueError):
                    for it in json.loads(self.f.said.partition("\n")[0]):
                        self.note("dropped", key=it["key"], now=it["now"])

    def wrong_air(self, id: int) -> Path:
        return wrong_air(self.f, id, self.now + rng.choice([12, 30, 500]))

    def strike(self) -> None:
        f, kind = self.f, rng.choice(FAULTS)
        ids = [it for it in [*self.ids[1:], 1, 1, 2, 2, COPY] if it in f.procs]
        id = rng.choice([it for it in ids if it not in self.hurt])
        folder = f.folders[id]
        backup, image = Path(f"{folder}.store"), Path(f"{folder}.image")
        if kind == "air" and ("copy" in KIND or self.hurt):
            return
        if kind == "reimage" and not image.exists() or kind == "restore" and not backup.exists():
            return
        self.note("fault", kind=kind, id=id, slot=f.now()[1])
        if kind == "hot":
            subprocess.run(["cp", f.store(id), backup], check=False)
        elif kind == "image":
            shutil.rmtree(image, ignore_errors=True)
            subprocess.run(["cp", "-a", folder, image], check=False)
        elif kind == "burst":
            for n in range(150):
                with suppress(NoAnswer):
                    f.call(id, "POST", "/v1/inputs", {"add": 0, "key": f"{self.now}-{n}" * 30})
        elif kind == "dark":
            ids = rng.choice([f.relays or self.ids, self.ids, self.ids + f.relays])
            ids = [it for it in ids if it not in self.hurt]
            f.kill(*ids)
            f.start(*ids, wait=False)
            with suppress(SetupError):
                f.until(lambda: all(f.ask(it, "/v1/status").get("clock") for it in ids), "", 5)
        elif kind == "air":
            f.kill_channel()
            f.start_channel()
            f.steer({"wait-attached": {"stations": f.stations, "timeout_ms": 5000}})
        elif kind == "cut":
            self.hurt[id] = kind
            self.cut()
        elif kind == "pause" and id != COPY:
            f.pause(id)
        elif kind in ("full", "tight"):
            size = len(f.store(id).read_bytes().rstrip(b"\0")) + rng.randrange(6000)
            f.limit_disk(id, size * (kind == "tight"))
        else:
            f.kill(id)
            if kind in ("wipe", "log"):
                f.wipe(id)
            if kind in ("unlog", "log"):
                (folder / "identity/own-entry").unlink(missing_ok=True)
            if kind == "restore":
                shutil.copy(backup, f.store(id))
            if kind == "reimage":
                for name in ["state/store.redb", "identity/own-entry"]:
                    shutil.copy(image / name, folder / name)
            if kind == "move":
                old = folder.rename(self.fresh("moved"))
                subprocess.run(["cp", "-a", old, folder], check=True)
            if kind not in ("kill", "pause"):
                self.start(id, self.wrong_air(id) if kind == "clock" else None)
        if kind in ("pause", "full", "tight", "kill", "clock"):
            self.hurt[id] = kind

    def strike_again(self, id: int) -> None:
        """Restarts a rover that is still away, perhaps with another disk."""
        f, kind = self.f, rng.choice(["bounce", "wipe", "restore", "unlog"] + ["log"] * LOSES)
        self.note("fault", kind=kind, id=id)
        if id in f.procs:
            f.kill(id)
        if kind in ("wipe", "log"):
            f.wipe(id)
        if kind in ("unlog", "log"):
            (f.folders[id] / "identity/own-entry").unlink(missing_ok=True)
        if kind == "restore":
            with suppress(FileNotFoundError):
                shutil.copy(f"{f.folders[id]}.store", f.store(id))
        self.start(id)

    def cut(self) -> None:
        self.f.cut(*[[min(id, ROVERS - 1)] for id, kind in self.hurt.items() if kind == "cut"])

    def heal(self, share: float) -> None:
        for id in [it for it in self.hurt if rng.random() < share]:
            kind = self.hurt.pop(id)
            self.note("heal", id=id, kind=kind)
            if kind == "clock":
                self.f.kill(id, -id)
            if "stack" in KIND and kind in ("clock", "cut", "kill") and rng.random() < 0.6:
                self.strike_again(id)
            if kind == "cut":
                self.cut()
            elif id not in self.f.procs:
                self.start(id)
            elif kind == "pause":
                self.f.resume(id)
                self.f.ask(id, "/v1/runs/latest")
            else:
                self.f.limit_disk(id, None)

    def copy(self) -> None:
        f = self.f
        self.note("fault", kind="uncopy" if COPY in f.procs else "copy", id=1)
        if COPY in f.procs:
            f.kill(COPY)
            return
        if COPY not in f.folders or rng.random() < 0.3:
            f.folders[COPY] = self.fresh("copy")
            subprocess.run(["cp", "-a", f.folders[1], f.folders[COPY]], check=False)
            self.machines[1].append(f.folders[COPY])
        self.start(COPY)

    def change(self) -> None:
        f, kind = self.f, rng.choice([it for it in ["spare", "season"] if it in KIND])
        via, id = ["--via", f.folders[0], "--json"], rng.choice([2, 2, 3])
        if kind == "spare":
            code, text = f.attempt("fleet", "replace", self.latest, f"id:{id}", *via)
            out = Path() if code else Path(json.loads(text)["out"])
        else:
            out = self.fresh("epoch")
            where = ["--after", self.latest, "--out", out, "--first-run", self.now + 6]
            how = ["--new-season", "--over-the-air", *via]
            code, _ = f.attempt("provision", self.latest / "scenario", *where, *how)
            code = code or f.attempt("rekey", f.folders[0], "--from", out)[0]
        if code == 0:
            self.latest, self.swap = out, next(out.glob("station-*"), None)
            self.first_run = json.loads((out / "roster.json").read_text())["first_run"]
            self.note(kind, id=id, first_run=self.first_run)
            self.seasons += [self.first_run] * (kind == "season")

    def change_hardware(self, new: Path) -> None:
        f, id = self.f, int(new.name.split("-")[1])
        if id in self.hurt:
            return
        f.kill(id)
        earlier, self.swap = [it for it in self.machines[id] if it != f.folders[id]], None
        if earlier and rng.random() < 0.7:
            f.folders[id] = rng.choice(earlier)
            f.do("rekey", f.folders[id], "--from", new)
        else:
            f.folders[id] = f.take(new)
            self.machines[id].append(f.folders[id])
        self.note("fault", kind="swap", id=id, machine=self.machines[id].index(f.folders[id]))
        self.start(id)

    def play(self) -> None:
        f = self.f
        f.play(0)
        if "copy" in KIND:
            assert f.channel and isinstance(f.channel.args, list)
            f.kill(ROVERS - 1)
            port = f.channel.args[f.channel.args.index("--listen") + 1].split(":")[1]
            proxy, own = Path(__file__).parents[2] / "runs/lib/second_radio.py", free_port()
            f.procs[-99] = subprocess.Popen(
                [sys.executable, proxy, str(own), port, str(ROVERS - 1)]
            )
            self.airs[COPY] = f"127.0.0.1:{own}"
        slots = f.air()["timing"]["slots_per_run"]
        for run in range(1, STEPS + 20):
            stops = sorted(rng.randrange(slots * 9 // 10) for _ in range(rng.choice([0, 1, 2])))
            for slot in [None, *stops] if run < STEPS else []:
                if slot is not None:
                    f.play(run, slot)
                    self.now = run
                    self.ask(range(run, run + 1), 0.3, f.now()[1] < slots)
                self.heal(0.3)
                self.correct()
                for id in [id for id, kind in self.hurt.items() if kind == "clock"]:
                    if "stack" in KIND and rng.random() < 0.3:
                        shutil.copy(f.store(id), f"{f.folders[id]}.store")
                for id in [1, 2] * ("sleep" in KIND and slot is None):
                    if self.hurt.get(id, "cut") == "cut":
                        f.stop(id)
                        self.start(id)
                for _ in range(rng.choice([0, 1, 2, 5])):
                    self.offer()
                if len(self.hurt) < 2 and rng.random() < 0.5:
                    self.strike()
                if "copy" in KIND and rng.random() < 0.15 and COPY not in self.hurt:
                    self.copy()
            if run >= STEPS:
                self.heal(1)
                if COPY in f.procs:
                    self.copy()
            elif (
                ("spare" in KIND or "season" in KIND)
                and not self.swap
                and run > self.first_run
                and rng.random() < 0.3
            ):
                self.change()
            if self.swap and run >= self.first_run + rng.choice([-1, 0, 0, 1]):
                self.change_hardware(self.swap)
            self.now = run
            self.note("hurt", ids=list(self.hurt) + [1] * (COPY in f.procs))
            f.play(run)
            self.ask(range(run, run + 1), 0.6 if run < STEPS else 1)
            if rng.random() < 0.3 and run < STEPS + 15:
                self.settle_dropped()
            for id in [id for id, it in f.procs.items() if id >= 0 and it.poll() is not None]:
                self.note("exit", id=id, log=(f.home / "logs" / f"{id}.log").read_text()[-400:])
                self.start(id)
        self.ask(range(self.now + 1), 1)
        stuck = [it for it in self.open if it.get("word", {}).get("fate", "waiting") == "waiting"]
        for it in [it for it in stuck if it["id"] != COPY]:
            self.note("stuck", key=it["key"], id=it["id"], cause=it.get("cause"))


def play(f: Crew, _: bool) -> tuple[bool, str]:
    f.is_shown = False
    os.environ["XDG_STATE_HOME"] = str(f.home / "notes")
    storm = Storm(f)
    try:
        storm.play()
    finally:
        if path := os.environ.get("RECORD"):
            Path(path).write_text("".join(json.dumps(it) + "\n" for it in storm.record))
            shutil.copytree(f.home / "logs", f"{path}.logs", dirs_exist_ok=True)
    breaches, counts = judge(storm.record)
    return not breaches, "\n  ".join([f"seed {SEED}, {KIND}: {dict(counts)}", *breaches[:12]])


shape = [] if "fence" in KIND else ["--fence", "none"] if "apertures" in KIND else ["--no-ground"]
algorithms = ["census", "orders:64", *(f"top:99:{it}" for it in [*TALLIES, "reading"])]
case(play, rovers=ROVERS, generate=[*shape, "--seed", SEED], algorithms=algorithms)
