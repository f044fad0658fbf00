"""How a host that falls behind has the channel wait for it between runs, on one machine."""

import asyncio
import math
from collections.abc import Callable
from pathlib import Path

POLL_S = 0.02


class Backlog:
    """The moment, in runs, of the earliest thing that a host has yet to do."""

    def __init__(self, record: Path, host: str) -> None:
        self.path = record / f"host-{host}.due"

    def read(self) -> float:
        return float(self.path.read_text()) if self.path.exists() else -math.inf

    def write(self, due: float) -> None:
        draft = self.path.with_suffix(".draft")
        draft.write_text(str(due))
        draft.replace(self.path)

    async def publish(self, due: Callable[[], float]) -> None:
        try:
            while True:
                self.write(written := due())
                while due() == written:
                    await asyncio.sleep(POLL_S)
        finally:
            self.write(math.inf)
