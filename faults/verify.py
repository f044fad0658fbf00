"""Judges a census's history by docs/promises.md. It shares no code with `quiet-mesh check`.

`check` works from the fleet's sums. This works from each rover's tally as each run counted it, so
two errors cannot cancel, and uses the sums for the rovers that told none.
"""

from collections.abc import Collection
from dataclasses import dataclass

from .log import Line
from .notices import (
    judge_clones,
    judge_epoch,
    judge_fate_details,
    judge_freshness,
    judge_recoveries,
    judge_repeats,
)
from .orders import judge_orders
from .record import Input, Record, Rover, quorum_of, rovers_and_fence, spare_disks
from .verdict import Decision, Verdict


@dataclass
class Tally:
    """A tally that is `sure` plus any subset of `doubts`."""

    sure: int = 0
    doubts: tuple[int, ...] = ()

    def can_be(self, value: int) -> bool:
        sums = 1
        for doubt in self.doubts:
            sums |= sums << doubt
        return value >= self.sure and bool(sums >> (value - self.sure) & 1)


def total(tallies: Collection[Tally]) -> Tally:
    return Tally(sum(it.sure for it in tallies), tuple(add for it in tallies for add in it.doubts))


def verify(record: Record) -> Verdict:
    verdict, (rovers, fence) = Verdict(), rovers_and_fence(record)
    decisions = judge_outcomes(record, rovers, verdict)
    judge_timing(record, rovers, verdict)
    judge_clones(record, verdict)
    judge_freshness(record, rovers, verdict)
    judge_repeats(record, rovers, verdict)
    judge_epoch(record, rovers, verdict)
    judge_orders(record, rovers, decisions, verdict)
    counted: dict[int, dict[int, Tally]] = {run: {} for run in decisions}
    for station, rover in rovers.items():
        judge_first_runs(station, rover, record.summary["slots_per_run"], verdict)
        judge_fate_details(station, rover, decisions, verdict)
        judge_recoveries(station, rover, decisions, verdict)
        memberships = sorted(run for run, it in decisions.items() if station not in it.excluded)
        for run, tally in judge_tallies(station, rover, memberships, verdict).items():
            counted[run][station] = tally
        judge_deliveries(station, rover, memberships, record.summary["runs"], verdict)
    totals = {run: total(tallies.values()) for run, tallies in counted.items()}
    judge_following(rovers, fence, decisions, verdict)
    judge_season(rovers, decisions, counted, verdict)
    for run, decision in decisions.items():
        members, result = rovers.keys() - decision.excluded, decision.result
        is_led = result["coordinator"] in members if members else result["coordinator"] is None
        verdict.require(is_led, "exact", None, run, "the coordinator is no member")
        # No client here sets a priority, so the sitting one stays, or else the lowest id wins.
        followed = decisions.get(result["follows"])
        while followed and not followed.result["count"]:
            followed = decisions.get(followed.result["follows"])
        if members and followed:
            is_due = result["coordinator"] in (followed.result["coordinator"], min(members))
            verdict.require(is_due, "exact", None, run, "the wrong coordinator")
        verdict.require(result["count"] == len(members), "exact", None, run, "wrong count")
        wrong_sum = f"the sum is {result['sum']}, and the inputs give {totals[run]}"
        verdict.require(totals[run].can_be(result["sum"]), "exact", None, run, wrong_sum)
        verdict.figures["committed runs"] += 1
        verdict.figures["sums with no input in doubt"] += not totals[run].doubts
    judge_progress(record, rovers, fence, decisions, verdict)
    verdict.figures["runs"] = record.summary["runs"]
    return verdict


def judge_outcomes(
    record: Record, rovers: dict[int, Rover], verdict: Verdict
) -> dict[int, Decision]:
    decisions: dict[int, Decision] = {}
    outcomes = [it for it in record.history if it["type"] == "outcome"]
    verdict.figures["outcomes"] = len(outcomes)
    for line in outcomes + [it for it in record.events if it["type"] == "learned"]:
        station, run = line["station"], line["run"]
        if line["type"] == "outcome":
            is_on_time = line["end_slot"] == record.summary["slots_per_run"]
            verdict.require(is_on_time, "on-time", station, run, "wrong end_slot")
            is_same = line["status"] == rovers[station].outcomes[run]
            verdict.require(is_same, "write-once", station, run, "changed its outcome")
            has_result = "result" in line and "excluded" in line
            is_whole = has_result == (line["status"] == "committed")
            verdict.require(is_whole, "well-formed", station, run, "status and result disagree")
        if "result" in line and "excluded" in line:
            told = Decision(frozenset(line["excluded"]), line["result"])
            is_agreed = decisions.setdefault(run, told) == told
            verdict.require(is_agreed, "agreement", station, run, "told another decision")
    return decisions


