"""Two copies of rover 1 run for 50 runs, and each takes an input in every third. None is to wait
over 20 runs for its fate.

In the control, the one with fewer waiting is stopped before run 15.
"""

import select
import socket
import subprocess
from contextlib import suppress
from pathlib import Path
from threading import Thread

from fleet import Fleet, case, connect

COPY, STOPPED = 99, 8
ID_OFFSET = 6  # In a hello, after the length, the kind of message and the version.


def serve_as_radio(server: socket.socket, air: Path) -> None:
    """The channel refuses a second process with one id, which real air does not. So this gives the
    copy the radio of a rover that is off. It changes one byte of the hello, and no frame."""
    while True:
        with (
            server.accept()[0] as station,
            suppress(OSError),
            connect(air / "air.sock", 300) as channel,
        ):
            other = {station: channel, channel: station}
            station.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            hello = station.recv(ID_OFFSET + 1, socket.MSG_WAITALL)
            channel.sendall(hello[:ID_OFFSET] + bytes([STOPPED]))
            while data := (sock := select.select(list(other), [], [])[0][0]).recv(1 << 16):
                other[sock].sendall(data)


def start_copy(fleet: Fleet) -> None:
    fleet.kill(STOPPED)
    server = socket.create_server(("127.0.0.1", 0))
    Thread(target=serve_as_radio, args=(server, fleet.home / "air"), daemon=True).start()
    folder = fleet.folders[COPY] = fleet.home / "copy"
    subprocess.run(["cp", "-a", fleet.folders[1], folder], check=True)
    radio = f"127.0.0.1:{server.getsockname()[1]}"
    fleet.procs[COPY] = fleet.spawn("copy", ["station", folder, "--channel", radio])
    fleet.attached([STOPPED])


def play(fleet: Fleet, control: bool) -> tuple[bool, str]:
    fleet.submit(1, add=1)
    fleet.step(1)
    start_copy(fleet)
    waiting: dict[int, dict[int, str]] = {1: {}, COPY: {}}
    longest = 0
    for run in range(2, 52):
        if control and run == 15:
            winner = min(waiting, key=lambda id: len(waiting[id]))
            fleet.stop(winner)
            del waiting[winner]
        for id in waiting if run % 3 == 0 else ():
            waiting[id][run] = fleet.submit(id, add=id + run)["receipt"]
        fleet.play(run)
        for id, receipts in waiting.items():
            fleet.report(id, run)
            for sent, receipt in list(receipts.items()):
                if fleet.get(id, "/v1/fate", receipt=receipt)["fate"] == "waiting":
                    longest = max(longest, run + 1 - sent)
                else:
                    del receipts[sent]
    return longest <= 20, f"an input has waited {longest} runs"


case(play, rovers=9, generate=["--seed", "1"])
