"""Usage: load.py SEED KIND [STEPS]. Four kinds of client under faults and changes of the fleet.

KIND has any of the words fence, apertures, real (the clock), gps (large run numbers), copy (two
live copies of rover 1), sound (no log is lost) and still (no change of the fleet).

Each addition has an octal digit of a tally to itself. It adds 3 there, and its correction takes 2.
`top` lists every member's value, so each result shows how often it counts each input.
"""

from __future__ import annotations

import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import quiet_mesh
from camp import Camp, a_port
from fleet import Json, NoAnswer, SetupError
from judge import TALLIES, judge
from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion
from quiet_mesh.mqtt import Gateway
from upkeep import Crew, case

SEED, KIND, STEPS = int(sys.argv[1]), sys.argv[2], int((sys.argv[3:] or [40])[0])
READINGS = {"reading": 2**32 - 2, "priority": 126, "site": 3, "vote": 2}
ALGORITHMS = ["census", "orders:64", "sites:2", "min", "max", "mean", "quantiles", "vote"]
ALGORITHMS += ["histogram", *(f"top:99:{it}" for it in [*TALLIES, *READINGS])]
FAULTS = ["kill", "bounce", "pause", "cut", "wipe", "hot", "hot", "restore", "full", "dark", "most"]
FAULTS += ["log", "log"] * ("sound" not in KIND)
ROVERS, COPY = 9, 1000
rng = random.Random(SEED)


