"""Rover 0 is switched off between runs. A guard is dead for runs 2 to 5. Then most rovers die, and
runs 6 to 11 abort. Its alarms are read after each deadline. In the control it stays on."""

import time

from fleet import Fleet, SetupError, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.play(1)
    guard, alarms = fleet.relays[0], ""
    fleet.kill(guard)
    for run in range(2, 12):
        if run == 6:
            fleet.kill(*fleet.rovers[2:])
        if not control:
            fleet.restart(0)
        fleet.play(run)
        report = fleet.report(0, run)
        if not (
            guard in report["result"]["relays_down"] if run < 6 else report["status"] == "aborted"
        ):
            raise SetupError(str(report))
        time.sleep(0.5)
        alarms += " ".join(fleet.get(0, "/v1/status")["alarms"])
    relay, aborts = "relays are down" in alarms, "has aborted here" in alarms
    return relay and aborts, f"an alarm for the dead relay: {relay}; for six aborts: {aborts}"


case(play, rovers=6)
