"""Under 0.3.0 a new season has begun and committed. After that deadline a rover takes 50 and a correction of 30, and the next run counts both.
The fleet is then upgraded. CONTROL=1 takes them one run later."""
from mesh import *
NEW=os.environ.get("QM","quiet-mesh")
def case(m):
    m.program=__import__("shutil").which("quiet-mesh-0.3.0") or ""; need(os.path.exists(m.program),"no 0.3.0")
    m.fleet(9); m.add(3,100,"a"); m.play(0)
    m.q("provision","canyon","--out","e1","--after","fleet","--first-run",3,"--new-season")
    for i in m.ids: m.q("rekey",f"s{i}","--from",f"e1/station-{i}")
    m.play(4 if CONTROL else 3); m.committed(3); b=m.add(3,50,"b"); ack=m.add(3,-30,"fix"); m.play(7); then=m.fate(3,"fix",ack)
    m.stop(*m.ids); m.air.terminate(); m.air.wait(); m.program=NEW; m.channel(); m.start(*m.ids)
    m.play(11); after=m.fate(3,"fix",ack)
    tallies={run:m.report(3,run).get("counted",{}).get("tally") for run in range(12)}
    return after["fate"]!="counted", f"0.3.0 says {then}; upgraded {after}; the 50 is {m.fate(3,'b',b)}; tallies {tallies}"
main(case)
