"""An epoch by hand takes the fence away, while one rover of eight is off."""

import re
import shutil

from fleet import END, Fleet, case, tool


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    """In the control every rover is on."""
    f.step(2)
    if not is_control:
        f.stop(f.rovers[-1])
    f.step(4)
    bare, new = f.home / "bare", f.home / "new-keys"
    shutil.copytree(f.scenario, bare)
    settings, stations = bare / "scenario.toml", bare / "stations.csv"
    settings.write_text(settings.read_text().split("[relays]")[0])
    stations.write_text(re.sub("relay,.*", "retired,,", stations.read_text()))
    after = "--after", f.roster, "--via", f.folders[0], "--first-run", 8
    tool("provision", bare, "--out", new, "--unfenced", *after)
    for id in f.rovers:
        tool("rekey", f.folders[id], "--from", new / f"station-{id}")
    f.slots = END
    f.step(7)
    f.stop(*f.stations[len(f.rovers) :])
    f.step(13)
    aborts = [it for run in range(8, 14) if (it := f.report(0, run).get("abort"))]
    return len(aborts) < 3, f"{len(aborts)} of 6 runs aborted: {aborts[-1:]}"


case(play, rovers=8)
