from upkeep import Crew, case
from workshop import listeners, put


def play(f: Crew, control: bool) -> tuple[bool, str]:
    f.step(2)
    moved = listeners(f)[1:3]
    for id in moved:
        put(f, id, 60)
    if control:
        f.kill(*moved)
    f.step(16)
    alarms = {id: str(f.ask(id, "/v1/status")["alarms"]) for id in f.relays if id not in moved}
    accused = [id for id, text in alarms.items() if "it has moved" in text]
    told = f.told(range(3, 17), [0])[0]
    seen = f"{moved} were moved. {accused} say so of themselves too, and runs 3 to 16 are {told}"
    return not accused and "a" not in told, seen


case(play)
