"""Falsifies a sound record in one way at a time, to show that `verify` can fail."""

import math
from collections.abc import Callable, Iterator
from functools import partial

from .log import Line
from .record import Record, rovers_and_fence
from .verify import run_of, verify


def falsifications(record: Record) -> Iterator[tuple[str, str, Record]]:
    """What was falsified, the rule that must break, and the false record."""
    rovers, fence = rovers_and_fence(record)
    # Only a member of the last three runs owes its deliveries. The retired rover may write last.
    counted = {(it["station"], it["run"]) for it in record.history if "counted" in it}
    last_runs = range(record.summary["runs"])[-3:]
    commit = next(
        it
        for it in reversed(record.history)
        if it.get("counted", {}).get("tally")
        and not rovers[it["station"]].losses
        and all((it["station"], run) in counted for run in last_runs)
    )
    station, run = commit["station"], commit["run"]
    # The last sums allow for inputs that the record's end left unanswered, so take the first.
    result = min((it for it in record.history if "result" in it), key=run_of)["result"]
    ack = next(it for it in record.history if it["type"] == "ack" and it["station"] == station)
    about = {"station": station, "run": run, "after": len(record.history)}
    later = about | {"at": {"run": record.summary["runs"] + 1, "slot": 0}}

    def with_line(line: Line) -> Record:
        return Record(record.summary, [*record.history, line], record.events)

    def with_event(event: Line) -> Record:
        return Record(record.summary, record.history, [*record.events, event])

    def changed(change: Callable[[Line], Line]) -> Record:
        history, events = map(change, record.history), map(change, record.events)
        return Record(record.summary, list(history), list(events))

    def with_result(**wrong: int) -> Record:
        return changed(
            lambda it: it | {"result": result | wrong} if it.get("result") == result else it
        )

    def with_orders(more: list[Line]) -> Record:
        def add(result: Line) -> Line:
            return result | {"orders": result["orders"] + more}

        return changed(lambda it: it | {"result": add(it["result"])} if "result" in it else it)

    def with_input(more: int) -> Record:
        wrong = {"change": {"add": ack["add"] + more}}
        return changed(lambda it: it | wrong if it.get("offer") == ack["offer"] else it)

    def aborted(line: Line) -> Line:
        kept = {key: line[key] for key in ("type", "station", "run", "end_slot")}
        return kept | {"status": "aborted"}

    yield "an early end", "on-time", with_line(commit | {"end_slot": commit["end_slot"] - 1})
    early = {"type": "seen", "at": {"run": run, "slot": commit["end_slot"] - 1}}
    yield "an outcome told a slot early", "on-time", with_event(about | early)
    never = {"type": "pending", "run": record.summary["runs"]}
    yield "a run that never ends", "ends", with_event(later | never)
    yield "an abort with a result", "well-formed", with_line(commit | {"status": "aborted"})
    yield "a commit that turns into an abort", "write-once", with_line(aborted(commit))
    yield "a forgotten commit", "kept", with_event(later | {"type": "no-record"})
    other = commit | {"excluded": [*commit["excluded"], station]}
    yield "another member set at one rover", "agreement", with_line(other)
    yield "a count too high everywhere", "exact", with_result(count=result["count"] + 1)
    yield "a sum too high by 1 everywhere", "exact", with_result(sum=result["sum"] + 1)
    yield "a unit of input dropped", "counted", with_input(1)
    yield "an input counted twice", "counted", with_input(-ack["add"])
    calm = record.summary["runs"] + 1
    offer = later | {"type": "offer", "offer": -1, "field": "tally", "change": {"add": 1}}
    offer["at"] = {"run": calm, "slot": commit["end_slot"] // 2}
    late = [*record.history, ack | {"offer": -1, "add": 1, "first_run": calm}]
    for what, heard in (("", None), (", which the station heard before it lost its radio", calm)):
        events = [*record.events, offer | {"last_heard": heard}]
        yield f"a first run under way{what}", "counted", Record(record.summary, late, events)
    lost = {"type": "fate", "offer": ack["offer"], "fate": "lost"}
    yield "an input lost from a sound disk", "reported", with_event(later | lost)
    asked = later | {"type": "fate", "offer": ack["offer"], "asked": 0}
    early_fate = {"fate": "counted", "run": ack["first_run"] - 1}
    yield "a fate that names too early a run", "told", with_event(asked | early_fate)
    waiting = asked | {"fate": "waiting"}
    yield "a false exclusion", "told", with_event(waiting | {"excluded_from": [run]})
    for what, excluded in (("a wait that never ends", []), ("an untold exclusion", [station])):
        told = commit | {"run": record.summary["runs"] + 1, "excluded": excluded, "t": -1}
        events = [*record.events, waiting | {"excluded_from": []}]
        yield what, "told", Record(record.summary, [*record.history, told], events)
    old_disk = {"recovery": {"disk_was_old": True}}
    yield "a sound disk called old", "told", with_line(commit | old_disk)
    wipe = about | {"kind": "wipe", "stations": [station], "at": {"run": run + 1, "slot": 0}}
    recovered = aborted(commit) | {"run": run + 2, "recovery": {"disk_was_old": False}}
    wiped = [*record.events, wipe | {"type": "fault"}]
    quiet = Record(record.summary, [*record.history, recovered], wiped)
    yield "an empty disk called sound", "told", quiet
    healed = [*wiped, wipe | {"type": "healed"}]
    excuse = Record(record.summary, [*quiet.history, commit], healed)
    yield "an empty disk called sound, which tells an old commit", "told", excuse
    just_before = {"at": {"run": run - 1, "slot": 1}}
    emptied = [wipe | just_before | {"type": it} for it in ("fault", "healed")]
    unrecovered = Record(record.summary, record.history, [*record.events, *emptied])
    yield "a wipe with no recovery", "recovers", unrecovered
    owed = max(run_of(it) for it in record.events if station in joined_in(it))
    everyone = {"kind": "crash", "stations": list(rovers), "at": {"run": owed - 1, "slot": 1}}
    sat_out = changed(
        lambda it: it | {"excluded": list(rovers)} if "excluded" in it and it["run"] == owed else it
    )
    sat_out.events.extend(about | everyone | {"type": it} for it in ("fault", "healed"))
    yield "rovers that sit out a run after a restart on a sound disk", "progress", sat_out
    clone = {"type": "log", "name": "station.log", "clones": [run]}
    yield "a clone reported with no copy", "clone", with_event(clone)
    season = {"season_sum": result["season_sum"] + 1}
    yield "a season's sum too high by 1 everywhere", "season", with_result(**season)
    yield (
        "a run that skips a commit",
        "season",
        changed(
            lambda it: it | {"result": it["result"] | {"follows": None}} if "result" in it else it
        ),
    )
    now = later | {"type": "latest", "asked": math.inf}
    told = commit | {"run": calm, "t": 0}
    went_back = Record(record.summary, [*record.history, told], [*record.events, now])
    yield "a latest run that went back", "fresh", went_back
    yield "an old run given as the latest", "current", with_event(now | {"asked": 0, "run": 0})
    status = now | {"type": "status", "epoch": 0, "input": [{"field": "tally", "value": 0}]}
    yield "an old tally given as current", "fresh", with_event(status)
    forgotten = {"type": "repeat", "repeat": False, "first_run": run, "first_answer": run}
    yield "a forgotten key", "repeat", with_event(later | forgotten)
    yield "a key doubted by a sound log", "repeat", with_event(later | {"type": "undated"})
    # The wipe has ended before the record's first line, so the promises allow no loss.
    early_wipe = wipe | {"at": {"run": 0, "slot": 0}, "after": 0}
    dropped = with_input(1)
    dropped.events.extend(early_wipe | {"type": it} for it in ("fault", "healed"))
    yield "an input that is taken after a lost log, and dropped", "counted", dropped
    followed = next(
        it for it in record.events if it.get("is_followed") and it["station"] == station
    )
    yield (
        "a followed input that is never counted",
        "delivered",
        with_event(followed | {"offer": -1}),
    )
    counted_twice = with_event(later | {"type": "fate", "offer": followed["offer"], "fate": "lost"})
    yield "an input called lost that was counted", "delivered", counted_twice
    epoch = {"type": "epoch", "epoch": 9, "first_run": calm, "retired": []}
    yield "an epoch that never arrives", "epoch", with_event(epoch)
    overdue = {"epoch": 0, "due": 0, "first_run": record.summary["runs"]}
    yield "an epoch that begins many runs late", "in-force", with_event(epoch | overdue)
    retired = {"first_run": run, "retired": list(rovers)}
    yield "a retired rover that reads a result", "epoch", with_event(epoch | retired)
    delivered = next(
        it
        for it in record.events
        if it.get("status") == "delivered" and not rovers[it["station"]].losses
    )
    sent = next(
        it for it in record.events if it["type"] == "order" and it["text"] == delivered["text"]
    )
    yield "an order in another run", "orders", with_event(delivered | {"run": calm})
    yield (
        "an order that a sound disk forgot",
        "orders",
        with_event(delivered | {"status": "unknown"}),
    )
    unknown = delivered | {"status": "unknown"}
    fault = later | {"type": "fault", "stations": [sent["station"]]}
    for what, kind, told_at in (
        ("an order forgotten on a slow disk, with no restart", "disk", later["at"]),
        ("an order forgotten before its disk was lost", "rollback", delivered["at"]),
    ):
        events = [*record.events, fault | {"kind": kind}, unknown | {"at": told_at}]
        yield what, "orders", Record(record.summary, record.history, events)
    never_sent = {"type": "order", "text": "", "to": None}
    yield "an order that is never delivered", "orders", with_event(later | never_sent)

    def unheard(line: Line) -> Line:
        if line["type"] == "received":
            return line | {"type": "seen"}
        if line["type"] not in ("outcome", "learned") or line["run"] > delivered["run"]:
            return line
        if line["station"] == sent["station"] != sent["to"]:
            return line
        return aborted(line) if line["type"] == "outcome" else line | {"type": "seen"}

    def called_delivered(at: Line, more: list[Line]) -> Record:
        """No addressee has the order but by `more`, and no other order is called delivered."""
        lacking = changed(unheard)
        events = [it for it in lacking.events if it.get("status") != "delivered"]
        return Record(record.summary, lacking.history, [*events, *more, delivered | {"at": at}])

    def received(run: int, sender: int = sent["station"]) -> list[Line]:
        order = {"type": "received", "run": run, "from": sender, "to": sent["to"]}
        return [later | order | {"station": it, "text": sent["text"]} for it in rovers]

    at_once = {"run": delivered["run"], "slot": commit["end_slot"]}
    run_after = at_once | {"run": delivered["run"] + 1}
    if "arrived" in verify(called_delivered(run_after, received(delivered["run"]))).breaches:
        raise SystemExit(
            "an order that is received in time does not pass, so no control shows much"
        )
    learned = later | {"type": "learned", "run": delivered["run"], "at": later["at"]}
    for what, at, more in (
        ("that its addressee lacks", delivered["at"], []),
        (
            "before its addressee has learned it",
            at_once,
            [learned | {"station": it} for it in rovers],
        ),
        ("before its addressee could answer", run_after, received(delivered["run"] + 1)),
        ("for another sender's of that text", run_after, received(delivered["run"], sender=-1)),
    ):
        yield f"an order called delivered {what}", "arrived", called_delivered(at, more)
    for what, text in (("an order that nobody sent", ""), ("an order in every run", sent["text"])):
        yield (
            what,
            "orders",
            with_orders([{"from": sent["station"], "to": sent["to"], "text": text}]),
        )
    if "relays_down" in result:
        for what, named in (("a dead relay", []), ("a sound relay", record.summary["decoys"])):
            lie = partial(with_relays_down, named)
            down: Line = later | {
                "type": "relays",
                "run": run,
                "up": [],
                "down": record.summary["decoys"][:1],
            }
            false_record = changed(lie)
            false_record.events.append(down)
            yield f"{what} told wrongly", "progress", false_record
    if fence:
        joined = [it for it in record.events if joined_in(it)]

        def aborting(few: Line) -> Record:
            """Only that run is then owed, so no other makes up its share."""
            dark = changed(
                lambda it: (
                    aborted(it) if it["type"] == "outcome" and it["run"] == few["run"] else it
                )
            )
            others = [it for it in joined if it is not few]
            dark.events = [it | {"stations": []} if it in others else it for it in dark.events]
            return dark

        # A break can also leave few joined, but while lost disks keep that run from being owed.
        nights = [aborting(it) for it in joined if 2 * len(joined_in(it)) < len(rovers)]
        dark = max(nights, key=lambda it: verify(it).figures["commits owed"])
        yield "an abort while most rovers are off", "progress", dark
        wipe |= {"at": {"run": 0, "slot": 0}, "stations": list(rovers)}
        undone = changed(
            lambda it: it | {"result": it["result"] | {"follows": None}} if "result" in it else it
        )
        undone.events.extend(
            wipe | {"at": {"run": it, "slot": 1}} | {"type": "fault"} for it in range(calm)
        )
        yield "a run that is undone since the rovers have lost their disks", "season", undone
    failing = changed(
        lambda it: aborted(it) if it["type"] == "outcome" and it["station"] % 10 == 0 else it
    )
    yield "one rover in ten always aborts", "progress", failing


def joined_in(event: Line) -> list[int]:
    return list(event["stations"]) if event["type"] == "joined" else []


def with_relays_down(named: list[int], line: Line) -> Line:
    return line | {"result": line["result"] | {"relays_down": named}} if "result" in line else line


def run_controls(record: Record) -> bool:
    if (verdict := verify(record)).breaches:
        raise SystemExit("the controls need a record with no breach")
    caught, untried = [], set(verdict.rules)
    for what, rule, false_record in falsifications(record):
        caught.append(rule in verify(false_record).breaches)
        print(f"{'caught' if caught[-1] else 'MISSED'}: {what} ({rule})")
        untried.discard(rule)
    for rule in untried:
        print(f"MISSED: nothing breaks {rule}")
    return all(caught) and not untried
