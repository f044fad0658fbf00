"""A fleet of 0.10.0 with a stolen rover is upgraded, and its stores are put back before a run.

CONTROL=1 plays one run between the upgrade and the restore.
"""

from fleet import Fleet, SetupError, tool
from guards import case, season_sum, use_release


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.up()
    fleet.submit(5, add=1)
    season_sum(fleet, 2)
    fleet.stop(*fleet.stations)
    for id in fleet.rovers:
        fleet.backup(id, "early")
    fleet.start(*fleet.stations)
    fleet.submit(5, add=1000)
    season_sum(fleet, 2)
    tool("fleet", "stolen", fleet.roster, 5, "--via", fleet.folders[0])
    if season_sum(fleet, 5) != 1001:
        raise SetupError("the inputs were not counted")
    fleet.stop(*fleet.stations)
    fleet.kill_channel()
    fleet.stations.remove(5)
    use_release(fleet.home, None)
    fleet.up()
    for id in range(5):
        fleet.submit(id, add=0)  # Each has written both its files.
    if control:
        season_sum(fleet, 1)
    fleet.stop(*fleet.stations)
    for id in range(5):
        fleet.restore(id, "early")
    fleet.start(*fleet.stations)
    total = season_sum(fleet, 6)
    return total == 1001, f"season_sum was 1001, and is {total} after the restore"


case(play, release="0.10.0", rovers=6)
