"""Rover 3 is being replaced. The Python client gives it an order, which its last run carries to
rover 5. In the control the order is given one run sooner."""

from concurrent.futures import ThreadPoolExecutor

from fleet import SetupError
from orders import inbox
from quiet_mesh import Refused, Station
from upkeep import Crew, case


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.is_shown = False
    f.step(1)
    first = f.change("replace", 3)["first_run"]
    f.step(first - 2 - control)
    station = Station(f.folders[3], 30, state=f.home / "notes")
    with ThreadPoolExecutor() as pool:
        call = pool.submit(station.order, "Drop one marker", key="k", to=5)
        f.until(lambda: any((f.home / "notes").rglob("*")), "the order was not saved")
        f.step(first + 1)
        error = call.exception()
    if not inbox(f, 5):
        raise SetupError("the order did not arrive")
    seen = f"rover 5 has the order, and the client says {error or call.result()!r}"
    return not isinstance(error, Refused), seen


case(play, rovers=6, algorithms=["census", "orders"])
