import time

from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(0)
    ground = f.home / "ground.csv"
    points = "".join(f"0,{n * 3.71:.2f},{n % 7 / 100},100\n" for n in range(150))
    ground.write_text("line,x_m,y_m,width_m\n" + points)
    args = ["fleet", "move", f.roster, "--ground", ground, "--via", f.folders[0], "--wait"]
    move = f.spawn("move", args)
    try:
        f.until(lambda: "effect" in (f.home / "logs" / "move.log").read_text(), "no move")
        print((f.home / "logs" / "move.log").read_text())
        if not control and "made again" not in str(f.change("stolen", 5)["crew"]):
            raise SetupError("the theft did not overtake the move")
        for run in range(1, 40):
            f.step(run)
            time.sleep(0.5)
            if move.poll() is not None:
                waiting = f.get(0, "/v1/status")["next_epoch"]
                seen = f"--wait exits {move.returncode} after run {run}; waiting: {waiting}"
                return not (move.returncode == 0 and waiting), seen
        raise SetupError("--wait did not end")
    finally:
        move.kill()


case(play, generate=["--fence", "none"])
