"""Rover 3's radio fails, so it misses the news of a season. After that has begun, the MQTT client
corrects its old tally, and stops waiting. The rover is replaced, and the client repeats the key at
the spare's gateway. In the control the radio works again instead."""

from pathlib import Path

from dates import Call, Site, case
from tally import new_season


def play(site: Site, control: bool) -> tuple[bool, str]:
    f = site.fleet
    site.start_gateway(3)
    f.submit(3, add=100, key="miscounted")
    f.step(2)
    f.cut([3])
    f.roster = new_season(f, 8)
    f.step(9)
    site.step(1, pause=1.5)
    Call(site.sender(timeout=2).add, -30, key="fix").last()
    site.await_fate("fix", "waiting")
    if not control:
        site.stop_gateway(3)
        f.stop(3)
        change = f.change("replace", "id:3")
        f.step(change["first_run"] - 1)
        f.join(Path(change["folders"][0]))
        f.until(lambda: f.get(3, "/v1/status"), "the spare did not start")
        site.start_gateway(3)
    f.cut()
    for run in range(f.now()[0] + 1, 40):
        f.step(run)
        if f.report(0, run).get("excluded") == []:
            break
    f.submit(3, add=40, key="new-season")
    fix = Call(site.sender().add, -30, key="fix")
    site.step(4)
    total = site.counted()
    return (
        total == 40,
        f"the new season has one input of 40, and tally {total}. The -30 is {fix.last()}",
    )


case(play)
