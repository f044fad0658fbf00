"""Usage: score.py CALM WILD. Scores classifiers on two recordings of record.py.

Each run is guessed once, by a model that was trained on the other four fifths of the season.
Both twins' runs of one number are in one fold, since they may share the fence's faults.
"""

from __future__ import annotations

import collections
import pickle
import sys
from contextlib import suppress
from typing import Any

import numpy as np
from sklearn.ensemble import ExtraTreesClassifier
from sklearn.linear_model import RidgeClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

CELLS = ("entries", "parcels", "votes")
Run = dict[str, Any]


def load(path: str) -> list[Run]:
    found = []
    with open(path, "rb") as file, suppress(EOFError, pickle.UnpicklingError):
        while True:
            found.append(pickle.load(file))
    return found


def features(run: Run) -> dict[str, np.ndarray]:
    slot, post, first = run["rows"] >> 28, run["rows"] >> 20 & 255, run["rows"] >> 12 & 255
    bits = np.unpackbits(run["ends"].view(np.uint8)).reshape(-1, 128).mean(0)
    return {
        "post by phase": np.bincount(PHASE[slot] * 50 + post, minlength=50 * len(NAMES)),
        "slots": np.bincount(slot, minlength=len(PHASE)),
        "pairs in cells": np.bincount((first * 50 + post)[IS_CELL[slot]], minlength=2500),
        "bytes": np.r_[run["bytes"] / run["bytes"].sum(), bits],
    }


def score(model: Any, table: np.ndarray) -> float:
    sides, folds = np.repeat([0, 1], RUNS), np.tile(np.arange(RUNS) * 5 // RUNS, 2)
    right = 0
    for test in (folds == it for it in range(5)):
        right += (model.fit(table[~test], sides[~test]).predict(table[test]) == sides[test]).sum()
    return 50 * right / RUNS


(HEAD, *CALM), (OTHER, *WILD) = load(sys.argv[1]), load(sys.argv[2])
assert HEAD == OTHER
RUNS = min(len(CALM), len(WILD))
CALM, WILD = CALM[:RUNS], WILD[:RUNS]
NAMES, PHASE = np.unique(HEAD["phases"], return_inverse=True)
IS_CELL = np.isin(HEAD["phases"], CELLS)
print(f"{RUNS} runs, {HEAD['rovers']} rovers, {HEAD['fence']} fixed stations")
print(f"luck's deviation is {50 / (2 * RUNS) ** 0.5:.1f}")
for side in (CALM, WILD):
    in_cells = [int(IS_CELL[it["rows"] >> 28].sum()) for it in side]
    ends = np.sort(np.concatenate([it["ends"][::2] for it in side]))
    counts = sum(it["bytes"] for it in side)
    print(
        f"commits {sum(it['committed'] for it in side)}, frames {len(ends)},",
        f"repeats {(ends[1:] == ends[:-1]).sum()},",
        f"chi2(255) {((counts - counts.mean()) ** 2 / counts.mean()).sum():.0f},",
        f"rows in cells {sum(in_cells)} in {np.count_nonzero(in_cells)} runs",
    )
UNLIKE = [it for it in range(RUNS) if not np.array_equal(CALM[it]["rows"], WILD[it]["rows"])]
print(len(UNLIKE), "runs differ:", UNLIKE[:20])
for run in UNLIKE[:4]:
    slots = np.setxor1d(CALM[run]["rows"], WILD[run]["rows"]) >> 28
    print(" ", run, dict(collections.Counter(HEAD["phases"][it] for it in slots)))
TABLES = [features(it) for it in CALM + WILD]
for name in TABLES[0]:
    table = np.array([it[name] for it in TABLES], float)
    ridge = score(make_pipeline(StandardScaler(), RidgeClassifier(alpha=100)), table)
    trees = score(ExtraTreesClassifier(60, min_samples_leaf=2, random_state=0), table)
    print(f"{name}: ridge {ridge:.1f}, trees {trees:.1f}")
