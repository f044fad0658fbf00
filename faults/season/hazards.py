"""The faults of stations, gateways, clients and the broker. Each is a generator that yields while
the fault lasts."""

import asyncio
import random
import shutil
import signal
from collections.abc import AsyncIterator
from pathlib import Path

from ..host import KEY_LIST, LOG_TRACE, OWN_LOG, STORE
from .record import LOG_LOSSES, STORE_LOSSES
from .requests import Requests
from .site import CARELESS, Machine, Site, notes_of

Fault = AsyncIterator[None]
OF_FENCES = ("kill", "pause", "full-disk", "wipe", "restore", "wipe-all")
OF_RELAYS = ("kill", "pause", "cut", "full-disk", "wipe", "restore", *LOG_LOSSES)
OF_ROVERS = (*OF_RELAYS[:6], "kill", "sleep", "power-down", *LOG_LOSSES)
OF_GATEWAYS = ("kill", "kill", "pause", "cut", "full-disk", "restore", "wipe")
# What a station writes beside its store.
BESIDE_THE_STORE = (OWN_LOG, KEY_LIST, LOG_TRACE, "identity/mark", "identity/records")
# The promises allow one of so few voters to lose both files between two commits.
COMMITS_BETWEEN_LOSSES = 2
RUNS_TO_PASS_THE_VOTE = 2


