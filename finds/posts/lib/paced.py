"""A tapped fleet on the real clock, whose disks can be slowed."""

from __future__ import annotations

import os
import subprocess
from pathlib import Path

from tapped import Tapped


class Paced(Tapped):
    def __init__(self, home: Path, scenario: Path) -> None:
        super().__init__(home, scenario)
        self.clock, source = "real", Path(__file__).with_name("slow_sync.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", home / "slow.so", source], check=True)

    def spawn(self, name: str, args: list[object]) -> subprocess.Popen[bytes]:
        shim = {"LD_PRELOAD": f"{self.home}/slow.so", "SLOW_SYNC": f"{self.home}/slow-{name}"}
        with open(self.home / "logs" / f"{name}.log", "ab") as log:
            command = ["quiet-mesh", *map(str, args)]
            return subprocess.Popen(
                command, stdout=log, stderr=log, restore_signals=False, env=os.environ | shim
            )

    def slow_disk(self, id: int, ms: int) -> None:
        (self.home / f"slow-{id}").write_text(str(ms))
