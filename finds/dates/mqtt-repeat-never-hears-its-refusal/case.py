"""The MQTT client sends an input that the gateway cannot read, 2.5 samples, and its program then
repeats the call. In the control the second call has another key."""

from dates import Call, Site, case


def play(site: Site, control: bool) -> tuple[bool, str]:
    site.start_gateway(3)
    site.step(1)
    sender = site.sender()
    ends = [Call(sender.add, 2.5, key=key).last(17) for key in ("a", "b" if control else "a")]
    seen = f"the calls are {ends}, after {len(site.fates('a'))} final answers to the key"
    return ends == ["refused (bad-request)"] * 2, seen


case(play)
