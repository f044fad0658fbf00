"""Scores scikit-learn's classifiers on the features that `quiet-mesh audit --export` wrote.

Exits 1 when they disagree with the audit about whether the meshes can be told apart.
"""

import argparse
import json
import sys
from pathlib import Path

import pandas as pd
from scipy.stats import binomtest
from sklearn.base import BaseEstimator
from sklearn.ensemble import HistGradientBoostingClassifier, RandomForestClassifier
from sklearn.feature_selection import SelectKBest, VarianceThreshold
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

FALSE_ALARM = 1e-3


def models() -> dict[str, BaseEstimator]:
    def scaled(*steps: BaseEstimator) -> BaseEstimator:
        return make_pipeline(VarianceThreshold(), StandardScaler(), *steps)

    return {
        "logistic regression": scaled(LogisticRegression(C=1e-3)),
        "logistic, best 10": scaled(SelectKBest(k=10), LogisticRegression()),
        "gradient boosting": HistGradientBoostingClassifier(max_depth=3, random_state=0),
        "random forest": RandomForestClassifier(300, random_state=0),
        "neural network": scaled(MLPClassifier(early_stopping=True, random_state=0)),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the audit's --out")
    folder: Path = parser.parse_args().folder
    table = pd.read_csv(folder / "features.csv")
    is_b, is_training = table.pop("mesh") == "B", table.pop("use") == "train"
    classifiers = models()
    told_apart = False
    print(f"{'classifier':<20} accuracy  upper 95%")
    for name, model in classifiers.items():
        model.fit(table[is_training], is_b[is_training])
        right = model.predict(table[~is_training]) == is_b[~is_training]
        hits, trials = int(right.sum()), len(right)
        upper = binomtest(hits, trials, alternative="less").proportion_ci().high
        luck = binomtest(hits, trials, alternative="greater").pvalue
        told_apart |= luck < FALSE_ALARM / len(classifiers)
        print(f"{name:<20} {hits / trials:>8.1%} {upper:>10.1%}")
    verdict = json.loads((folder / "audit.json").read_text())["verdict"]
    agree = told_apart == (verdict == "leak")
    print(f"scikit-learn {'agrees' if agree else 'disagrees'} with the verdict: {verdict}")
    return 0 if agree else 1


if __name__ == "__main__":
    sys.exit(main())
