"""Who was on the air in a run, and had a path to a quorum, by the faults and the places alone."""

import math
from collections import defaultdict

from ...log import Line
from ...merge import INVITATION, MOST_LACKING, parts
from ...record import quorum_of
from ..record import DISK_LOSSES, LOG_LOSSES, STORE_LOSSES, Record, epoch_of, id_of, remembered

RANGE_M = 250
RELAY_RANGE_M = 6 * RANGE_M


class Presence:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.faults: dict[str, list[Line]] = defaultdict(list)
        for it in (it for it in record.faults if it["target"] == "station" and it["kind"] != "off"):
            # The channel cuts an id off, whatever hardware has it.
            alike = {on["machine"] for on in record.of_type["on"] if on["station"] == it["station"]}
            for machine in alike if it["kind"] == "cut" else [it["machine"]]:
                self.faults[machine].append(it)
        self.switches = [it for it in record.lines if it["type"] in ("on", "off")]

    @remembered
    def faults_in(self, machine: str, run: int) -> set[str]:
        """A fault that begins and ends between two runs touches neither."""
        return {it["kind"] for it in self.faults[machine] if is_during(it, run)}

    @remembered
    def switched_on(self, run: int) -> set[str]:
        """The hardware that was on for the whole run, and that no change was due to shut out."""
        last = {it["machine"]: it for it in self.switches if it["at"] < run + 1}
        on = {name for name, it in last.items() if it["type"] == "on" and it["at"] <= run}
        on -= self.record.void_hardware
        for change in self.record.changes:
            if change["first_run"] <= run:
                old = (it for it in on if epoch_of(it) < change["epoch"])
                on -= {it for it in old if id_of(it) == change["station"]}
            if run < change["began"]:
                on -= change["hardware"].keys()
        return on

    def sides(self, run: int, machines: set[str]) -> list[set[str]]:
        cuts = [it for it in self.record.faults if it["target"] == "fleet" and is_during(it, run)]
        sides = defaultdict(set)
        for machine in machines:
            sides[tuple(id_of(machine) in it["stations"] for it in cuts)].add(machine)
        return list(sides.values())

    @remembered
    def served(self, run: int) -> set[str]:
        """The rovers that were up for the whole run, with a path to a quorum that was too."""
        relays, on = self.record.relays, self.switched_on(run)
        # A relay with a full disk has no vote, and still serves its cells.
        up = {it for it in on if self.faults_in(it, run) <= {"full-disk" * (it in relays)}}
        serve = self.served_by_fence if relays else self.served_by_rovers
        return set().union(*(serve(run, it) for it in self.sides(run, up)))

    def is_heard(self, machine: str, run: int) -> bool:
        """Whether it was with the voters that can commit."""
        if machine not in self.record.relays:
            return machine in self.served(run)
        sides = self.sides(run, self.switched_on(run))
        is_with_them = (
            any(machine in it and it & self.served(run) for it in sides) or len(sides) == 1
        )
        return is_with_them and not self.faults_in(machine, run)

    def served_by_rovers(self, run: int, side: set[str]) -> set[str]:
        record = self.record
        sound = {
            it for it in side if not self.is_recovering(it, run) and not self.is_named(it, run)
        }
        # New voters take over in two commits.
        recent = [it for it in record.commits if it < run][-3:]
        rosters = [set(record.roster(it).values()) for it in (*recent, run)]
        return side if all(len(it & sound) >= quorum_of(len(it)) for it in rosters) else set()

    def served_by_fence(self, run: int, side: set[str]) -> set[str]:
        record = self.record
        ground = record.ground(self.record.epoch_in(run))
        fence = {int(key): at for key, at in (ground["guard"] | ground["listener"]).items()}
        relays = {id_of(it): it for it in side & record.relays if not self.is_new(it, run)}
        links = {
            a: {b for b in fence if math.dist(fence[a], fence[b]) <= RELAY_RANGE_M} for a in fence
        }
        for piece in map(set, parts(relays.keys() & fence.keys(), links, set())):
            voting = {it for it in piece if self.can_vote(relays[it], run, side)}
            if all(len(it & voting) >= quorum_of(len(it)) for it in self.recent_voters(run)):
                listeners = piece & set(map(int, ground["listener"]))
                cells = [fence[it] for it in listeners if len(links[it] - piece) <= MOST_LACKING]
                places = {it: ground["rover"][str(id_of(it))] for it in side - record.relays}
                return {
                    rover
                    for rover, at in places.items()
                    if any(math.dist(at, it) <= INVITATION * RANGE_M for it in cells)
                }
        return set()

    @remembered
    def recent_voters(self, run: int) -> list[set[int]]:
        """New voters take over in two commits."""
        recent = [it for it in sorted(self.record.epochs) if it < run][-3:]
        return [self.voters(epoch) for epoch in {self.record.epoch_in(it) for it in (*recent, run)}]

    def voters(self, epoch: int) -> set[int]:
        ground = self.record.ground(epoch)
        chosen = (it for it in self.record.changes if "voters" in it and it["epoch"] <= epoch)
        last = [None, *(it["voters"] for it in chosen)][-1]
        return set(last or map(int, ground["guard"] | ground["listener"]))

    def is_new(self, relay: str, run: int) -> bool:
        """New hardware only listens until it has heard that its epoch is in force."""
        return epoch_of(relay) > 0 and not self.has_seen_commit(relay, 0, run)

    @remembered
    def has_seen_commit(self, machine: str, since: float, before: int) -> bool:
        """Whether it must have, in a run between those."""
        runs = (it for it in self.record.epochs if since <= it < before)
        if machine not in self.record.relays:
            return any(self.has_committed(machine, it) or machine in self.served(it) for it in runs)
        cuts = [it for it in self.record.faults if it["target"] == "fleet"]
        return any(
            not self.faults_in(machine, it)
            and not any(is_during(cut, it) for cut in cuts)
            and machine in self.switched_on(it)
            for it in runs
        )

    def has_committed(self, rover: str, run: int) -> bool:
        is_on = rover in self.switched_on(run) and not self.faults_in(rover, run)
        return is_on and rover in self.record.commits.get(run, ())

    def has_lost(self, machine: str, run: int, kinds: tuple[str, ...]) -> bool:
        """Whether it has had such a fault, and has not been there for a commit since."""
        ends = [
            it["until"] for it in self.faults[machine] if it["kind"] in kinds and it["at"] <= run
        ]
        return bool(ends) and not self.has_seen_commit(machine, max(ends), run)

    def is_recovering(self, rover: str, run: int) -> bool:
        """It has just lost a store, or has just replaced hardware that had one."""
        added = (it["hardware"] for it in self.record.changes if it["kind"] == "add")
        is_spare = epoch_of(rover) > 0 and not any(rover in it for it in added)
        is_new = is_spare and not self.has_seen_commit(rover, 0, run)
        return is_new or self.has_lost(rover, run, STORE_LOSSES)

    def is_named(self, machine: str, run: int) -> bool:
        """Whether a proposal may name its theft by then."""
        thefts = (it for it in self.record.changes if it["kind"] == "stolen")
        own = (
            it
            for it in thefts
            if it["station"] == id_of(machine) and epoch_of(machine) < it["epoch"]
        )
        return any(self.played_before(it["first_run"]) <= run for it in own)

    def can_vote(self, relay: str, run: int, side: set[str]) -> bool:
        is_out = self.faults_in(relay, run) or self.is_named(relay, run)
        if is_out or self.has_lost(relay, run, DISK_LOSSES):
            return False
        if not self.has_lost(relay, run, STORE_LOSSES):
            return True
        return self.has_last_commit(run, side) and not self.may_have_entered(relay, run)

    def may_have_entered(self, relay: str, run: int) -> bool:
        """One that has lost its store and has not voted in this epoch sits out the epoch's first run, and its own."""
        record, last = self.record, self.played_before(run)
        faults = [it for it in self.faults[relay] if it["at"] <= run]
        loss = [it for it in faults if it["kind"] in STORE_LOSSES][-1]
        voted_in = max(
            (its for it, its in record.epochs.items() if it + 1 <= loss["at"]), default=0
        )
        is_first = record.epoch_in(last) < record.epoch_in(run) or faults[-1]["until"] > last
        return voted_in < record.epoch_in(run) and is_first

    def played_before(self, run: int) -> int:
        return next(it for it in range(run - 1, 0, -1) if not self.record.rests_in(it))

    def needs_lost_disks(self, run: int, since: float) -> bool:
        """Whether the relays that are up, and have held all that they voted for since then, are no quorum."""
        up = (
            it for it in self.switched_on(run) & self.record.relays if not self.faults_in(it, run)
        )
        runs = range(self.played_before(int(since)), run + 1)
        sound = {
            id_of(it) for it in up if not any(self.has_lost(it, at, STORE_LOSSES) for at in runs)
        }
        voters = self.recent_voters(run) if self.record.relays else []
        return any(len(it & sound) < quorum_of(len(it)) for it in voters)

    def has_last_commit(self, run: int, side: set[str]) -> bool:
        """Whether a station there holds the run that the marks name. An abort may have been marked too."""
        last = self.played_before(run)

        def holds(it: str) -> bool:
            if it in self.record.relays:
                return not self.has_lost(it, run, LOG_LOSSES) and self.has_seen_commit(
                    it, last, run
                )
            return it in self.record.commits.get(last, ()) and not self.has_lost(
                it, run, LOG_LOSSES
            )

        everyone = self.switched_on(run) & self.record.relays | set(
            self.record.roster(run).values()
        )
        return any(map(holds, side)) or everyone <= side


def is_during(fault: Line, run: int) -> bool:
    return bool(fault["at"] < run + 1 and run < fault["until"])
