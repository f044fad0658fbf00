"""One station process, and its HTTP API."""

import asyncio
import json
import re
import socket
from pathlib import Path

from .log import Line
from .process import Process

PATIENCE_S = 25


class NoAnswerError(Exception):
    """The request may or may not have reached the station."""


class Station(Process):
    def __init__(self, program: str, folder: Path, channel: str, stderr: Path) -> None:
        super().__init__(program, ["station", str(folder), "--channel", channel], stderr)
        self.id = int(folder.name.removeprefix("station-"))
        self.folder = folder
        self.address = str(folder / "api.sock")
        self.calls: set[object] = set()

    def schedule(self) -> str:
        identity = max(self.folder.glob("identity/epoch-*/station.json")).read_text()
        return str(re.findall(r'"schedule": *"([a-z-]+)"', identity)[0])

    async def kill(self) -> None:
        await super().kill()
        # Its last answers must be in the log before whatever follows its death.
        under_way = set(self.calls)
        while under_way & self.calls:
            await asyncio.sleep(0.01)

    async def call(self, target: str, body: object = None) -> Line:
        """The answer's JSON, which has the key `error` if the station refused."""
        content = "" if body is None else json.dumps(body)
        method = "GET" if body is None else "POST"
        head = f"{method} {target} HTTP/1.1\r\nHost: station\r\nContent-Length: {len(content)}"
        self.calls.add(call := object())
        try:
            async with asyncio.timeout(PATIENCE_S):
                response = await self.exchange(f"{head}\r\n\r\n{content}".encode())
            headers, _, text = response.decode().partition("\r\n\r\n")
            answer: Line = json.loads(text)
        except (OSError, ValueError) as error:
            raise NoAnswerError from error
        finally:
            self.calls.remove(call)
        if issued := re.search(r"\nFate-Key: (\S+)", headers, re.IGNORECASE):
            answer["fate_key"] = issued[1]
        return answer

    async def exchange(self, request: bytes) -> bytes:
        """A bare socket waits for one turn of the event loop, where a stream waits for several."""
        loop, response = asyncio.get_running_loop(), b""
        with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as link:
            await loop.sock_connect(link, self.address)
            await loop.sock_sendall(link, request)
            while part := await loop.sock_recv(link, 1 << 16):
                response += part
        return response

    async def insist(self, target: str) -> Line:
        """Asks until the station, which may be starting, answers."""
        async with asyncio.timeout(PATIENCE_S):
            while True:
                try:
                    return await self.call(target)
                except NoAnswerError:
                    await asyncio.sleep(0.05)

    async def reports(self, first: int | None = 0) -> list[Line]:
        reports: list[Line] = []
        while first is not None:
            page = await self.insist(f"/v1/runs?from={first}")
            reports += page["runs"]
            first = page["next"]
        return reports

    async def reports_after_restart(self) -> list[Line]:
        """Every run's report, as a new process tells it."""
        await self.kill()
        self.start()
        try:
            return await self.reports()
        finally:
            await self.kill()


def stations_in(fleet: Path, program: str, channel: str, stderr: Path) -> list[Station]:
    return [Station(program, it, channel, stderr) for it in sorted(fleet.glob("station-*"))]