def judge_timing(record: Record, rovers: dict[int, Rover], verdict: Verdict) -> None:
    committed_at: dict[tuple[int, int], int] = {}
    for place, line in enumerate(record.history):
        if line.get("status") == "committed":
            committed_at.setdefault((line["station"], line["run"]), place)
    for event in record.events:
        if event["type"] not in ("seen", "learned", "pending", "no-record"):
            continue
        station, run, at = event["station"], event["run"], event["at"]
        rover = rovers[station]
        if event["type"] == "pending":
            is_excused = at["run"] <= run or any(it >= run for it in rover.troubled_in)
            verdict.require(is_excused, "ends", station, run, f"pending in run {at['run']}")
        elif event["type"] == "no-record":
            had_committed = committed_at.get((station, run), event["after"]) < event["after"]
            is_excused = not had_committed or any(it.run >= run for it in rover.losses)
            verdict.require(is_excused, "kept", station, run, "forgot a commit")
        else:
            is_over = (at["run"], at["slot"]) >= (run, record.summary["slots_per_run"])
            verdict.require(is_over, "on-time", station, run, f"told its outcome at {at}")


def judge_first_runs(station: int, rover: Rover, slots: int, verdict: Verdict) -> None:
    """An acknowledgement names the next run to start, unless the station has yet to hear of it."""
    for it in rover.inputs:
        if it.first_run is not None and it.first_run <= it.offered_in:
            verdict.figures["inputs that name a run under way"] += 1
            has_just_begun = it.first_run == it.offered_in and it.offered_at_slot < slots // 10
            is_unheard = it.last_heard is not None and it.first_run > it.last_heard
            is_excused = has_just_begun or is_unheard or it.offered_in in rover.troubled_in
            verdict.require(is_excused, "counted", station, it.first_run, "named a run under way")


def judge_tallies(
    station: int, rover: Rover, memberships: list[int], verdict: Verdict
) -> dict[int, Tally]:
    """The rover's tally in each committed run that has it as a member."""
    due = sorted(
        (it.offered_in if it.first_run is None else it.first_run, number)
        for number, it in enumerate(rover.inputs)
        if not it.is_refused
    )[::-1]
    tallies: dict[int, Tally] = {}
    tally, in_flight_until = Tally(), -1
    for run in memberships:
        while due and due[-1][0] <= run:
            entered = rover.inputs[due.pop()[1]]
            counts = judge_input(station, rover, entered, run, verdict)
            if counts is None:
                tally = Tally(tally.sure, (*tally.doubts, entered.add))
            elif counts:
                tally = Tally(tally.sure + entered.add, tally.doubts)
            if entered.first_run is None:
                # It can still arrive for as long as the client goes on sending it.
                ends = (it.run + 1 for it in rover.losses if it.run >= entered.offered_in)
                if entered.followed_as:
                    ends = (it + 1 for it in [entered.last_sent_in] if it is not None)
                in_flight_until = max(in_flight_until, next(ends, memberships[-1]))
        tallies[run] = tally
        if (told := rover.counted.get(run)) is not None:
            wrong = f"counted as {told}, and its inputs give {tally}"
            verdict.require(tally.can_be(told), "counted", station, run, wrong)
            verdict.figures["tallies compared"] += 1
            tallies[run] = Tally(told)
            if run > in_flight_until:
                tally = tallies[run]
    for _, number in due:
        judge_input(station, rover, rover.inputs[number], None, verdict)
    return tallies


def judge_input(
    station: int, rover: Rover, entered: Input, member_in: int | None, verdict: Verdict
) -> bool | None:
    """Whether the rover's next membership must count the input, or None if either is allowed."""
    if entered.first_run is None:
        verdict.figures["inputs never answered"] += 1
        return None
    verdict.figures["inputs acknowledged"] += 1
    run = entered.first_run
    loss = next((it for it in rover.losses if entered.acked_at < it.healed_at), None)
    is_at_risk = loss is not None and (member_in is None or member_in > loss.run)
    fates = {it["fate"] for it in entered.fates}
    may_be_dropped = rover.is_unproven_image(entered.acked_at, run)
    verdict.figures["fates asked"] += len(entered.fates)
    verdict.figures["inputs reported lost"] += "lost" in fates
    is_early = any(
        it["fate"] == "counted" and (member_in is None or it["at"]["run"] < member_in)
        for it in entered.fates
    )
    for holds, what in (
        (not is_early, "called an input counted that no run had counted"),
        (not {"lost", "counted"} <= fates, "called an input both lost and counted"),
        ("lost" not in fates or is_at_risk, "lost an input that a disk or a run held"),
        (
            "unknown" not in fates or loss is not None or may_be_dropped,
            "kept its disk and cannot tell a fate",
        ),
    ):
        verdict.require(holds, "reported", station, run, what)
    if not (is_at_risk or may_be_dropped) or "counted" in fates:
        return True
    verdict.figures["inputs at risk with no known fate"] += "lost" not in fates
    return False if "lost" in fates else None


