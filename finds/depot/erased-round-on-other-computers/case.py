import shutil

from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    def has_committed() -> bool:
        status = f.get(0, "/v1/status")
        return (status["last_commit"] or {}).get("run", -1) == status["last_run"]

    out = f.home / "by-hand"
    f.step(2)
    f.do("provision", f.scenario, "--after", f.roster, "--out", out, "--first-run", 5000)
    f.is_shown = False
    for id in [] if control else f.stations[1:]:
        folder = f.take(out / f"station-{id}")
        # On another computer this path leads nowhere.
        (folder / "made-after").unlink(missing_ok=True)
        f.do("rekey", f.folders[id], "--from", folder)
    shutil.rmtree(out)
    f.is_shown = True
    f.until(has_committed, "the fleet does not commit")
    code, _ = f.attempt("fleet", "stolen", f.roster, 3, "--via", f.folders[0])
    f.step(f.now()[0] + 5)
    epoch = f.get(1, "/v1/status")["epoch"]
    return (code == 0) == (epoch == 2), f"the theft exits {code}. The fleet is in epoch {epoch}"


case(play, clock="real", period_s=5)
