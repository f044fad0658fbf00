"""Guesses which fleet each recorded run is of, and exits 1 if a classifier is shown to pass 55%.

Usage: score.py SPREAD CAMPS [FRESH_SPREAD FRESH_CAMPS], which are folders that record.py has written.
"""

import sys
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.stats import binomtest, ttest_ind  # type: ignore[import-untyped]
from sklearn.ensemble import ExtraTreesClassifier, HistGradientBoostingClassifier  # type: ignore[import-untyped]
from sklearn.feature_extraction import DictVectorizer  # type: ignore[import-untyped]
from sklearn.feature_selection import SelectKBest, VarianceThreshold  # type: ignore[import-untyped]
from sklearn.linear_model import LogisticRegression  # type: ignore[import-untyped]
from sklearn.naive_bayes import BernoulliNB  # type: ignore[import-untyped]
from sklearn.pipeline import make_pipeline  # type: ignore[import-untyped]
from sklearn.preprocessing import StandardScaler  # type: ignore[import-untyped]

Array = NDArray[Any]
FOLDS = 5
GAP = 2  # A fault can last into the next run, so the runs beside a scored block are not trained on.


def features(path: Path) -> dict[str, float]:
    run = np.load(path)
    slot, post, size, frame = run["heard"].astype(np.int64)
    audience = np.bincount(frame)[frame]
    # For each frame and group of five posts, which of the five heard it.
    cells, cell = np.unique(frame * 10 + post // 5, return_inverse=True)
    patterns = cells % 10 * 32 + np.bincount(cell, 1 << post % 5).astype(np.int64)
    keys = {
        "post": post,
        "time": slot // 32,
        "post and time": slot // 512 * 50 + post,
        "post and length": size * 50 + post,
        "post and audience": np.minimum(audience, 6) * 50 + post,
        "pattern": patterns,
    }
    found = {f"content {nth}": float(it) for nth, it in enumerate(run["content"])}
    found["frames sent twice"] = len(np.unique(frame << 24 | slot)) - len(np.unique(frame))
    for name, key in keys.items():
        found |= {
            f"{name} {it}": float(count)
            for it, count in zip(*np.unique(key, return_counts=True), strict=True)
        }
    return found


def classifiers() -> dict[str, Any]:
    return {
        "linear": make_pipeline(StandardScaler(), LogisticRegression(C=0.01, max_iter=500)),
        "linear, best 20": make_pipeline(
            VarianceThreshold(), SelectKBest(k=20), StandardScaler(), LogisticRegression()
        ),
        "boosted trees": make_pipeline(
            VarianceThreshold(), SelectKBest(k=300), HistGradientBoostingClassifier(max_iter=60)
        ),
        "forest": ExtraTreesClassifier(200, min_samples_leaf=2, random_state=0),
        "rare events": BernoulliNB(alpha=0.1),
    }


def splits(counts: list[int]) -> list[tuple[Array, Array]]:
    """Fresh recordings are scored if there are any, and otherwise each fifth of the runs in turn."""
    if len(counts) == 4:
        is_fresh = np.arange(sum(counts)) >= counts[0] + counts[1]
        return [(~is_fresh, is_fresh)]
    run, size = np.concatenate([np.arange(it) for it in counts]), max(counts) / FOLDS
    return [
        ((run < fold * size - GAP) | (run >= (fold + 1) * size + GAP), run // size == fold)
        for fold in range(FOLDS)
    ]


def main(folders: list[Path]) -> int:
    runs = [sorted(it.glob("*.npz")) for it in folders]
    counts = [min(map(len, runs[nth // 2 * 2 :][:2])) for nth in range(len(runs))]
    table = DictVectorizer(sparse=False, dtype=np.float32)
    x = table.fit_transform(
        features(path) for paths, count in zip(runs, counts, strict=True) for path in paths[:count]
    )
    y = np.repeat(np.arange(len(runs)) % 2, counts)
    print(f"{counts} runs, {x.shape[1]} features")
    leaks = False
    for name, model in classifiers().items():
        right = np.concatenate(
            [
                model.fit(x[train], y[train]).predict(x[test]) == y[test]
                for train, test in splits(counts)
            ]
        )
        low, high = binomtest(int(right.sum()), len(right)).proportion_ci(method="wilson")
        print(f"{name:16} {right.mean():6.1%}  ({low:.1%} to {high:.1%})", flush=True)
        leaks |= low > 0.55
    varies = x.std(0) > 0
    chance = np.nan_to_num(
        ttest_ind(x[y == 0][:, varies], x[y == 1][:, varies], equal_var=False).pvalue, nan=1
    )
    name = table.get_feature_names_out()[varies][chance.argmin()]
    print(f"most unlike: {name}, p = {min(1, chance.min() * len(chance)):.2g} for so many features")
    return int(leaks)


if __name__ == "__main__":
    sys.exit(main([Path(it) for it in sys.argv[1:]]))
