"""A broker's limit on a message's length is too low for a result. It is raised, as the alarm says,
and the broker is restarted."""

from broker import Base
from fleet import Fleet, case


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id = fleet.rovers[3]
    with Base(fleet, f"message_size_limit {100_000 if control else 250}") as camp:
        camp.start_gateway(id)
        camp.play(0, 2, pause=2)
        camp.settings = []
        camp.restart_broker()
        fleet.until(lambda: camp.retained(f"station/{id}/online"), "the gateway did not return")
        camp.play(3, 5, pause=2)
        is_right = camp.comes(lambda: {3, 4, 5} <= set(camp.results()), 20)
        return (
            is_right,
            f"of runs 0 to 5, `result` had {camp.results()}; the log: {camp.log(id)[-2:]}",
        )


case(play)
