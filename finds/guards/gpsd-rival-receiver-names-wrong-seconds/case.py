"""Of gpsd's two receivers, one is 2 s off. The right one loses its fix for one second.

CONTROL=1 lets it keep its fix.
"""

import shutil

from fleet import Fleet, Json, SetupError, tool
from guards import case
from pulses import errors, tpv


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    def reports(count: int) -> list[Json]:
        right = tpv("/dev/ttyACM0", count)
        if count == 7 and not control:
            right = {"class": "TPV", "device": "/dev/ttyACM0", "mode": 1}
        return [tpv("/dev/ttyUSB0", count + 2 * (count < 12)), right]

    shutil.rmtree(fleet.roster)
    tool("generate", "basin", "--stations", 6, "--out", fleet.home / "basin")
    tool("provision", fleet.home / "basin", "--out", fleet.home / "plain", "--unfenced")
    fleet.folders[0] = fleet.home / "plain" / "station-0"
    named = errors(fleet, reports, 17)
    if named.get(17) != 0:
        raise SetupError(f"the last pulse has no true second, though both agree: {named}")
    return not any(named.values()), f"the named pulses' errors in seconds are {named}"


case(play, rovers=6)
