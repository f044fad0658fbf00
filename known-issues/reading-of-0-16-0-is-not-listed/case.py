"""A reading is set on 0.16.0, and another after the upgrade. The log is lost, and the first is repeated.

OLD names the program of 0.16.0. In the control both are set after the upgrade.
"""

import os
import shutil
import tempfile
from pathlib import Path

from fleet import Fleet, case

ROVER = 3


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    def set_to(value: int) -> None:
        f.call(ROVER, "POST", "/v1/inputs", {"field": "priority", "set": value, "key": f"k{value}"})
        f.step(f.now()[0] + 2)

    f.step(1)
    if not is_control:
        set_to(10)
    f.stop(*f.stations)
    assert f.channel
    f.channel.terminate()
    f.channel.wait()
    shutil.rmtree(old)
    f.start_channel()
    f.start(*f.stations)
    f.step(6)
    if is_control:
        set_to(10)
    set_to(20)
    f.lose_log(ROVER)
    f.step(f.now()[0] + 4)
    set_to(10)
    value = f.report(ROVER, f.now()[0])["counted"]["priority"]
    return value == 20, f"10, 20 and a repeat of the 10 leave {value}"


old = tempfile.mkdtemp()
Path(old, "quiet-mesh").symlink_to(os.environ["OLD"])
os.environ["PATH"] = f"{old}:{os.environ['PATH']}"
case(play, rovers=6)
