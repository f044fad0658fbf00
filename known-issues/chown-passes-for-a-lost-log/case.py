"""A stopped rover's folder is given its owner again, by `chown -R`. The rover starts out of reach, and gets a key.

The control leaves `chown` out.
"""

import os
import subprocess
import time

from fleet import Fleet, case

ROVER = 3


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    f.step(1)
    f.submit(ROVER, add=100, key="first")
    f.step(3)
    f.stop(ROVER)
    time.sleep(3)
    if not is_control:
        subprocess.run(["chown", "-R", str(os.getuid()), f.folders[ROVER]], check=True)
    f.cut([ROVER])
    f.start(ROVER)
    f.step(8)
    status, answer = f.call(ROVER, "POST", "/v1/inputs", {"add": 5, "key": "second"})
    return (
        status == 200,
        f"five runs later a new key gets {status}: {answer.get('message', 'saved')}",
    )


case(play, rovers=6)
