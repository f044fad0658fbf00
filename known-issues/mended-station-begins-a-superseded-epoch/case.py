"""A running rover has lost a file of epoch 0, and is mended with epoch 1 (run 5). The operator then puts that off with epoch 2, at every station.
CONTROL=1 removes no file."""
from mesh import *
def case(m):
    m.program=os.environ.get("QM","quiet-mesh")
    m.fleet(9); m.add(3,100,"old"); m.play(1)
    if not CONTROL: os.remove("s3/identity/epoch-0/"+os.environ.get("FILE","station.json"))
    m.q("provision","canyon","--out","e1","--after","fleet","--first-run",5,*os.environ.get("OPT","").split())
    for i in m.ids: (m.say if i==3 else m.q)("rekey",f"s{i}","--from",f"e1/station-{i}")
    m.play(2)
    back=os.environ.get("BACK")
    if back: shutil.rmtree("e1")
    m.q("provision","canyon","--out","e2","--after","fleet" if back else "e1","--first-run",12)
    for i in m.ids: (m.say if i==3 else m.q)("rekey",f"s{i}","--from",f"e2/station-{i}")
    s=m.status(3); print(s["epoch"],s["next_epoch"],s["alarms"])
    acks={}
    for r in range(3,17):
        acks[r]=m.http(3,"/v1/inputs",{"add":-1 if r%3==0 else 1000,"key":f"k{r}"}); m.play(r); s=m.status(3); p=m.report(0)
        print(r,s["epoch"],p.get("excluded"),p.get("result",{}).get("sum"),acks[r],s["alarms"])
    for r,a in acks.items():
        if "receipt" in a: print(r,m.fate(3,f"k{r}",a))
    out=[r for r in range(3,17) if 3 in m.report(0,r).get("excluded",[])]
    return 7 in out, f"rover 3 is excluded from {out}"
main(case)
