"""A rig whose board is switched on later, with the flash of any folder."""

from __future__ import annotations

import copy
import signal
from collections.abc import Iterable

import board
from fleet import Fleet


class _StartedOnce(Fleet):
    def up(self) -> Fleet:
        return self if self.channel else super().up()


class LateRig(board.Rig, _StartedOnce):
    others: tuple[LateRig, ...] = ()

    def up(self) -> LateRig:
        Fleet.up(self)
        return self

    def board_of(self, id: int) -> LateRig:
        """Another board on the same air. It is off."""
        other = copy.copy(self)
        other.own, other.home = id, self.home / f"board-{id}"
        (other.home / "logs").mkdir(parents=True)
        (other.home / "air").symlink_to(self.home / "air")
        self.others = (*self.others, other)
        return other

    def down(self) -> None:
        for it in (*self.others, self):
            super(LateRig, it).down()

    def switch_on(self) -> None:
        """Flashes the folder that rover `own` now has. The air waits until that is done."""
        assert self.channel
        self.channel.send_signal(signal.SIGSTOP)
        super().up()

    def attached(self, ids: Iterable[int]) -> None:
        assert self.channel
        self.channel.send_signal(signal.SIGCONT)
        super().attached(ids)


board.Rig = LateRig
case = board.case
