"""A rover has lost `station.json`, and so cannot start. The operator gives it its neighbour's new folder by mistake, and then the right one.
CONTROL=1 makes no mistake."""
from mesh import *
def case(m):
    m.program=os.environ.get("QM","quiet-mesh")
    m.fleet(9); m.add(3,100,"old"); m.play(1); ack=m.add(3,7,"new"); m.stop(3)
    os.remove("s3/identity/epoch-0/station.json")
    m.q("provision","canyon","--out","e1","--after","fleet","--first-run",4)
    for i in m.ids:
        if i!=3: m.q("rekey",f"s{i}","--from",f"e1/station-{i}")
    wrong=None if CONTROL else m.say("rekey","s3","--from","e1/station-4",check=False).returncode
    right=m.say("rekey","s3","--from","e1/station-3",check=False).returncode
    m.start(3,wait=False); time.sleep(1.5); print("s3:",m.procs[3].poll(),open("s3.log").read()[-400:])
    return wrong==0, f"rekey with station 4's folder exits {wrong}, and then with its own {right}"
main(case)
