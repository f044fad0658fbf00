"""Plays one seed: a stormy stretch, and then calm runs until nothing is left open."""

import asyncio
import os
import random
import shutil
import signal
from argparse import Namespace
from pathlib import Path

from .camp import close
from .crew import FLEET, FLOOR_M, Crew
from .hazards import Hazards
from .judge import UNFINISHED, judge
from .load import Load
from .readers import Readers
from .record import BURST_FIELD, TOTAL_FIELD, Record
from .requests import Requests
from .site import CAMP_KEY, ROVERS, Site, ground_of
from .writer import Writer

# Periods of ten minutes from the start of GPS time to 2027.
GPS_RUN = 2_471_000
# Calm runs slow down to this pace, since clients and gateways try again by the wall clock.
MOST_CALM_RUNS, SLOWEST_PACE_S = 40, 4


async def play(args: Namespace) -> None:
    program, courier = map(executable, (args.program, args.courier))
    args.out.mkdir(parents=True)
    os.chdir(args.out)
    os.environ["QUIET_MESH_SCRATCH"] = os.getcwd()
    if task := asyncio.current_task():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    first_run = GPS_RUN + random.Random(args.seed).randrange(100_000)
    site = Site(program, args.seed, first_run)
    site.note(
        "season", seed=site.seed, rovers=ROVERS, camps=site.camps, min_progress=args.min_progress
    )
    await provision(site)
    try:
        site.start()
        for folder in sorted(FLEET.glob("station-*")):
            await site.switch_on(machine := await site.unpack(folder))
            await site.hand_over(machine)
        async with asyncio.TaskGroup() as tasks:
            season = Season(site, Requests(site, courier, tasks), args.spare)
            await season.storm(args.runs)
            await season.calm()
    finally:
        await site.stop()


def executable(name: str) -> str:
    if not (path := shutil.which(name)):
        raise SystemExit(f"there is no program {name}: see faults/README.md")
    return os.path.abspath(path)


async def provision(site: Site) -> None:
    async def run(*words: object) -> None:
        code, _, errors = await site.command(*words)
        assert code == 0, errors

    shape = ["--stations", ROVERS, "--length", FLOOR_M, "--faults", 0, "--seed", site.seed]
    await run(
        "generate", "canyon", *shape, *["--no-ground"] * (not site.is_fenced), "--out", "scenario"
    )
    settings = Path("scenario/scenario.toml")
    algorithms = f'"census", "orders", "max", "top:1:{BURST_FIELD}", "mean:{TOTAL_FIELD}"'
    reports = "[class]" + "\nreports = 128" * site.has_reports
    text = settings.read_text().replace('"census"', algorithms)
    settings.write_text(text.replace("[class]", reports))
    unfenced = ["--unfenced"] * (not site.is_fenced)
    await run("provision", "scenario", "--out", FLEET, "--first-run", site.first_run, *unfenced)
    site.note("ground", **ground_of(FLEET))
    if site.has_reports:
        shutil.copy(FLEET / CAMP_KEY, CAMP_KEY)


class Season:
    def __init__(self, site: Site, requests: Requests, spared: list[str]) -> None:
        self.site, self.requests = site, requests
        self.readers, self.crew = Readers(site), Crew(site)
        self.load, self.hazards = Load(site, requests), Hazards(site, requests, spared)
        self.writers = [Writer(site, requests, it) for it in (*site.camps, 3, 4)]

    async def end_run(self) -> None:
        await self.site.play_to(self.site.at // 1 + 1)
        await self.readers.read_all()

    async def do_errands(self) -> None:
        await self.site.do_errands()
        self.requests.follow_hardware()
        await self.site.await_radios()

    async def step(self) -> None:
        await self.do_errands()
        await self.crew.step()
        await self.hazards.put_to_sleep()
        await self.load.step()
        for writer in self.writers:
            writer.step()
        # Faults find requests at every stage.
        await asyncio.sleep(self.site.draw("lull").random() / 8)
        await self.hazards.step()
        await self.do_errands()

    async def storm(self, runs: int) -> None:
        site = self.site
        for _ in range(2):
            await self.end_run()
        for run in range(runs):
            if run % 20 == 2:
                await self.hazards.back_up()
            await self.step()
            await site.play_to(site.at + site.draw("middle").randrange(1, 14) / 16)
            await self.step()
            await self.end_run()

    async def calm(self) -> None:
        site, requests = self.site, self.requests
        site.note("calm")
        for run in range(MOST_CALM_RUNS):
            await self.do_errands()
            await self.crew.attend()
            gone = {it.id for it in site.holders.values() if it.is_gone_for_good}
            left = [it for it in requests.all.values() if not it.is_over and not it.parties & gone]
            camps = {site.camps[0] for it in left if it.kind == "record"}
            await self.crew.bring_back(camps.union(*(it.parties for it in left)))
            await asyncio.sleep(min(SLOWEST_PACE_S, (run / 12) ** 3))
            await self.end_run()
            while site.last_run != site.last_played:
                await self.do_errands()
                await self.end_run()
            is_quiet = not left and not site.errands and site.at > site.last_first_run + 2
            is_quiet = is_quiet and self.crew.is_done
            if is_quiet or run == MOST_CALM_RUNS - 1:
                site.note("closing")
                await self.readers.read_last()
                site.note("retained", topics=await requests.camp.retained())
                if not judge(Record.read(Path())).breaches.keys() & UNFINISHED:
                    break
        for it in [
            *requests.pursuits,
            *self.crew.watchers,
            *(it.task for it in self.crew.open if it.task),
        ]:
            it.cancel()
        await close(requests.camp.client)
