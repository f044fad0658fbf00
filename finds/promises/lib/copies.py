"""A second, live copy of rover 1. It has the channel's seat of rover 8, which is switched off."""

import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from camp import a_port
from upkeep import Crew

COPY, SEAT = 99, 8


@contextmanager
def running_copy(f: Crew) -> Iterator[None]:
    assert f.channel and isinstance(f.channel.args, list)
    f.kill(SEAT)
    port, channel = a_port(), f.channel.args[f.channel.args.index("--listen") + 1].split(":")[1]
    script = Path(__file__).parents[2] / "runs" / "lib" / "second_radio.py"
    proxy = subprocess.Popen([sys.executable, script, str(port), channel, str(SEAT)])
    try:
        f.folders[COPY] = f.home / "copy"
        subprocess.run(["cp", "-a", f.folders[1], f.folders[COPY]], check=True)
        air = f"127.0.0.1:{port}"
        f.procs[COPY] = f.spawn("copy", ["station", f.folders[COPY], "--channel", air])
        f.attached([SEAT])
        f.until(lambda: f.get(COPY, "/v1/status")["clock"], "the copy has no clock")
        yield
    finally:
        proxy.kill()
        proxy.wait()
