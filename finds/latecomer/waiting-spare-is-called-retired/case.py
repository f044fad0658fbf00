"""A spare waits for run 16, switched on. The theft of another rover cancels its epoch, and makes
that again with the spare in it. CONTROL=1 leaves the theft out."""

from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    spare = f.join(f.announce(f.scenario, f.roster, 16, "--replace", 4) / "station-4")
    f.step(4)
    if not control:
        f.change("stolen", 7)
    f.step(12)
    alarms = f.get(spare, "/v1/status")["alarms"]
    return not any("retired or replaced" in it for it in alarms), f"the spare's alarms: {alarms}"


case(play)
