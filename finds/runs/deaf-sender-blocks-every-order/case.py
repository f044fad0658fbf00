"""With no fence, rover 7's receiver is dead: all hear it, and it hears nobody. It has taken one
order of 500 bytes. Rover 0 then sends a short one. In the control rover 7 has no order."""

from fleet import Fleet, SetupError, case

DEAF, LAST = 7, 14


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.kill_channel()
    links = [f"{a},{b},{int(a == DEAF)}\n" for a in fleet.rovers for b in range(a)]
    (fleet.scenario / "links.csv").write_text("a,b,one_way\n" + "".join(links))
    fleet.start_channel()
    fleet.attached(fleet.stations)
    if not control:
        fleet.order(DEAF, text="x" * 500, to=0)
    fleet.play(2)
    if fleet.report(0, 2)["excluded"] or fleet.report(DEAF, 2)["status"] != "aborted":
        raise SetupError("rover 7 is not both heard and deaf")
    order = fleet.order(0, text="Return to camp", to=1, last_run=LAST)
    fleet.play(LAST + 1)
    carried = sum(len(fleet.report(0, run)["result"]["orders"]) for run in range(3, LAST + 2))
    status = fleet.get(0, f"/v1/orders/{order['id']}")["status"]
    return (
        status == "delivered",
        f"runs 3 to {LAST} all committed and carried {carried} orders, and rover 0's is `{status}`",
    )


case(play, rovers=8, algorithms=["census", "orders"], generate=["--no-ground"])
