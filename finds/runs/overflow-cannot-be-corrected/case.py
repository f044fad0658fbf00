"""Rover 0 has 1,000 counted, and loses its disk. Before it has recovered, a client adds
4,294,967,295 by mistake, and then corrects that. In the control the mistake is 4,000,000,000, which
fits."""

from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.submit(0, add=1000)
    fleet.play(2)
    fleet.report(0, 2)
    fleet.kill(0)
    fleet.wipe(0)
    (fleet.folders[0] / "identity" / "own-entry").unlink()
    fleet.start(0)
    fleet.until(lambda: fleet.get(0, "/v1/status")["clock"], "no clock")
    mistake = 4_000_000_000 if control else 2**32 - 1
    status, answer = fleet.call(0, "POST", "/v1/inputs", {"add": mistake, "key": "mistake"})
    is_open = status == 200
    for run in range(3, 23):
        fleet.play(run)
        report = fleet.report(0, run)
        if is_open:
            status, answer = fleet.call(0, "POST", "/v1/inputs", {"add": -mistake, "key": "fix"})
            is_open = status != 200
    tally = (report.get("counted") or {}).get("tally")
    return (
        tally == 1000,
        f"after 20 runs its counted tally is {tally}, and the correction has {answer.get('error', 'been taken')}",
    )


case(play, rovers=6)
