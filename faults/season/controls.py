"""Falsifies a sound season in one way at a time, at random places, to show that its judge fails."""

import random
from collections.abc import Callable, Iterator

from ..log import Line
from ..record import quorum_of
from .judge import judge
from .judge.changes import was_hindered
from .judge.presence import Presence
from .judge.progress import owed_in
from .record import TOTAL_FIELD, Record, id_of

# What was falsified, the rule that must break, and the false record's lines.
Falsification = tuple[str, str, list[Line]]
# The places at which each is tried.
TRIES = 3


class Forger:
    def __init__(self, record: Record, seed: int) -> None:
        self.record, self.draw = record, random.Random(seed)
        self.presence = Presence(record)
        self.end = {it: record.lines[-1][it] for it in ("t", "at")}

    def one(self, kind: str, suits: Callable[[Line], object] = bool) -> list[Line]:
        """A line of that type, unless this season has none."""
        lines = [it for it in self.record.of_type[kind] if suits(it)]
        return self.draw.sample(lines, min(1, len(lines)))

    def adding(self, *lines: Line) -> list[Line]:
        return [*self.record.lines, *lines]

    def changing(self, suits: Callable[[Line], object], **fields: object) -> list[Line]:
        return [it | fields if suits(it) else it for it in self.record.lines]

    def replacing(self, line: Line, **fields: object) -> list[Line]:
        return self.changing(lambda it: it is line, **fields)

    def without(self, suits: Callable[[Line], object]) -> list[Line]:
        return [it for it in self.record.lines if not suits(it)]

    def fault(self, kind: str, machine: str, at: float, lasts: float = 0) -> list[Line]:
        about = {"target": "station", "kind": kind, "machine": machine, "station": id_of(machine)}
        t = self.draw.random()
        return [
            {"t": t, "type": "fault", "at": at} | about,
            {"t": t, "type": "healed", "at": at + lasts, "since": t},
        ]

    def everywhere(self, change: Callable[[Line, int], Line]) -> list[Line]:
        """Changes what is told of runs alike at every station and at the broker."""

        def told(it: Line) -> Line:
            learned = {"learned": change(it["learned"], it["run"])} if "learned" in it else {}
            return change(it, it["run"]) | learned

        def line(it: Line) -> Line:
            if it["type"] == "published":
                return it | {"message": told(it["message"])}
            return told(it) if it["type"] in ("report", "rows") else it

        return list(map(line, self.record.lines))

    def with_row(self, station: int, since: int, field: str, change: int) -> list[Line]:
        """Changes a row for the rest of a season, with every sum, as a bug in its rover would."""
        record = self.record

        def row(it: Line) -> Line:
            if it.get("station") != station or "counted" not in it:
                return it
            return it | {"counted": it["counted"] | {field: (it["counted"][field] or 0) + change}}

        def told(it: Line, run: int) -> Line:
            if run < since or record.season_of(run) != record.season_of(since):
                return it
            if "rows" in it:
                return it | {"rows": list(map(row, it["rows"]))}
            if field != "tally" or not (result := it.get("result")):
                return row(it)
            own = change * (station in record.members.get(run, ()))
            sums = {"sum": result["sum"] + own, "season_sum": result["season_sum"] + change}
            return row(it) | {"result": result | sums}

        return self.everywhere(told)

    def with_result(self, run: int, **fields: object) -> list[Line]:
        return self.everywhere(
            lambda it, own: (
                it | {"result": it["result"] | fields} if own == run and "result" in it else it
            )
        )

    def settled(self, fate: str, suits: Callable[[Line], object]) -> list[tuple[Line, Line]]:
        """A request at a rover that kept its log, and its final answer."""
        record = self.record

        def is_settled(it: Line) -> bool:
            fates = {answer["fate"] for answer in record.finals(it["key"])}
            return fates == {fate} and not record.gaps(it["station"], it["at"], self.end["at"])

        requests = self.one("request", lambda it: is_settled(it) and suits(it))
        return [(it, record.finals(it["key"])[0]) for it in requests]

    def of_inputs(self) -> Iterator[Falsification]:
        record = self.record
        for request, told in self.settled(
            "counted", lambda it: it.get("field") == "tally" and it["add"] > 1
        ):
            station, key, add, run = request["station"], request["key"], request["add"], told["run"]
            yield "an input that counts twice", "counted", self.with_row(station, run, "tally", add)
            yield (
                "a counted input that is lost",
                "counted",
                self.with_row(station, run, "tally", -add),
            )
            yield "a receipt of another amount", "counted", self.replacing(request, add=add + 1)
            finals = record.finals(key).__contains__
            refused = self.changing(finals, fate="refused", error="other")
            yield "a refused input that counts", "counted", refused
            yield "an addition refused for good", "told-refused", refused
            yield (
                "`unknown` from a sound log",
                "told-unknown",
                self.changing(finals, fate="unknown"),
            )
            if not record.gaps(station, 0, self.end["at"]) and not record.may_lack_date(
                request, self.end["at"], 0
            ):
                wipe = self.fault("wipe-disk", record.roster(run)[station], told["at"] + 1)
                new = {"key": "new", "at": told["at"] + 2}
                undated = request | new, told | new | {"fate": "refused", "error": "undated"}
                if request["way"] != "mqtt":
                    yield (
                        "a client with notes that is called undated",
                        "told-refused",
                        self.adding(*wipe, *undated),
                    )
            own = (
                it
                for it, machines in record.commits.items()
                if record.roster(it).get(station) in machines
            )
            first, second = [
                *(it for it in own if it >= run and station in record.members.get(it, ())),
                0,
                0,
            ][:2]
            if (
                first == run
                and second
                and not record.has_lost_store(station, request["at"], self.end["at"])
            ):
                yield "a fate with too late a run", "counted", self.changing(finals, run=second)
            is_dated = not record.may_lack_date(request, told["at"])
            if is_dated and record.seasons_due_by(told["at"]) == request["meant_for"]:
                correction = [
                    request | {"key": "c", "add": -1},
                    told | {"key": "c", "fate": "refused", "error": "superseded"},
                ]
                yield "a correction refused in its season", "told-refused", self.adding(*correction)
            yield "an input with no final answer", "answered", self.without(finals)
            yield (
                "a fate with too early a run",
                "counted",
                self.changing(finals, run=int(request["at"]) - 1),
            )
            yield (
                "a fate with a run that never was",
                "told-counted",
                self.adding(told | {"run": run + 999}),
            )
            for later in (
                it
                for it in record.rows
                if record.season_of(it) > run and record.counted(it, station)
            ):
                yield (
                    "an input that counts in two seasons",
                    "counted",
                    self.with_row(station, later, "tally", add),
                )
                yield "a fate in the wrong season", "counted", self.changing(finals, run=later)
                late = [
                    request | {"key": "late", "add": -(2**31)},
                    told | {"key": "late", "fate": "waiting"},
                ]
                late += [told | self.end | {"key": "late", "run": later}]
                if not record.faults_of("notes", station, request["at"], self.end["at"]):
                    yield "a correction of the next season", "told-counted", self.adding(*late)
                break
        for request, told in self.settled(
            "counted", lambda it: it["kind"] == "input" and it["way"] in ("rust", "python")
        ):
            loss = told | {
                "type": "fault",
                "target": "station",
                "kind": "wipe-all",
                "machine": f"{request['station']}@0",
                "station": request["station"],
            }
            is_plain = record.season_of(told["at"]) < request["at"] - 1
            if is_plain and not record.faults_of(
                "station", request["station"], told["at"], told["at"]
            ):
                lost = [
                    loss | {"t": self.end["t"]},
                    told | {"type": "healed", "since": self.end["t"]},
                ]
                yield (
                    "`unknown` in spite of a receipt",
                    "told-unknown",
                    self.adding(*lost, told | {"fate": "unknown"}),
                )
        for change in self.one("changed", lambda it: it["kind"] == "stolen"):
            station, run = change["station"], change["first_run"]
            if tally := run in record.rows and record.counted(run, station).get("tally"):
                yield (
                    "a retired rover's tally that is lost",
                    "counted",
                    self.with_row(station, run, "tally", -tally),
                )

    def of_totals(self) -> Iterator[Falsification]:
        record = self.record
        for total, told in self.settled("counted", lambda it: it["kind"] == "total"):
            station, run, finals = (
                total["station"],
                told["run"],
                record.finals(total["key"]).__contains__,
            )
            if run in record.rows:
                yield (
                    "a total that counts twice",
                    "totals",
                    self.with_row(station, run, TOTAL_FIELD, total["total"]),
                )
                yield (
                    "a counted total that is lost",
                    "totals",
                    self.with_row(station, run, TOTAL_FIELD, -1),
                )
            yield "a total that is `unknown`", "told-total", self.changing(finals, fate="unknown")
            yield "a total of another season", "told-total", self.replacing(total, season=99)
            closed = told | {"fate": "refused", "error": "season-closed", "counted": -1}
            yield (
                "a closed season with a wrong count",
                "told-total",
                self.adding(closed | {"at": 0}),
            )
        for correction, told in self.settled(
            "counted", lambda it: it.get("field") == TOTAL_FIELD and it.get("add", 0) < 0
        ):
            if told["run"] in record.rows:
                undone = self.with_row(
                    correction["station"], told["run"], TOTAL_FIELD, -correction["add"]
                )
                yield "a correction that a late total undoes", "totals", undone

    def of_records(self) -> Iterator[Falsification]:
        record = self.record
        for request, told in self.settled("delivered", lambda it: it["kind"] == "record"):
            key, station = request["key"], request["station"]
            yield "a record that is refused", "records", self.replacing(told, fate="refused")
            for it in [it for it in record.of_type["record"] if it["key"] == key][:1]:
                yield "a record with other data", "records", self.replacing(it, data="")
                yield "a record that comes twice", "records", self.adding(it | {"id": "other"})
                if not it["is_old"] and not record.faults_of(
                    "broker", None, request["at"], it["at"]
                ):
                    later = request | {"key": "later", "t": self.end["t"]}
                    first = [record.lines[0], later, it | {"key": "later"}]
                    yield "a record that overtakes another", "records", first + record.lines[1:]
            for history in record.last_words["history"][:1]:
                own = [it for it in history["items"] if it["key"] == key]
                if own and station in record.roster(self.end["at"]).keys() - record.off_for_good:
                    yield (
                        "a record that is kept twice",
                        "records",
                        self.replacing(history, items=history["items"] + own),
                    )
                    yield (
                        "a delivered record that is gone",
                        "history",
                        self.replacing(history, items=[]),
                    )

    def of_progress(self) -> Iterator[Falsification]:
        record, presence = self.record, self.presence

        def lost(run: int) -> list[Line]:
            return self.changing(
                lambda it: it["type"] == "report" and it["run"] == run, status="aborted"
            )

        def is_calm(run: int) -> bool:
            is_struck = any(
                record.faults_of(it, None, run - 2, run + 1) for it in ("station", "fleet")
            )
            return (
                not is_struck and len({record.epoch_in(it) for it in range(run - 4, run + 1)}) == 1
            )

        calm = [it for it in record.commits if owed_in(presence, it) and is_calm(it)]
        for run in self.draw.sample(calm, min(1, len(calm))):
            voters = sorted(presence.switched_on(run) & (record.relays or record.commits[run]))
            away = [it for voter in voters[:2] for it in self.fault("kill", voter, run, 1)]
            yield "a run that is lost to two voters", "progress", lost(run) + away
            cut, healed = self.fault("cut", voters[0], run, 1)
            cut |= {"target": "fleet", "stations": list(map(id_of, voters[:2]))}
            yield "a run that a quorum loses to a break", "progress", [*lost(run), cut, healed]
        for change in record.changes if not record.relays else ():
            run, decided = change["began"], max(it for it in record.epochs if it < change["began"])
            for rover in sorted(owed_in(presence, run) & record.commits.get(decided, set()))[:1]:
                missed = [
                    it
                    for it in record.lines
                    if (it["type"], it.get("machine")) != ("report", rover)
                    or it["run"] not in (decided, run)
                ]
                if len(owed_in(presence, run)) > quorum_of(len(record.roster(decided))) + 1:
                    away = self.fault("kill", rover, decided, 1)
                    yield "a rover that a missed change keeps out", "progress", missed + away

    def of_readings(self) -> Iterator[Falsification]:
        record, last = self.record, max(self.record.rows)
        for request, told in self.settled("counted", lambda it: "set" in it):
            station, value = request["station"], request["set"]
            yield (
                "a reading too high by 1",
                "readings",
                self.with_row(station, told["run"], "reading", 1),
            )
            now = record.counted(last, station).get("reading")
            if (
                now
                and now != value
                and any(record.counted(it, station).get("reading") == value for it in record.rows)
            ):
                yield (
                    "a reading that is set back",
                    "readings",
                    self.with_row(station, last, "reading", value - now),
                )

    def of_orders(self) -> Iterator[Falsification]:
        record = self.record
        for order, told in self.settled("delivered", lambda it: it.get("to") is not None):
            run, finals = told["run"], record.finals(order["key"]).__contains__
            withdrawal = order | {"type": "withdrawn", "at": run}
            yield "a withdrawn order that is carried", "orders", self.adding(withdrawal)
            yield "an order past its last run", "orders", self.replacing(order, last_run=run - 1)
            yield "an order to another rover", "orders", self.replacing(order, to=order["to"] + 1)
            yield "a delivery by no run", "orders", self.changing(finals, run=run + 999)
            yield (
                "an order that expires early",
                "orders",
                self.changing(finals, fate="expired", at=order["at"]),
            )
            faults = record.faults_of("station", order["station"], order["at"], told["at"])
            if not faults:
                yield (
                    "an order that a sound disk forgets",
                    "orders",
                    self.changing(finals, fate="unknown"),
                )
        if record.last_words["inbox"]:
            yield (
                "orders that reach no inbox",
                "inbox",
                self.changing(lambda it: it["type"] == "inbox", items=[]),
            )

    def of_runs(self) -> Iterator[Falsification]:
        record = self.record
        for it in self.one("report", lambda it: "counted" in it and it["run"] in record.rows):
            run, result = it["run"], it["result"]
            other = it | {"result": result | {"sum": result["sum"] + 1}}
            yield "two results of one run", "agreement", self.adding(other)
            yield "a sum too high by 1", "exact", self.with_result(run, sum=result["sum"] + 1)
            yield "a season's sum too low", "exact", self.with_result(run, season_sum=-1)
            yield "a rover too many", "roster", self.with_result(run, count=result["count"] + 1)
            yield "a row that its rover denies", "rows", self.replacing(it, counted={})
            bare = {name: it[name] for name in ("t", "at", "type", "machine", "station", "run")}
            yield (
                "a commit told as an abort",
                "write-once",
                self.adding(bare | {"status": "aborted"}),
            )
            if record.epochs.get(run):
                period = next(it for it in range(2, run) if run % it)
                rest = self.changing(lambda it: it["type"] == "changed", rest=period)
                yield "a run that is played in a rest", "on-time", rest
            yield "an outcome before its deadline", "on-time", self.replacing(it, at=run + 0.5)
            if not record.faults_of("station", it["station"], it["at"], it["at"]):
                yield "a forgotten commit", "kept", self.adding(bare | {"status": "no-record"})
            if it["machine"] in owed_in(self.presence, run):
                reports = [told for told in record.of_type["report"] if told["run"] == run]
                yield (
                    "a lost run",
                    "progress",
                    self.changing(reports.__contains__, status="aborted"),
                )
        cut = {"type": "fault", "target": "fleet", "kind": "cut", "t": 0, "at": 0}
        cuts = [cut | {"stations": [it for it in range(999) if it & bit]} for bit in (1, 2)]
        yield "a season that owes no run", "tested", self.adding(*cuts)
        for it in self.one("report", lambda it: it["status"] == "committed"):
            heard = self.replacing(it, abort={"heard": [it["station"]]})
            yield "a commit with a list of who was heard", "heard", heard
        for it in self.one("report", lambda it: it["status"] == "aborted"):
            off = it | {
                "type": "fault",
                "target": "station",
                "kind": "kill",
                "station": 99,
                "at": 0,
            }
            heard = self.adding(off | {"machine": "99@0"}, it | {"abort": {"heard": [99]}})
            yield "a dead rover that is heard", "heard", heard
        last = max(record.commits)
        yield (
            "commits that are undone",
            "follows",
            self.with_result(last, follows=min(record.commits)),
        )
        yield (
            "a process that dies",
            "stays-up",
            self.adding(self.end | {"type": "exit", "process": "0@0"}),
        )

    def of_the_broker(self) -> Iterator[Falsification]:
        (retained,) = self.record.last_words["retained"]
        if self.record.settings["camps"] & self.record.roster(self.end["at"]).keys():
            topics = {name: it for name, it in retained["topics"].items() if it["run"] % 2}
            yield (
                "runs that never reach the broker",
                "published",
                self.replacing(retained, topics=topics),
            )
        results = self.one("published", lambda it: it["topic"] == "result" and it["is_retained"])
        for it in results if len(self.record.settings["camps"]) == 1 else ():
            old = it | {"message": {"station": it["message"]["station"], "run": 0}}
            yield "an old result that is retained", "retained", self.adding(it, old)

    def of_changes(self) -> Iterator[Falsification]:
        record = self.record
        began = {it["change"]: it["began"] for it in record.changes}
        last = next(
            it
            for it in reversed(record.of_type["report"])
            if it["run"] == max(record.commits) and "result" in it
        )
        for it in self.one("changed", lambda it: it["kind"] == "stolen" and not it["hardware"]):
            thief = {
                "station": it["station"],
                "machine": record.roster(it["first_run"] - 1)[it["station"]],
            }
            yield "a thief who is let in again", "shut-out", self.adding(last | thief)
            if record.relays:
                slow = self.replacing(it, at=it["at"] - 9, has_waited=False)
                yield "a theft that is due too late", "in-force", slow
            yield "a rover that is shut out unasked", "roster", self.without(it.__eq__)
            yield (
                "a theft that is refused",
                "commands",
                self.adding(it | {"type": "unchanged", "errors": ""}),
            )
        for it in self.one("changed", lambda it: it["change"] in began and not it.get("is_rival")):
            if record.relays and not was_hindered(record, it["via"], it["since"], it["first_run"]):
                early = max(run for run in record.epochs if run < it["first_run"])
                yield "a change that is put off", "in-force", self.replacing(it, first_run=early)
                restart = self.fault("kill", it["via"], it["first_run"] - 1)
                late = self.replacing(it, first_run=early) + restart
                yield "a change that a restart puts off", "in-force", late
            if began[it["change"]] not in record.season_starts and it["kind"] != "season":
                yield (
                    "a season that never begins",
                    "season",
                    self.adding(it | {"kind": "season", "station": None}),
                )
        for it in self.one("changed", lambda it: it["kind"] == "season" and it["change"] in began):
            dropped = it | {"type": "dropped-change", "of": it["change"]}
            yield "a dropped season that begins", "season", self.adding(dropped)
            yield (
                "a season that begins early",
                "season",
                self.replacing(it, first_run=max(record.rows)),
            )
        disks = record.last_words["disk"].__contains__
        yield "old keys that are never erased", "caught-up", self.changing(disks, epochs=[0, 1])
        yield "a store that others can read", "secret", self.changing(disks, open=["gateway.redb"])

    def falsifications(self) -> Iterator[Falsification]:
        yield from self.of_inputs()
        yield from self.of_totals()
        yield from self.of_records()
        yield from self.of_progress()
        yield from self.of_readings()
        yield from self.of_orders()
        yield from self.of_runs()
        yield from self.of_the_broker()
        yield from self.of_changes()


def run_controls(records: list[Record]) -> bool:
    """Between them, the records must give each rule that they are judged by a lie to catch."""
    caught: dict[tuple[str, str], list[bool]] = {}
    rules: set[str] = set()
    for record in records:
        if (verdict := judge(record)).breaches:
            raise SystemExit("the controls need a record with no breach")
        rules |= verdict.rules
        for seed in range(TRIES):
            for what, rule, lines in Forger(record, seed).falsifications():
                caught.setdefault((what, rule), []).append(rule in judge(Record(lines)).breaches)
    for (what, rule), tries in caught.items():
        print(f"{'caught' if all(tries) else 'MISSED'}, in {len(tries)} places: {what} ({rule})")
    for rule in (untried := rules - {rule for _, rule in caught}):
        print(f"MISSED: nothing breaks {rule}")
    return all(map(all, caught.values())) and not untried
