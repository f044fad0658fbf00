"""A rover's folder is on fuse-overlayfs, whose upper layer is on tmpfs. It takes an input, and the
mounts are made anew as after a reboot. With CONTROL=1 the upper layer is on the disk."""

import os
import shutil
import subprocess

from fleet import Fleet, SetupError, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    if not shutil.which("fuse-overlayfs"):
        raise SetupError("it needs fuse-overlayfs")
    id = fleet.rovers[3]
    os.environ.pop("QUIET_MESH_SCRATCH", None)

    def shell(line: str) -> None:
        subprocess.run(line, shell=True, cwd=fleet.home, check=True, stderr=subprocess.DEVNULL)

    def mount() -> None:
        shell("true" if control else "mount -t tmpfs memory upper")
        shell("mkdir -p upper/files upper/work")
        shell("fuse-overlayfs -o lowerdir=fleet,upperdir=upper/files,workdir=upper/work root")

    def unmount() -> None:
        shell("umount -l root" if control else "umount -l root upper")

    fleet.play(1)
    fleet.stop(id)
    shell("mkdir upper root")
    mount()
    try:
        fleet.folders[id] = fleet.home / "root" / f"station-{id}"
        fleet.start(id, wait=False)
        fleet.until(lambda: fleet.procs[id].poll() or fleet.get(id, "/v1/status"), "no station")
        if fleet.procs[id].poll():
            said = (fleet.home / "logs" / f"{id}.log").read_text().splitlines()[-1]
            return "memory" in said and not control, said
        fleet.submit(id, add=5, key="a")
        fleet.kill(id)
        unmount()
        mount()
        fleet.start(id)
        for run in range(2, 7):
            fleet.play(run)
            total = fleet.report(fleet.rovers[0], run)["result"]["season_sum"]
        fleet.kill(id)
        return total == 5, f"it acknowledged 5, and the sum is {total}"
    finally:
        unmount()


case(play, rovers=6)