def judge_deliveries(
    station: int, rover: Rover, memberships: list[int], runs: int, verdict: Verdict
) -> None:
    """However often an input was sent, the tally has it once from the run that its fate names."""
    lasts = {it.followed_as: it for it in rover.inputs if it.followed_as}
    verdict.figures["followed inputs"] += len(lasts)
    verdict.figures["sent again after a loss"] += sum(
        bool(it.followed_as) for it in rover.inputs
    ) - len(lasts)
    is_steady = {runs - 3, runs - 2, runs - 1} <= set(memberships)
    for it in lasts.values():
        fate = it.fates[-1]["fate"] if it.fates else "waiting"
        answered = "never acknowledged" if it.first_run is None else "acknowledged"
        verdict.figures[f"followed, {answered}, {fate}"] += 1
        has_ended = fate in ("counted", "unknown") or not is_steady
        verdict.require(has_ended, "delivered", station, it.offered_in, "an input never counted")
    if not lasts or not rover.counted:
        return
    run, parts = max(rover.counted), []
    for it in [*lasts.values(), *(it for it in rover.inputs if not it.followed_as)]:
        fates = {fate["fate"] for fate in it.fates if fate.get("run", run) <= run}
        if "lost" not in fates:
            parts.append(Tally(it.add) if "counted" in fates else Tally(0, (it.add,)))
    wrong = f"counted as {rover.counted[run]}, which its clients' fates do not give"
    verdict.require(total(parts).can_be(rover.counted[run]), "delivered", station, run, wrong)


def judge_following(
    rovers: dict[int, Rover],
    fence: dict[int, Rover],
    decisions: dict[int, Decision],
    verdict: Verdict,
) -> None:
    """No committed run is undone, unless its voters have lost too many disks."""
    voters = fence or rovers
    spare = spare_disks(len(voters))
    for run, decision in decisions.items():
        follows = decision.result.get("follows", run)
        for undone in (it for it in decisions if (follows is None or follows < it) and it < run):
            losses = {
                key: [loss for loss in it.losses if undone <= loss.run <= run and not loss.kept_log]
                for key, it in (rovers | fence).items()
            }
            lost = {it for it in voters if losses[it]}
            put_back = {key for key in lost if any(it.kind != "wipe" for it in losses[key])}
            # Relays that know of their loss wait for one that has kept its disk.
            is_gone = len(put_back) > spare or len(lost) >= quorum_of(len(voters))
            # A rollback may go unnoticed, and then only the run's members are sure to be asked.
            is_hidden = len(put_back) > spare
            asked = rovers.keys() - (decision.excluded if is_hidden else set())
            keepers = {it for it in asked if rovers[it].outcomes.get(undone) == "committed"}
            is_excused = (is_gone if fence else len(lost) > spare) and all(map(losses.get, keepers))
            verdict.require(is_excused, "season", None, run, f"undoes run {undone}")


def judge_season(
    rovers: dict[int, Rover],
    decisions: dict[int, Decision],
    counted: dict[int, dict[int, Tally]],
    verdict: Verdict,
) -> None:
    """`season_sum` adds each excluded rover's last tally along the runs that follow each other."""
    left: dict[int | None, dict[int, Tally | None]] = {None: {}}
    seasonal = sorted(run for run, it in decisions.items() if "season_sum" in it.result)
    for run in seasonal:
        result = decisions[run].result
        follows = result["follows"]
        # Runs that nobody told leave tallies that nobody knows, at the rovers that were on.
        told = max((it for it in seasonal if follows is not None and it <= follows), default=None)
        untold = range(0 if told is None else told + 1, 0 if follows is None else follows + 1)
        on = (key for key, it in rovers.items() if not it.off_in.issuperset(untold))
        before = left[told] | dict.fromkeys(on)
        left[run] = before | counted[run]
        tallies = [it for key, it in before.items() if key not in counted[run]]
        if None in tallies:
            verdict.figures["season sums that follow an untold run"] += 1
            continue
        absent, more = total([it for it in tallies if it]), result["season_sum"] - result["sum"]
        verdict.require(absent.can_be(more), "season", None, run, f"adds {more}, not {absent}")
        verdict.figures["season sums compared"] += 1


