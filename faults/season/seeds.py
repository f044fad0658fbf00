"""Plays many seasons, each in a process of its own."""

import shlex
import shutil
import subprocess
import sys
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor


def play_seasons(args: Namespace) -> bool:
    def play(seed: int) -> bool:
        out = args.out / str(seed)
        words = [sys.executable, "-m", "faults", "season", seed, "--out", out, "--runs", args.runs]
        words += ["--program", args.program, "--courier", args.courier, "--spare", *args.spare]
        words += ["--min-progress", args.min_progress]
        done = subprocess.run(list(map(str, words)), capture_output=True, text=True, check=False)
        print(f"seed {seed}: {done.stdout}{done.stderr}", end="", flush=True)
        if done.returncode == 0:
            shutil.rmtree(out)
        elif out.exists():
            line = shlex.join(map(str, words))
            (out / "verdict.txt").write_text(f"{line}\n{done.stdout}{done.stderr}")
        return done.returncode == 0

    with ThreadPoolExecutor(args.jobs) as pool:
        passed = sum(pool.map(play, range(args.first, args.first + args.count)))
    print(f"{passed} of {args.count} seasons passed")
    return bool(passed == args.count)