class Load:
    def __init__(self, f: Crew, camp: Camp, broker: Client) -> None:
        self.f, self.camp, self.broker = f, camp, broker
        self.record: list[Json] = []
        self.latest, self.first_run = f.roster, 0
        self.swaps: list[tuple[int, Path]] = []
        self.digits: Counter[int] = Counter()
        self.hurt: dict[int, str] = {}
        self.tracked: list[Json] = []
        self.orders: list[Json] = []
        self.children: list[subprocess.Popen[str]] = []
        self.ids = f.rovers[:-1] if "copy" in KIND else list(f.rovers)
        self.now, self.proxy = 0, a_port()

    def note(self, what: str, **more: object) -> None:
        self.record.append({"what": what, "at": self.now, **more})

    def client(self, how: str, id: int, body: Json) -> None:
        """Sends one input, and perhaps its correction, and notes each last word."""
        folder, word = self.f.folders[id], {}
        self.note("sent", id=id % COPY, how=how, machine=str(folder), **body)
        if how == "http":
            with suppress(NoAnswer):
                sent = {k: v for k, v in body.items() if k != "key" or rng.random() < 0.6}
                code, it = self.f.call(id, "POST", "/v1/inputs", sent, 1)
                if code == 200:
                    self.note("ack", key=body["key"], first_run=it["first_run"])
                    self.tracked.append({"id": id, "key": body["key"], "receipt": it["receipt"]})
                elif not it["retry"]:
                    self.note("word", key=body["key"], fate="refused", error=it["error"])
            return
        if how == "submit":
            verb = "add" if "add" in body else "set"
            change = "--clear" if body[verb] is None else f"--{verb}={body[verb]}"
            args = ["submit", folder, "--field", body["field"], change, "--key", body["key"]]
            child = subprocess.Popen(
                ["quiet-mesh", *args, "--wait", "--json", "--timeout", "600"],
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
            )
            self.children.append(child)
            out, err = child.communicate()
            if child.returncode < 0:
                return
            fate = "refused" if "error: refused" in err else "gave-up"
            word = json.loads(out) if out else {"fate": fate, "error": err.splitlines()[-1][:90]}
        else:
            sender = (
                Gateway(self.broker, id, timeout=600)
                if how == "mqtt"
                else quiet_mesh.Station(folder, 600)
            )
            try:
                if "add" in body:
                    word = sender.add(body["add"], key=body["key"], field=body["field"])
                else:
                    word = sender.set(body["field"], body["set"], key=body["key"])
            except quiet_mesh.Refused as error:
                word = {"fate": "refused", "error": error.error}
            except quiet_mesh.Unconfirmed as error:
                word = error.answer
        self.note("word", key=body["key"], **{it: word.get(it) for it in ["fate", "run", "error"]})
        if word["fate"] == "counted" and body.get("add", 0) > 0 and rng.random() < 0.4:
            self.client(how, id, body | {"add": -body["add"] // 3 * 2, "key": body["key"] + "-fix"})

    def offer(self, step: int) -> None:
        for n in range(rng.choice([0, 1, 2, 4, 9])):
            id = rng.choice(self.ids + [1, 2, 3] + [COPY + 1] * 3 * (COPY + 1 in self.f.procs))
            how = rng.choice(["http", "submit", "python"] + ["mqtt"] * 3 * (id == 2))
            body: Json = {"key": f"k{step}-{n}"}
            digit, field = divmod(self.digits[id % COPY], len(TALLIES))
            if rng.random() < 0.2:
                last = rng.choice([None, self.now + rng.randrange(1, 5)])
                body |= {"text": body["key"] * rng.randrange(1, 9), "last_run": last}
                body["to"] = rng.choice([None, *self.ids])
                with suppress(NoAnswer):
                    code, it = self.f.call(id, "POST", "/v1/orders", body, 0.5)
                    if code == 200:
                        self.note("order", id=id % COPY, order=it["id"], **body)
                        self.orders.append({"id": id, "order": it["id"]})
                continue
            if rng.random() < 0.55 and digit < 10:
                self.digits[id % COPY] += 1
                body |= {"field": TALLIES[field], "add": 3 * 8 ** (9 - digit)}
            else:
                name = rng.choice(list(READINGS))
                value = rng.randint(0, READINGS[name]) if rng.random() < 0.9 else None
                body |= {"field": name, "set": value}
            threading.Thread(target=self.client, args=[how, id, body], daemon=True).start()

    def is_up(self, id: int) -> bool:
        return id in self.f.procs and id not in self.f.paused

    def ask(self, first: int, share: float) -> None:
        f = self.f
        for it in list(self.tracked):
            if self.is_up(it["id"]) and rng.random() < share:
                told = f.ask(it["id"], "/v1/fate?receipt=" + it["receipt"])
                it["receipt"] = told.get("receipt", it["receipt"])
                if told.get("fate", "waiting") != "waiting" and told != it.get("told"):
                    self.note("word", key=it["key"], fate=told["fate"], run=told["run"])
                it["told"] = told
        for it in self.orders:
            if self.is_up(it["id"]):
                verb = "DELETE" if rng.random() < 0.05 else "GET"
                with suppress(NoAnswer):
                    code, told = f.call(it["id"], verb, "/v1/orders/" + it["order"], timeout=0.5)
                    if code == 200 and told != it.get("told"):
                        self.note("status", told=told)
                        it["told"] = told
        for id in filter(self.is_up, [*self.ids, COPY + 1]):
            for run in range(first, self.now + 1):
                told = f.ask(id, f"/v1/runs/{run}")
                self.note("report", machine=str(f.folders[id]), told=told)

    def start(self, id: int) -> None:
        f = self.f
        air = f"127.0.0.1:{self.proxy}" if id > COPY else f.home / "air"
        f.procs[id] = f.spawn(str(id), ["station", f.folders[id], "--channel", air])
        with suppress(SetupError):
            f.until(lambda: f.ask(id, "/v1/status").get("clock"), "", 0.5)

    def strike(self) -> None:
        f, kind = self.f, rng.choice(FAULTS)
        ids = [*self.ids[1:], 1, 2, 3, COPY + 1]
        id = rng.choice([it for it in ids if it in f.procs and it not in self.hurt])
        self.note("fault", kind=kind, id=id % COPY, slot=f.now()[1], is_copy=id > COPY)
        name = f.folders[id].parent.name
        if kind == "hot":
            subprocess.run(["cp", f.store(id), f.home / f"backup-{id}-{name}"], check=False)
        elif kind == "dark":
            ids = rng.choice([f.relays or self.ids, self.ids, list(f.procs)])
            ids = [it for it in ids if it in f.procs and it not in self.hurt]
            f.kill(*ids)
            for it in ids:
                self.start(it)
        elif kind in ("cut", "most"):
            f.cut(*[[it] for it in ([id] if kind == "cut" else rng.sample(self.ids[1:], 5))])
        elif kind == "pause":
            f.pause(id)
        elif kind == "full":
            f.limit_disk(id, 0)
        else:
            f.kill(id)
            if kind in ("wipe", "log"):
                f.wipe(id)
            if kind == "log":
                (f.folders[id] / "identity" / "own-entry").unlink(missing_ok=True)
            if kind == "restore" or kind == "log" and rng.random() < 0.5:
                with suppress(FileNotFoundError):
                    f.restore(id, name)
            if kind != "kill":
                self.start(id)
        if kind in ("cut", "most", "pause", "full", "kill"):
            self.hurt[id] = kind

    def heal(self, share: float) -> None:
        for id in [it for it in self.hurt if rng.random() < share]:
            kind = self.hurt.pop(id)
            self.note("heal", id=id % COPY, kind=kind)
            if kind in ("cut", "most"):
                self.f.cut()
            elif id not in self.f.procs:
                self.start(id)
            elif kind == "pause":
                self.f.resume(id)
            else:
                self.f.limit_disk(id, None)

    def copy(self, step: int) -> None:
        f, id = self.f, COPY + 1
        if id in self.hurt:
            return
        self.note("fault", kind="uncopy" if id in f.procs else "copy", id=1)
        if id in f.procs:
            f.kill(id)
            return
        if id not in f.folders or rng.random() < 0.5:
            f.folders[id] = f.home / f"copy-{step}" / "station-1"
            f.folders[id].parent.mkdir()
            subprocess.run(["cp", "-a", f.folders[1], f.folders[id]], check=False)
        self.start(id)

    def change(self, step: int) -> None:
        f, kind = self.f, rng.choice(["replace", "replace", "season"])
        via, id = ["--via", f.folders[0], "--json"], rng.choice(self.ids[2:])
        if kind == "replace":
            code, text = f.attempt("fleet", kind, self.latest, f"id:{id}", *via)
            out = Path() if code else Path(json.loads(text)["out"])
        else:
            out = f.home / f"e{step}"
            where = ["--after", self.latest, "--out", out, "--first-run", self.now + 6]
            how = ["--new-season", "--over-the-air", *via]
            code, _ = f.attempt("provision", self.latest / "scenario", *where, *how)
            code = code or f.attempt("rekey", f.folders[0], "--from", out)[0]
            if code:
                shutil.rmtree(out, ignore_errors=True)
        if code == 0:
            self.latest = out
            self.first_run = json.loads((out / "roster.json").read_text())["first_run"]
            self.note(kind, id=id, first_run=self.first_run)
            self.swaps += [(self.first_run, it) for it in out.glob("station-*")]

    def play(self) -> None:
        f, first = self.f, 2_470_000 * ("gps" in KIND)
        f.play(first)
        self.camp.start_gateway(2)
        if "copy" in KIND:
            assert f.channel and isinstance(f.channel.args, list)
            f.kill(ROVERS - 1)
            port = f.channel.args[f.channel.args.index("--listen") + 1].split(":")[1]
            proxy = Path(__file__).parents[2] / "runs" / "lib" / "second_radio.py"
            args = [sys.executable, proxy, self.proxy, port, ROVERS - 1]
            self.children.append(subprocess.Popen(list(map(str, args)), text=True))
        for step in range(STEPS + 14):
            self.now = run = f.now()[0]
            for swap in [it for it in self.swaps if it[0] <= run + 1]:
                self.swaps.remove(swap)
                if f.join(swap[1]) == 2:
                    self.camp.stop_gateway(2)
                    self.camp.start_gateway(2, wait=False)
            self.heal(0.45 if step < STEPS else 1)
            if step < STEPS:
                if self.is_up(3) and 3 not in self.hurt:  # Rover 3 sleeps between runs.
                    f.stop(3)
                    self.start(3)
                if "still" not in KIND and run > self.first_run and rng.random() < 0.4:
                    self.change(step)
                if "copy" in KIND and rng.random() < 0.3:
                    self.copy(step)
                if rng.random() < 0.6:
                    f.play(run + 1, rng.randrange(f.air()["timing"]["slots_per_run"]))
                    self.now = f.now()[0]
                self.offer(step)
                time.sleep(rng.choice([0.005, 0.05, 0.15]))
                if len(self.hurt) < 2 and rng.random() < 0.7:
                    self.strike()
            elif COPY + 1 in f.procs:
                f.kill(COPY + 1)
            f.play(max(run + 1, f.now()[0]))
            self.now = f.now()[0]
            time.sleep(0.15 if step < STEPS else 0.45)
            self.ask(self.now, 0.5)
            for id in [id for id, it in f.procs.items() if it.poll() is not None]:
                self.note("exit", id=id, log=(f.home / "logs" / f"{id}.log").read_text()[-600:])
                self.start(id)
        self.ask(first, 1)


def play(f: Crew, _: bool) -> tuple[bool, str]:
    f.is_shown = False
    os.environ["XDG_STATE_HOME"] = str(f.home / "notes")
    with Camp(f) as camp:
        broker = Client(CallbackAPIVersion.VERSION2)
        broker.connect("127.0.0.1", camp.port)
        broker.loop_start()
        load = Load(f, camp, broker)
        try:
            load.play()
        finally:
            record = list(load.record)
            for child in load.children:
                child.kill()
            if path := os.environ.get("RECORD"):
                Path(path).write_text("".join(json.dumps(it) + "\n" for it in record))
    breaches, counts = judge(record)
    return not breaches, "\n  ".join([f"seed {SEED}, {KIND}: {dict(counts)}", *breaches[:8]])


options: dict[str, object] = {"first_run": 2_470_000 * ("gps" in KIND)}
if "fence" not in KIND:
    options["generate"] = ["--fence", "none"] if "apertures" in KIND else ["--no-ground"]
if "real" in KIND:
    options |= {"clock": "real", "period_s": 4, "save_ms": 200}
case(play, rovers=ROVERS, algorithms=ALGORITHMS, **options)
