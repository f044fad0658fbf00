from depot import release, upgrade
from upkeep import Crew, case, set_keys


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(0)
    ids = upgrade(f)
    f.start_channel()
    f.start(*ids)
    f.step(1)
    if not control:
        set_keys(f.roster / "scenario", save_ms=900)
    f.attempt("fleet", "stolen", f.roster, 8, "--via", f.folders[0])
    return "`save_ms` was" not in f.said, f"the theft says {f.said!r}"


with release("0.12.0"):
    case(play)
