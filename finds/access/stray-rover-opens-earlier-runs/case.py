"""A rover strays out of reach and stays on. The fleet makes a change meanwhile. The rover is captured after run 14."""

import subprocess

from fleet import Fleet, SetupError, case, tool
from keys import chains, derive

LAST = 14


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    via, stray, other = fleet.rovers[:3]
    files = lambda id: sorted(fleet.folders[id].glob("identity/epoch-*/keys"))
    fleet.play(1)
    fleet.report(via, 1)
    if not control:
        fleet.cut([stray])
    tool("fleet", "replace", fleet.roster, other, "--via", fleet.folders[via])
    sealed = {}
    for run in range(2, LAST + 1):
        fleet.play(run)
        if fleet.report(via, run)["status"] != "committed":
            raise SetupError(f"run {run} did not commit")
        fleet.until(lambda run=run: chains(files(via)[0])[0] == run, "the keys did not move on")
        sealed[chains(files(via)[0])[2]] = run
    fleet.until(
        lambda: chains(files(stray)[0])[0] == LAST, "the stray rover was not on in the last run"
    )
    fleet.kill(stray)
    # The announcement "is no secret", and every run's notice repeats it.
    subprocess.run(
        [
            "quiet-mesh",
            "rekey",
            fleet.folders[stray],
            "--catch-up",
            "--from",
            fleet.roster / "epoch-1/announcement",
        ],
        check=False,
    )
    opened = []
    for _, _, seal in map(chains, files(stray)):
        for _ in range(LAST):
            opened += [sealed[seal]] if 3 < sealed.get(seal, LAST) < LAST else []
            seal = derive(seal, b"next run")
    return (
        not opened,
        f"the folder of a rover that was last on in run {LAST} gives the keys of the earlier runs {opened}",
    )


case(play, rovers=9)
