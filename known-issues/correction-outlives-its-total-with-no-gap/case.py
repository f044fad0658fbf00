"""A total and its correction wait at a restarted rover. Its log is then put back, with no commit in between.

In the control a run commits between the backup and the total.
"""

import subprocess

from fleet import Fleet, case

ROVER = 3


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    def submit(*options: str) -> None:
        line = ["quiet-mesh", "submit", str(f.folders[ROVER]), "--timeout=2", *options]
        subprocess.run(line, capture_output=True, check=False)

    f.step(1)
    submit("--total=100")
    f.step(3)
    f.stop(ROVER)
    log = [f.folders[ROVER] / it for it in ("state/store.redb", "identity/own-entry")]
    backup = {it: it.read_bytes() for it in log}
    f.start(ROVER)
    if is_control:
        f.step(5)
        f.stop(ROVER)
        f.start(ROVER)
    submit("--total=150")
    submit("--add=-50", "--key=fix")
    f.kill(ROVER)
    for path, data in backup.items():
        path.write_bytes(data)
    f.start(ROVER)
    f.step(f.now()[0] + 4)
    submit("--add=-50", "--key=fix")
    f.step(f.now()[0] + 2)
    tally = f.report(ROVER, f.now()[0])["counted"]["tally"]
    return tally == 100, f"100 counted, a lost total of 150 and its correction of -50 give {tally}"


case(play, rovers=6)
