import csv
import shutil

from depot import tick
from fleet import SetupError
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(1)
    draft, out = f.home / "draft", f.home / "next"
    way = ["--after", f.roster, "--over-the-air", "--first-run"]
    f.do("provision", f.edited(f.roster, "fast", period_s=300), "--out", draft, *way, 4)
    shutil.rmtree(draft)
    f.do("provision", f.scenario, "--out", out, *way, 7)
    if not control:
        f.cut([3])
    f.do("rekey", f.folders[0], "--from", out)
    tick(f, 10)
    f.cut()
    last = tick(f, 6)
    skipped = f.get(0, "/v1/status").get("skipped")
    if not skipped or f.report(0, last).get("excluded") != []:
        raise SetupError(f"skipped: {skipped}, and {f.report(0, last)}")
    f.is_shown = False
    table = f.do("result", f.folders[0], f.folders[3], "--all", "--csv")
    aborted = [it["run"] for it in csv.DictReader(table.splitlines()) if not it["sum"]]
    return not aborted, f"the fleet skipped {skipped}. The export has no result for {aborted}"


case(play)