class Hazards:
    def __init__(self, site: Site, requests: Requests, spared: list[str]) -> None:
        self.site, self.requests, self.spared = site, requests, spared
        # For rovers and for relays, when one last came back with no log.
        self.last_loss = {True: 0.0, False: 0.0}
        # How each rover that is off between runs sleeps, and until when.
        self.sleepers: dict[Machine, tuple[str, float]] = {}

    async def step(self) -> None:
        site = self.site
        for target, share, strike in (
            ("rover", 0.35, self.strike_rover),
            ("relay", 0.16, self.strike_relay),
            ("fence", 0.03, self.strike_fence),
            ("shift", 0.04, self.change_shift),
            ("gateway", 0.15, self.strike_gateway),
            ("client", 0.4, self.strike_client),
            ("notes", 0.06, self.strike_notes),
            ("socket", 0.015, self.strike_socket),
            ("broker", 0.02, self.strike_broker),
            ("fleet", 0.025, self.strike_fleet),
            ("for-good", 0.008, self.lose_rover),
        ):
            if site.is_flooded and target in ("relay", "fence", "fleet"):
                continue
            if (draw := site.draw(target)).random() < share and target not in self.spared:
                await strike(draw, site.at + draw.choice((0, 0, 0.1, 0.1, 1, 2, 4)))

    async def play(self, fault: Fault, until: float, target: str, kind: str, **on: object) -> None:
        async def heal() -> None:
            await anext(fault, None)
            self.site.note("healed", since=began["t"])

        if not {kind, f"{target}-{kind}"} & set(self.spared):
            began = self.site.note("fault", target=target, kind=kind, **on)
            await anext(fault)
            self.site.later(until, heal)

    async def strike_rover(self, draw: random.Random, until: float) -> None:
        site, kind = self.site, draw.choice(OF_ROVERS)
        # Most faults find a rover that has requests under way.
        recent = site.busy_rovers[-4:]
        machine = site.holders[draw.choice([*recent, draw.choice(site.rovers()).id])]
        kind = self.bearable(machine, kind, until)
        if kind in ("sleep", "power-down"):
            self.sleepers[machine] = kind, site.at + draw.randrange(2, 7)
        else:
            await self.strike_station(machine, kind, until)

    def bearable(self, machine: Machine, kind: str, until: float) -> str:
        """That fault, or a wipe of the store alone if the promises cannot spare its log."""
        site = self.site
        if kind in LOG_LOSSES:
            last_commit = max(it.last_commit for it in site.machines)
            is_due = last_commit >= self.last_loss[machine.is_rover] + COMMITS_BETWEEN_LOSSES
            if not is_due or machine.carries_until >= site.at:
                return "wipe"
            self.last_loss[machine.is_rover] = until
        return kind

    async def put_to_sleep(self) -> None:
        for machine, (kind, until) in self.sleepers.items():
            if self.site.at == self.site.next_run < until:
                await self.strike_station(machine, kind, self.site.at)

    async def strike_relay(self, draw: random.Random, until: float) -> None:
        if relays := [it for it in self.site.machines if not it.is_rover]:
            relay, kind = draw.choice(relays), draw.choice(OF_RELAYS)
            await self.strike_station(relay, self.bearable(relay, kind, until), until)

    async def strike_fence(self, draw: random.Random, until: float) -> None:
        relays, kind = [it for it in self.site.machines if not it.is_rover], draw.choice(OF_FENCES)
        for relay in relays[:1]:
            kind = self.bearable(relay, kind, until)
        # The promises need some station to keep the last run that had rovers or a change.
        last_commit = max(it.last_commit for it in self.site.machines)
        needed = min(last_commit, self.site.last_first_run + RUNS_TO_PASS_THE_VOTE * self.site.rest)
        if kind == "wipe-all" and all(it.last_commit < needed for it in self.site.rovers()):
            kind = "wipe"
        # All of them, or about three in four.
        share = draw.choice((1, 1, 0.75))
        for relay in (it for it in relays if draw.random() < share):
            await self.strike_station(relay, kind, min(until, self.site.at + 1))

    async def lose_rover(self, draw: random.Random, _until: float) -> None:
        """One rover stays off to the end, and nobody retires it."""
        site = self.site
        rovers = [it for it in site.rovers() if it in site.machines and not it.gateway]
        machine = draw.choice(rovers)
        is_first = not any(it.is_gone_for_good for it in site.holders.values())
        is_needed = machine.carries_until >= site.at or machine.is_attended
        if is_first and not is_needed and site.can_spare_hardware():
            machine.is_gone_for_good = True
            await site.switch_off(machine)

    async def change_shift(self, draw: random.Random, _until: float) -> None:
        """All rovers go off for some runs, or all but a few."""
        site, kind = self.site, draw.choice(("kill", "pause"))
        rovers, until = site.rovers(), site.next_run + draw.randrange(1, 4)
        for rover in draw.sample(rovers, len(rovers) - draw.choice((0, 0, 1, 3))):
            if site.is_fenced:
                await self.strike_station(rover, kind, until)

    async def strike_fleet(self, draw: random.Random, until: float) -> None:
        site, kind = self.site, draw.choice(("kill", "restore", "cut"))
        if kind == "cut" and any(it.is_attended for it in site.machines):
            return
        if kind == "cut":
            side = draw.sample(sorted(site.holders), len(site.holders) // 2)
            await self.play(self.cut(side), until, "fleet", kind, stations=side)
        else:
            for machine in site.machines:
                await self.strike_station(machine, kind, site.at)

    async def strike_station(self, machine: Machine, kind: str, until: float) -> None:
        site = self.site
        if not machine.fault and not machine.is_attended and machine in site.machines:
            draw = site.draw(f"backup {machine.name}")
            backup = draw.choice(("first", "last", "last"))
            if kind in ("restore", "image") and not machine.backups:
                kind = "kill"
            # Once all have followed a move, no announcement describes it any more.
            if kind == "image" and machine.backups[backup] < site.fence_from:
                backup = "last"
                kind = "restore" if machine.backups[backup] < site.fence_from else kind
            # The manual has the crew say that it has put an image back, and half of them forget.
            is_declared = kind == "image" and draw.random() < 0.5
            fault = self.station_fault(machine, kind, backup, is_declared)
            about = {"machine": machine.name, "station": machine.id}
            if kind == "image":
                about |= {"is_declared": is_declared, "made_after": machine.backups[backup]}
            await self.play(fault, until, "station", kind, **about)

    async def station_fault(
        self, machine: Machine, kind: str, backup: str, is_declared: bool
    ) -> Fault:
        station, machine.fault = machine.station, kind
        if kind in STORE_LOSSES:
            machine.last_commit = -1
        if kind in ("pause", "sleep"):
            machine.is_paused = True
            station.signal(signal.SIGSTOP)
            yield
            station.signal(signal.SIGCONT)
            machine.is_paused = False
        elif kind == "cut":
            async for _ in self.cut([machine.id]):
                yield
        elif kind == "full-disk":
            await station.insist("/v1/status")
            station.fill_disk()
            yield
            station.fill_disk(False)
            # It tries again every second, which is no time beside a real period.
            while machine.answers and (await station.insist("/v1/status"))["disk_failing"]:
                await asyncio.sleep(0.05)
        else:
            await station.kill()
            yield
            self.swap_disk(machine, kind, backup)
            if is_declared:
                code, _, errors = await self.site.command("bind", station.folder, "--restored")
                assert code == 0, errors
            if machine in self.site.machines:
                station.start()
        machine.fault = None

    def swap_disk(self, machine: Machine, kind: str, backup: str) -> None:
        folder = machine.station.folder
        match kind:
            case "wipe" | "wipe-all" | "wipe-disk":
                shutil.rmtree(folder / "state", ignore_errors=True)
                for name in {"wipe-all": (OWN_LOG,), "wipe-disk": BESIDE_THE_STORE}.get(kind, ()):
                    shutil.rmtree(folder / name, ignore_errors=True)
                    (folder / name).unlink(missing_ok=True)
            case "restore":
                (folder / "state").mkdir(0o700, exist_ok=True)
                shutil.copy(backup_of(folder) / backup / STORE, folder / STORE)
            case "image":
                is_in_place = self.site.draw(f"image {machine.name}").random() < 0.7
                copy_folder(backup_of(folder) / backup, folder, is_in_place)
            case "backup" | "kill" if (folder / STORE).exists():
                for name in ("last",) if machine.backups else ("first", "last"):
                    copy_folder(folder, backup_of(folder) / name)
                    machine.backups[name] = machine.last_commit

    async def back_up(self) -> None:
        for machine in self.site.machines:
            await self.strike_station(machine, "backup", self.site.at)

    async def cut(self, side: list[int]) -> Fault:
        self.site.cuts.append(side)
        self.site.channel.ask({"set-cuts": self.site.cuts})
        yield
        self.site.cuts.remove(side)
        self.site.channel.ask({"set-cuts": self.site.cuts})

    async def strike_gateway(self, draw: random.Random, until: float) -> None:
        machine = draw.choice([it for it in self.site.holders.values() if it.gateway])
        kind = draw.choice(OF_GATEWAYS)
        if (
            kind == "restore"
            and not backup_of(machine.station.folder.with_name("gateway")).exists()
        ):
            kind = "kill"
        if not machine.gateway_fault and machine in self.site.machines:
            fault = self.gateway_fault(machine, kind)
            await self.play(fault, until, "gateway", kind, machine=machine.name, station=machine.id)

    async def gateway_fault(self, machine: Machine, kind: str) -> Fault:
        gateway, machine.gateway_fault = machine.gateway, kind
        state = machine.station.folder.with_name("gateway")
        assert gateway
        if kind == "pause":
            gateway.signal(signal.SIGSTOP)
            yield
            gateway.signal(signal.SIGCONT)
        elif kind == "cut":
            machine.uplink.is_linked.clear()
            yield
            machine.uplink.is_linked.set()
        elif kind == "full-disk":
            gateway.fill_disk()
            yield
            gateway.fill_disk(False)
        else:
            await gateway.kill()
            yield
            if kind == "restore":
                copy_folder(backup_of(state), state)
            elif kind == "wipe":
                shutil.rmtree(state, ignore_errors=True)
            elif state.exists():
                copy_folder(state, backup_of(state))
            if machine in self.site.machines and machine.has_clients:
                gateway.start()
        machine.gateway_fault = None

    async def strike_client(self, draw: random.Random, until: float) -> None:
        async def fault() -> Fault:
            self.requests.signal(client, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            yield
            self.requests.signal(client, signal.SIGCONT)

        if clients := list(self.requests.clients.items()):
            kind, (client, (request, _)) = draw.choice(("kill", "pause")), draw.choice(clients)
            await self.play(fault(), until, "client", kind, key=request.key)

    async def strike_notes(self, draw: random.Random, until: float) -> None:
        async def fault() -> Fault:
            if kind == "wipe":
                shutil.rmtree(notes, ignore_errors=True)
            self.requests.full_disks += kind == "full-disk"
            yield
            self.requests.full_disks -= kind == "full-disk"

        kind, notes = draw.choice(("full-disk", "wipe")), notes_of(CARELESS)
        await self.play(fault(), until + 1, "notes", kind, station=CARELESS)

    async def strike_socket(self, draw: random.Random, _until: float) -> None:
        async def fault() -> Fault:
            Path(machine.station.address).unlink(missing_ok=True)
            await machine.station.insist("/v1/status")
            yield

        if (machine := draw.choice(self.site.rovers())).answers:
            await self.play(fault(), self.site.at, "socket", "cut", machine=machine.name)

    async def strike_broker(self, draw: random.Random, until: float) -> None:
        async def fault() -> Fault:
            # One that is killed comes back with what it saved when it was last stopped.
            if kind == "stop" and broker.process:
                broker.signal(signal.SIGTERM)
                await asyncio.to_thread(broker.process.wait)
            await broker.kill()
            yield
            broker.start()

        broker, kind = self.site.broker, "kill" if self.site.is_broker_forgetful else "stop"
        if broker.process:
            await self.play(fault(), until, "broker", kind)


def backup_of(folder: Path) -> Path:
    return "backups" / folder


def copy_folder(source: Path, target: Path, is_in_place: bool = False) -> None:
    """In place, the files keep their dates of birth, as in an image of a disk."""
    for it in list(target.rglob("*")) if is_in_place else [target]:
        if not is_in_place or not (source / it.relative_to(target)).exists():
            shutil.rmtree(it, ignore_errors=True)
            it.unlink(missing_ok=True)
    shutil.copytree(source, target, ignore=shutil.ignore_patterns("*.sock"), dirs_exist_ok=True)
