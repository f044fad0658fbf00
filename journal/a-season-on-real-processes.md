# A season on real processes

**The problem.** CI passed a release in which over a hundred cases failed. Most lay where two features meet, or in code that the search never plays: the `fleet` commands, the clients' retries, the gateway and restores.

**The change.** `python3 -m faults season` plays all of those at once. [The manual](../docs/internals/fault-tests.md#a-season) says what it does and checks.

**How tallies are judged.** Each input gets a window of runs from what its client was told, and a random amount of 23 bits. One placing of the inputs in their windows must then explain the rover's row in every run, so an input that ends `unknown` still may not count twice.

## What it found

In its first 170 or so seeds, of which about one in four failed:

| Find | Case |
|---|---|
| [The rows gave readings one too high](bugs/rows-gave-readings-one-too-high.md) | A test beside the fix |
| A second theft was refused while a season waited | `finds/season/second-theft-beside-a-season` |
| A theft that was refused took force with the next epoch | `finds/season/refused-theft-takes-force` |
| A rover that had missed a run was a member of the next, and could not commit it | `finds/season/returning-member-lacks-the-book` |
| An input that was acknowledged after an old image had started was dropped | None. Three short scripts did not repeat it |

[Four more](leads-of-the-independent-tests.md#season) are leads. Two finds were the season's own mistakes: its crew ignored the `rekey` that a theft asked for, and it expected an image from before a move to catch up by itself.
On 0.10.0, seed 201 fails with a committed run undone and tallies lost, among other breaches.

## What it lets pass

| It accepts | Because |
|---|---|
| `unknown` after two gaps. After one, if a season began, or the client had no receipt, or the rover restarted or was paused since the client's last answer | [The promise's list](../docs/promises.md#3-an-acknowledged-input-is-never-silently-dropped). The judge cannot see a waiting client's questions, so it is laxer than that |
| A correction that is refused near a season's start, by a gateway that had published no run of the season, or by a client that lacks its notes. Such a client's may also pass into the next season | [The gateway](../docs/gateway.md) and [the notes](../docs/api.md#exactly-once) |
| A reading that is refused beside another, or after a gap | [Exactly once](../docs/api.md#exactly-once) |
| An order that is `unknown` after its sender lost a store, or refused once its addressee's retirement is in force | [Orders](../docs/orders.md) |
| A command that is refused via a rover that has just had a fault or has no quorum, for lack of a quorum after other changes, or while an epoch waits. A theft never waits | [Changing a fleet](../docs/fleet.md#changing-a-fleet) |
| A change that is late after a fault of its `--via`, or a cut of the fleet | The same, and the known issues of the small side and of a cut-off `--via` |
| One run for a rover that was away as an epoch began, and one whole commit after a lost store, on new hardware or in a new season | [Progress](../docs/promises.md#progress) and [the notice](../docs/fleet.md#a-station-that-was-away) |
| No progress in a run with the fleet cut, or two relays struck | The judge does not work out paths. `check` does |
| A run that the broker has only as `learned`, if its rover has lost a store since it committed that | The gateway published what the rover then told |
| An older retained result, if there are two gateways | They can mend that only afterwards |
| A gateway that ends on a full disk | It is started again |

## Faults that it keeps apart

| Never together | Known issue |
|---|---|
| A client's lost notes, and a lost log or new hardware | A repeated key counts twice if its sender kept no date |
| A broker that goes back to an old save, and a lost log or new hardware | A key that is repeated through a spare's gateway [with no date](bugs/the-mqtt-client-kept-no-notes.md) counts twice. Seed 3 showed it before they were parted |
| Two lost logs with under two commits between | None: the promises allow one among so few rovers |
| A lost log, and a change that this rover alone may hold | None: an image takes the announcement with it |
| An image, and a move since it was made | None: its alarm asks for `rekey` |