def judge_progress(
    record: Record,
    rovers: dict[int, Rover],
    fence: dict[int, Rover],
    decisions: dict[int, Decision],
    verdict: Verdict,
) -> None:
    figures = verdict.figures
    parts = {it["run"]: it["up"] for it in record.events if it["type"] == "relays"}
    # The last commit that each fixed station was there for.
    held = dict.fromkeys(fence, -1)
    last_commit: dict[int, int] = {}
    for event in sorted((it for it in record.events if it["type"] == "joined"), key=run_of):
        run = event["run"]
        if fence:
            here = {it: (fence[it], held[it]) for it in parts[run]}
            blank = sum(
                any(held[id] <= it.run < run and not it.kept_log for it in relay.losses)
                for id, relay in fence.items()
            )
            served = event["stations"]
            is_owed, has_places = fence_owes(rovers, len(fence), here, run, served, blank)
            if run in decisions or (is_owed and not event["stations"]):
                held |= dict.fromkeys(here, run)
        else:
            is_owed = has_places = can_commit(rovers, run, event["stations"])
        for station in event["stations"]:
            rover = rovers[station]
            status = rover.outcomes.get(run)
            if status is None:
                is_excused = bool({run, run + 1} & rover.troubled_in)
                verdict.require(is_excused, "ends", station, run, "told no outcome")
                continue
            if not is_owed:
                continue
            figures["commits owed"] += 1
            figures["commits made"] += status == "committed"
            # A restart on a sound disk excuses nothing.
            new_disk = max((it for it in rover.new_disks_in if it <= run), default=None)
            has_recovered = new_disk is None or last_commit.get(station, new_disk) > new_disk
            if has_recovered and has_places:
                figures["memberships owed"] += 1
                is_member = run in decisions and station not in decisions[run].excluded
                figures["memberships made"] += is_member
                if run - 1 in rover.restarted_in:
                    figures["memberships owed just after a restart"] += 1
                    figures["memberships made just after a restart"] += is_member
            if status == "committed":
                last_commit[station] = run
    for event in (it for it in record.events if it["type"] == "joined-by-long-links"):
        run = event["run"]
        for station in event["stations"]:
            rover = rovers[station]
            is_excused = run in rover.outcomes or bool({run, run + 1} & rover.troubled_in)
            verdict.require(is_excused, "ends", station, run, "told no outcome")
            figures["outcomes over any link"] += run in rover.outcomes
            figures["commits over any link"] += rover.outcomes.get(run) == "committed"
    for event in (it for it in record.events if it["type"] == "relays" and it["run"] in decisions):
        named = set(decisions[event["run"]].result["relays_down"])
        for state, told_truly in (
            ("up", set(event["up"]) - named),
            ("down", named & set(event["down"])),
        ):
            figures[f"reports of relays {state} owed"] += len(event[state])
            figures[f"reports of relays {state} made"] += len(told_truly)
    for what in ("commits", "memberships", "reports of relays up", "reports of relays down"):
        made, owed = figures[f"{what} made"], figures[f"{what} owed"]
        if made < 0.99 * owed or not decisions:
            verdict.breaches["progress"].append(f"{made} of {owed} {what}")


def fence_owes(
    rovers: dict[int, Rover],
    voters: int,
    here: dict[int, tuple[Rover, int]],
    run: int,
    served: list[int],
    blank: int,
) -> tuple[bool, bool]:
    """Whether the voters that are `here`, each with its last commit, owe a commit, and members. So many
    of all the voters are `blank`."""
    sound, keepers, has_last_run = 0, 0, False
    for relay, held in here.values():
        since = [it for it in relay.losses if held <= it.run < run]
        sound += not since or not any(it.may_be_noticed for it in relay.losses if it.run < run)
        keepers += (is_keeper := all(it.kept_log for it in since))
        has_last_run |= is_keeper and held == run - 1
    for rover in (rovers[it] for it in served if rovers[it].outcomes.get(run - 1) == "committed"):
        has_last_run |= all(it.run != run - 1 for it in rover.losses)
    quorum = quorum_of(voters)
    has_keeper = keepers > voters - quorum
    are_all_here = len(here) == voters and (has_keeper or len(served) == len(rovers))
    owes_commit = (len(here) if has_last_run or are_all_here else sound) >= quorum
    return owes_commit, has_keeper or 2 * blank <= voters


def can_commit(rovers: dict[int, Rover], run: int, joined: list[int]) -> bool:
    """Whether a quorum that is `joined` has enough sound disks, or needs none."""
    sound, holds_last_run = 0, False
    for rover in (rovers[it] for it in joined):
        lost_in = max((it.run for it in rover.losses if it.run < run), default=-2)
        since = {it for it in range(lost_in + 1, run) if rover.outcomes.get(it) == "committed"}
        # An older store may itself be one that was behind.
        may_know = any(it.may_be_noticed and it.run < run for it in rover.losses)
        sound += not may_know or bool(since)
        holds_last_run |= run - 1 in since
    is_enough = sound >= min(len(joined), quorum_of(len(rovers)))
    return is_enough or holds_last_run or len(joined) == len(rovers)


def run_of(event: Line) -> int:
    return int(event["run"])
