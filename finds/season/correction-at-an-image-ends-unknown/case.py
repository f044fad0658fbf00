"""An old image is put back. A new correction is told to wait, and another process repeats it.

The control has a fresh image.
"""

from changes import SMALL, image, last_word, submit
from fleet import Fleet, case


def play(f: Fleet, is_control: bool) -> tuple[bool, str]:
    f.submit(4, add=9)
    f.play(1)
    put_back = image(f, 4)
    f.play(9)
    (image(f, 4) if is_control else put_back)()
    submit(f, 4, "less", -2, "--timeout=1").wait()
    said = last_word(f, submit(f, 4, "less", -2, "--wait"))
    return '"counted"' in said, said


case(play, **SMALL)
