"""What the checks find, and the decisions that they judge by."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from .log import Line


@dataclass
class Verdict:
    figures: Counter[str] = field(default_factory=Counter)
    breaches: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    # Those that have been applied. The controls must break each.
    rules: set[str] = field(default_factory=set)

    def require(self, holds: bool, rule: str, station: int | None, run: int, what: str) -> None:
        self.rules.add(rule)
        if not holds:
            self.breaches[rule].append(f"run {run}, station {station}: {what}")


@dataclass
class Decision:
    excluded: frozenset[int]
    result: Line
