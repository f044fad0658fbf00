from board import Rig, case
from fleet import SetupError
from keys import chains


def play(f: Rig, control: bool) -> tuple[bool, str]:
    _, *keys = chains(f.folders[f.own] / "identity" / "epoch-0" / "keys")

    def held() -> int:
        f.tell(f"dump {f.home / 'captured'}")
        return sum(it in (f.home / "captured").read_bytes() for it in keys)

    if held() != 2:
        raise SetupError("a new flash lacks the keys of run 0")
    if not control:
        f.cut([f.own])
    f.run(6)
    if "error" in f.ask("result 6"):
        raise SetupError("the firmware has not kept the time")
    return not held(), f"after run 6, the flash has {held()} of the two keys of run 0"


case(play, seconds=115)
