import subprocess
import time

from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    # The rovers stand on a floor from 0 to 338 m.
    ground = f.home / "ground.csv"
    ground.write_text("line,x_m,y_m,width_m\n0,900,0,100\n0,1240,0,100\n")
    args = ["fleet", "move", f.roster, "--ground", ground, "--via", f.folders[0]]
    with subprocess.Popen(["quiet-mesh", *map(str, args), "--wait"]) as command:
        try:
            f.until(lambda: f.get(0, "/v1/status").get("next_epoch"), "no epoch was handed over")
            time.sleep(3)
        finally:
            command.kill()
    f.step(7)
    if not control:
        f.attempt(*args)
    f.step(14)
    told = f.told(range(15), [0])[0]
    code, _ = f.attempt("fleet", "stolen", f.roster, 5, "--via", f.folders[0])
    return told == "M" * 15, f"runs 0 to 14 at rover 0: {told}. A theft then exits {code}"


case(play, generate=["--fence", "none"])
