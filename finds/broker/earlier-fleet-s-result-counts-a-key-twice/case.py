"""A broker has retained run 8 of a rehearsal. The real fleet's gateway restarts before run 0, and
takes an input. After that has counted, the rover loses its disk, and the key comes again."""

from broker import Base
from fleet import Fleet, case


def play(rehearsal: Fleet, control: bool) -> tuple[bool, str]:
    id, via = rehearsal.rovers[3], rehearsal.rovers[0]
    (home := rehearsal.home / "real").mkdir()
    fleet = Fleet(home)
    with Base(rehearsal) as camp:
        if not control:
            rehearsal.play(7)
            camp.start_gateway(id)
            camp.play(8, 8)
            fleet.until(lambda: 8 in camp.results(), "the rehearsal has no result")
            camp.stop_gateway(id)
        rehearsal.down()
        try:
            camp.fleet = fleet.up()
            camp.start_gateway(id)
            camp.stop_gateway(id)
            camp.start_gateway(id)
            camp.send(id, "input", add=100, key="sample")
            camp.await_fate("sample", "waiting")
            camp.play(0, 3)
            camp.lose_disk(id)
            camp.play(4, 11)
            camp.send(id, "input", add=100, key="sample")
            camp.play(12, 15)
            total = fleet.report(via, 15)["result"]["season_sum"]
            return total == 100, f"one key added 100; the sum is {total}: {camp.finals('sample')}"
        finally:
            fleet.down()


case(play)
