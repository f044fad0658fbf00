"""The MQTT client cannot write its notes. The rover has taken a priority of 1, and before the next
run the client sets 2. Nothing fails. In the control the notes can be written."""

from dates import Call, Site, case


def play(site: Site, control: bool) -> tuple[bool, str]:
    site.start_gateway(3)
    site.step(2)
    site.send(3, "input", field="priority", set=1, key="older")
    site.await_fate("older", "waiting")
    (file := site.fleet.home / "file").touch()
    sender = site.sender(state=None if control else file / "notes")
    newer = Call(sender.set, "priority", 2, key="newer")
    site.await_fate("newer", "waiting", "refused", "unknown")
    site.step(2)
    value = site.counted("priority")
    return value == 2, f"the newer reading is {newer.last(2)}, and runs count priority {value}"


case(play)
