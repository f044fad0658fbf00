"""The time in runs, as a machine's stations tell it."""

import asyncio
import time
from contextlib import suppress
from itertools import cycle

from .station import NoAnswerError, Station

POLL_S = 0.02


class Clock:
    def __init__(self) -> None:
        self.now = -1.0
        self.attached_at = time.time()
        # For each task, the moment of the next thing that it does by this clock.
        self.duties: dict[object, float] = {}
        self.alarms: list[tuple[float, asyncio.Event]] = []

    async def follow(self, stations: list[Station]) -> None:
        """No question waits for another or is cut short: on a busy machine every answer is slow."""
        questions: dict[int, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            for station in cycle(stations):
                await asyncio.sleep(POLL_S)
                if station.id not in questions or questions[station.id].done():
                    questions[station.id] = group.create_task(self.read(station))

    async def read(self, station: Station) -> None:
        with suppress(NoAnswerError):
            status = await station.call("/v1/status")
            if (clock := status.get("clock")) and clock["run"] is not None:
                self.advance(clock["run"] + clock["slot"] / status["slots_per_run"])
            elif status.get("last_run") is not None:
                # The channel may have ended since the last reading.
                self.advance(status["last_run"] + 1)
            if status.get("radio") == "attached":
                self.attached_at = time.time()

    def advance(self, now: float) -> None:
        self.now = max(self.now, now)
        for at, alarm in self.alarms:
            if at <= self.now:
                alarm.set()
        self.alarms = [it for it in self.alarms if not it[1].is_set()]

    async def act_at(self, at: float, patience_s: float | None = None) -> bool:
        """`reach`, for a task that a channel may wait for from then until its next call, or its end."""
        task = asyncio.current_task()
        if task and task not in self.duties:
            task.add_done_callback(self.duties.pop)
        self.duties[task] = at
        return await self.reach(at, patience_s)

    async def reach(self, at: float, patience_s: float | None = None) -> bool:
        """Whether the clock got there in time."""
        if self.now < at:
            self.alarms.append((at, alarm := asyncio.Event()))
            with suppress(TimeoutError):
                async with asyncio.timeout(patience_s):
                    await alarm.wait()
            alarm.set()
        return self.now >= at
