"""An image from the last season is put back, and a new correction is sent for this season's tally.

The control's image is of this season.
"""

from changes import SMALL, image, last_word, plan, submit
from fleet import Fleet, case


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    f.play(1)
    plan(f, 6, "--new-season")
    f.play(4)
    put_back = image(f, 4)
    f.play(7)
    f.submit(4, add=9)
    f.play(12)
    (image(f, 4) if is_control else put_back)()
    said = last_word(f, submit(f, 4, "less", -2, "--wait"))
    return '"counted"' in said, said


case(play, **SMALL)
