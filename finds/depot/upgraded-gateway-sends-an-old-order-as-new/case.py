import re

from camp import Camp
from depot import release, upgrade
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    def queue() -> None:
        camp.send(4, "order", text="go", to=2, key="old")

    with Camp(f) as camp:
        camp.start_gateway(4)
        camp.play(0, 1)
        ids = upgrade(f)
        if not control:
            queue()
        camp.stop_gateway(4)
        f.start_channel()
        f.start(*[id for id in ids if id != 4 or control])
        if control:
            camp.start_gateway(4)
            camp.play(2, 2)
            f.stop(4)
            queue()
            camp.stop_gateway(4)
        camp.play(3, 13, pause=0.5)
        f.start(4)
        camp.start_gateway(4)
        camp.play(14, 18)
        line = f.do("inbox", f.folders[2]).strip()
        given = int(re.findall(r"given before run (\d+)", line)[0])
        return given < 8, f"the gateway took the order before run 3. The inbox has: {line}"


with release("0.10.0"):
    case(play, algorithms=["census", "orders"])
