"""Under 0.3.0 a rover takes a correction just before a run that excludes everyone (the fleet restarted). The next run counts it.
The fleet is upgraded, and only then begins its first new season. CONTROL=1 leaves out the restart."""
from mesh import *
NEW=os.environ.get("QM","quiet-mesh")
def case(m):
    m.program=__import__("shutil").which("quiet-mesh-0.3.0") or ""; need(os.path.exists(m.program),"no 0.3.0")
    m.fleet(9); m.add(3,100,"a"); m.play(1); ack=m.add(3,-30,"fix")
    if not CONTROL: m.stop(*m.ids); m.start(*m.ids)
    m.play(6); then=m.fate(3,"fix",ack)
    m.stop(*m.ids); m.air.terminate(); m.air.wait(); m.program=NEW; m.channel(); m.start(*m.ids)
    m.play(10); before=m.fate(3,"fix",ack)
    m.q("provision","canyon","--out","e1","--after","fleet","--first-run",13,"--new-season")
    for i in m.ids: m.q("rekey",f"s{i}","--from",f"e1/station-{i}")
    m.play(16); after=m.fate(3,"fix",ack)
    tallies={run:(m.report(3,run).get("status"),m.report(3,run).get("counted",{}).get("tally")) for run in range(17)}
    return after["fate"]!="counted", f"0.3.0 says {then}; upgraded {before}; after the new season {after}; tallies {tallies}"
main(case)
