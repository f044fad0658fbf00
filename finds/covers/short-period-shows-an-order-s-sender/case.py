"""Twin fleets for `sinr` differ only in the rover that sends an order in each run."""

import math
from pathlib import Path

from fleet import SetupError
from tapped import CONTROL, judged, put_posts
from upgraded import NEW, Upgraded, plan

ROVERS = [(50 + 100 * it, 20) for it in range(7)]
SENDERS = (0, 1)


def twin(home: Path, mesh: Path, sender: int) -> tuple[list[list[int]], str]:
    """How many frames of each run's parcels each post has heard, and `provision`'s words."""
    fleet, counts = Upgraded(NEW, home, mesh, "--unfenced"), []
    fleet.up()
    fleet.through(1)
    phases = fleet.phases()
    for run in range(2, 12):
        fleet.call(sender, "POST", "/v1/orders", {"text": "go"})
        if not fleet.through(run).get("result", {}).get("orders"):
            raise SetupError("a run carried no order")
        posts = [post for slot, post, _ in fleet.tap(run) if phases[slot] == "parcels"]
        counts.append([posts.count(it) for it in range(len(ROVERS))])
    fleet.down()
    return counts, fleet.warnings


def play(home: Path) -> tuple[bool, str]:
    options = ["--channel", "sinr", "--radio", "sx1262-fsk", "--algorithms", "census,orders"]
    mesh = plan(NEW, home, [(0, 0), (700, 0)], ROVERS, *options, "--period", 600 if CONTROL else 10)
    put_posts(mesh, ROVERS)
    (a, words), (b, _) = (twin(home / str(it), mesh, it) for it in SENDERS)
    means = [[sum(it) / 5 for it in zip(*side[:5])] for side in (a, b)]
    right = sum(
        math.dist(run, means[nth]) < math.dist(run, means[1 - nth])
        for nth, side in enumerate((a, b))
        for run in side[5:]
    )
    is_warned = any("order" in it for it in words.splitlines() if it.startswith("warning"))
    is_heard = right == 10 and math.dist(*means) > sum(means[0]) / 20
    return (
        not is_heard or is_warned,
        f"a rival names the sender in {right} of 10; warned: {is_warned}",
    )


judged(play)
