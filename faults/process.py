"""A process that faults strike."""

import asyncio
import resource
import subprocess
from pathlib import Path


class Process:
    def __init__(self, program: str, arguments: list[str], stderr: Path) -> None:
        self.program = program
        self.arguments = arguments
        self.stderr = stderr
        self.prefix: list[str] = []
        self.process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with self.stderr.open("ab") as stderr:
            command = [*self.prefix, self.program, *self.arguments]
            # It ignores SIGXFSZ as Python does, so that `fill_disk` gives it errors.
            self.process = subprocess.Popen(command, stderr=stderr, restore_signals=False)

    def signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    def fill_disk(self, is_full: bool = True) -> None:
        """Makes each of its writes to a file fail, or succeed again."""
        if self.process and self.process.poll() is None:
            limits = (0 if is_full else resource.RLIM_INFINITY, resource.RLIM_INFINITY)
            resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, limits)

    async def kill(self) -> None:
        process, self.process = self.process, None
        if process:
            process.kill()
            await asyncio.to_thread(process.wait)
