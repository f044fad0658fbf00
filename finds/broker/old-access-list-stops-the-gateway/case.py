"""Mosquitto's dynamic security lets the gateway use every topic of 0.10.0's manual and no other.
The gateway is upgraded."""

import glob
import json

from broker import Base
from fleet import Fleet, Json, case

RIGHTS = ["publishClientSend", "publishClientReceive", "subscribePattern", "unsubscribePattern"]


def role(name: str, topics: list[str]) -> Json:
    acls = [{"acltype": right, "topic": it, "allow": True} for it in topics for right in RIGHTS]
    return {"rolename": name, "acls": acls}


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    id, rules = fleet.rovers[3], fleet.home / "security.json"
    own = ["runs/#", "alarms", "online", "cursor", "keys/#", "input", "order", "fate"]
    topics = [f"quiet-mesh/{it}" for it in ("result", "rows", "fence")]
    topics += [f"quiet-mesh/station/{id}/{it}" for it in own + ["probe"] * control]
    security = {
        "defaultACLAccess": {"subscribe": False, "publishClientSend": False},
        "clients": [],
        "roles": [role("camp", topics)],
        "groups": [{"groupname": "camp", "roles": [{"rolename": "camp"}]}],
        "anonymousGroup": "camp",
    }
    rules.write_text(json.dumps(security))
    plugin = glob.glob("/usr/lib/*/mosquitto_dynamic_security.so")[0]
    camp = Base(fleet, f"plugin {plugin}", f"plugin_opt_config_file {rules}")

    def newest() -> int | None:
        return (camp.retained("result") or {}).get("run")

    try:
        camp.start_broker()
        camp.start_old_gateway(id, wait=False)
        camp.play(0, 1)
        fleet.until(lambda: newest() == 1, "0.10.0 does not work with this list")
        camp.stop_gateway(id)
        camp.start_gateway(id, wait=False)
        camp.publish(f"quiet-mesh/station/{id}/input", {"add": 5, "key": "sample"})
        camp.play(2, 6, pause=3)
        camp.comes(lambda: newest() == 6, 15)
        total = fleet.report(id, 6)["result"]["season_sum"]
        seen = f"run {newest()} of 6 is retained, and the sum is {total}: {camp.log(id)[-1]}"
        return (newest(), total) == (6, 5), seen
    finally:
        camp.__exit__()


case(play)
