"""A rover loses its disk, and takes an addition that overflows its recovery. `submit` corrects that addition.

The rover has lost its disk earlier that day, and is now put back from a copy of its folder. In the control the tally
has had no earlier correction.
"""

import shutil
import subprocess

from fleet import Fleet, case, need

ROVER, MISTAKE = 3, 2_000_000_000


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    def add(amount: int, key: str) -> str:
        line = ["quiet-mesh", "submit", str(f.folders[ROVER]), f"--add={amount}", f"--key={key}"]
        done = subprocess.run([*line, "--timeout=3"], capture_output=True, text=True, check=False)
        f.step(f.now()[0] + 2)
        return (done.stdout or done.stderr).splitlines()[0]

    f.step(1)
    add(100, "first")
    add(5 if is_control else -5, "second")
    f.lose_log(ROVER, "key-list", "log-trace")
    f.step(f.now()[0] + 4)
    f.stop(ROVER)
    shutil.copytree(f.folders[ROVER], f.home / "copy", ignore=shutil.ignore_patterns("*.sock"))
    f.start(ROVER)
    f.step(f.now()[0] + 2)
    f.submit(ROVER, add=3_000_000_000)
    f.step(f.now()[0] + 2)
    f.kill(ROVER)
    shutil.rmtree(f.folders[ROVER])
    shutil.copytree(f.home / "copy", f.folders[ROVER])
    f.start(ROVER)
    f.submit(ROVER, add=MISTAKE)
    f.step(f.now()[0] + 4)
    need("overflow" in str(f.get(ROVER, "/v1/status")["alarms"]), "there is no overflow")
    said = add(-MISTAKE, "fix")
    f.step(f.now()[0] + 10)
    if counted := f.report(ROVER, f.now()[0]).get("counted"):
        return True, f"the rover is counted again, with {counted['tally']}"
    again = add(-MISTAKE, "another-fix")
    return False, f"still excluded 12 runs after: {said}. Another correction gets: {again}"


case(play, rovers=6)
