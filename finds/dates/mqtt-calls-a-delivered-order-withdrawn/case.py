"""An order is withdrawn while a run carries it, and so arrives. The MQTT client then repeats it.
In the control that client has notes of its own."""

from dates import Call, Site, case, need


def play(site: Site, control: bool) -> tuple[bool, str]:
    f = site.fleet
    site.start_gateway(3)
    site.step(2)
    sender = site.sender(**({"state": f.home / "own"} if control else {}))
    site.send(3, "order", text="Return", to=1, key="k")
    site.await_fate("k", "waiting")
    path = f"/v1/orders/{site.fates('k')[-1]['id']}"
    site.stop_gateway(3)
    f.play(2, 50)
    f.do("order", f.folders[3], "--withdraw", "--key", "k")
    f.step(5)
    need(f.get(3, path)["status"] == "delivered", f.get(3, path))
    site.start_gateway(3)
    site.await_fate("k", "delivered")
    end = Call(sender.order, "Return", to=1, key="k").last()
    return end == "delivered", f"the station and the gateway say delivered, and the client {end}"


case(play)
