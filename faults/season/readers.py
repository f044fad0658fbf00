"""Records what the stations tell of runs, rows and themselves."""

import asyncio
import csv
import json
from pathlib import Path

from ..log import Line
from .site import Machine, Site

# After each deadline, so many earlier runs are asked for again. At the end they all are.
RUNS_REREAD = 12
STATUS = ("epoch", "last_commit", "quorum", "silent", "radio", "dropped", "alarms")


class Readers:
    def __init__(self, site: Site) -> None:
        self.site = site
        self.reports: dict[tuple[str, int], Line] = {}

    async def read_all(self) -> None:
        site = self.site
        for it in site.processes:
            if it.process and (code := it.process.poll()) is not None:
                site.note("exit", process=it.stderr.stem, code=code)
                it.start()
        first = max(site.first_run, site.last_run - RUNS_REREAD)
        await asyncio.gather(*(self.read(it, first) for it in site.machines if it.answers))

    async def read(self, machine: Machine, first: int) -> None:
        if machine.is_rover:
            await self.read_runs(machine, first)
        status = await machine.station.insist("/v1/status")
        told = {it: status.get(it) for it in STATUS}
        if not machine.is_rover and status["last_commit"]:
            machine.last_commit = status["last_commit"]["run"]
        self.site.begun = max(self.site.begun, status["epoch"] if status["last_commit"] else 0)
        self.site.epochs.add((status["last_commit"] or {"epoch": 0})["epoch"])
        self.site.note("status", machine=machine.name, station=machine.id, **told)

    async def read_runs(self, machine: Machine, first: int) -> None:
        site, station, last = self.site, machine.station, self.site.last_run
        about = {"machine": machine.name, "station": machine.id}
        status = await station.insist("/v1/status")
        if status["radio"] == "attached" and not status["silent"] and not machine.fault:
            await station.insist(f"/v1/runs/{last}?wait=20")
        reports = {it["run"]: it for it in await station.reports(first)}
        for run in range(first, last + 1):
            report = reports.get(run, {"run": run, "status": "no-record"})
            if self.reports.get((machine.name, run)) != report:
                self.reports[machine.name, run] = report
                site.note("report", **report | about)
            if report["status"] == "committed":
                machine.last_commit = max(machine.last_commit, run)
        for run in (it for it in reports if it > last):
            site.note("report", **reports[run] | about)
        if machine.last_commit == last and "rows" in (rows := await station.insist("/v1/rows")):
            site.note("rows", **about, **rows)
            commit = (await station.insist("/v1/status"))["last_commit"]
            if commit and commit["run"] == rows["run"]:
                site.season_from, site.season = (
                    rows["season_from"] or site.first_run,
                    commit["season"],
                )

    async def read_last(self) -> None:
        site = self.site
        for machine in site.machines:
            about, folder = {"machine": machine.name, "station": machine.id}, machine.station.folder
            await self.read(machine, site.first_run)
            epochs = [int(it.name[6:]) for it in folder.glob("identity/epoch-*")]
            site.note("disk", **about, epochs=epochs, open=open_to_others(folder.parent))
            for listing in ("inbox", "dropped") if machine.is_rover else ():
                _, out, errors = await site.command(listing, folder, "--json")
                assert out, errors
                site.note(listing, **about, items=json.loads(out))
            if site.has_reports and machine.gateway and machine in site.rovers():
                words = "export", folder.with_name("gateway"), "--by", "record"
                _, out, errors = await site.command(*words)
                site.note(
                    "history", **about, items=list(csv.DictReader(out.splitlines())), errors=errors
                )


def open_to_others(path: Path) -> list[str]:
    """The files there that another user can read."""
    if not path.is_dir():
        return [str(path)] if path.is_file() and path.stat().st_mode & 0o044 else []
    inside = path.iterdir() if path.stat().st_mode & 0o011 else ()
    return [file for it in inside for file in open_to_others(it)]
