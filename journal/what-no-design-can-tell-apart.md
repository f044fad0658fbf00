# What no design can tell apart

We went through every row of [the known issues](../known-issues/README.md) that loses data, gives a wrong answer or leaves a fate `unknown`. A row may stay only if two histories look the same to whoever must answer, and need different answers.
Most rows meet that test. [Three do not](#rows-that-have-a-fix): each has a fix that is not built.

## What was fixed

| Row | Fix | Cost | Test |
|---|---|---|---|
| An image from a clock that ran ahead told that clock's aborts | Every start erases the aborts of any time that its log has not proven. We had [kept them](bugs/an-unproven-clock-left-inputs-unknown.md#aborts) for the sake of a rover that wakes out of reach, but only commits must be kept | That rover has `no-record` of its first runs, if it restarts before its clock is proven. An abort that brought an order stays: a second reader saw that the first version erased it from the inbox | `an_image_of_a_whole_disk_from_a_wrong_time_forgets_its_abort_at_once` |
| A gateway that stalled in its turn published a record again | Records go on a second connection, whose client id all gateways share. Whoever takes a turn connects first, and the broker closes the other's connection | One more connection | `test_a_gateway_that_stalls_in_its_turn_…` |
| Images of every relay undid committed runs with no alarm | A proposal already names the last run with members that it builds on. A rover that was counted in a later one raises an alarm | None on the air | `a_rover_reports_a_run_that_images_…` |
| Two gateways answered a report under one pad. A stolen rover could see where they differed, and so who had records under way | Each window's answers have their own nonce, in four bytes that the epoch and the run gave up | None on the air | `two_gateways_answers_do_not_show_…` |

Two other fences for the gateway were not built. A lease that it checks before it sends misses a batch that is held up on the line. Connecting under the stalled gateway's own id would close a sound one's connection too, and could lose its queue of inputs.

An urgent order that is [lost with its sender's store](a-field-lead-s-day.md) was played on processes. It is `no-record`, under an alarm that the disk was wiped, and `order --wait` sent its own again and had it delivered.

Seven of the ten outside and operators' cases of 0.14.0 pass as they are. In `audit-panics-after-an-add-and-a-move` the move no longer retires a relay, and it passes with the ground 400 m further on. The firmware's two were not played.

## Wrong answers that stay

| Row | One history | The other | What is the same |
|---|---|---|---|
| [A bare key counts twice](bugs/submit-forgot-its-keys.md#what-stays) | Key A is counted, both logs are lost, and A comes again | Key B was counted, with the same amount, and A is new | The row and the request |
| [An aborted run counts](bugs/followed-run-never-learned.md#such-a-run-must-be-followed), also [just before an upgrade](bugs/an-aborted-entry-counted-after-an-upgrade.md) | Every rover aborts | The votes reach one rover, which commits and drives away | All that the others hear and hold |
| An image tells the aborts of a wrong clock that had passed its proof | The clock was wrong, and the original went on to commit those runs | The clock was right, and the rover was switched off | Every byte of the disk. To forget these too, no station could keep any abort since its last commit |
| [Every witness is put back](bugs/restored-majority-played-runs-again.md#when-every-witness-is-gone) | Runs commit, and images from before them replace every voter | The voters were off since the images were made | Their disks, and all that they hear until a witness returns. They are owed their commits meanwhile |
| The same, with no alarm | Other rovers are counted before the witness is back | Nothing was put back | The proposal that the witness gets, since its own entry has replaced its row. A list of all runs with members would not fit |
| [Two images on machines with no serial](binding-a-folder-to-its-machine.md#what-stays) | The original runs on beyond a cut | It is gone, and this is its successor | The disk, the machine and the air |
| Two copies of one process's memory | The process goes on | Its snapshot does | Every salt that either has drawn |
| [A store in another machine's memory](bugs/a-store-in-memory-was-acknowledged.md) | The server syncs to a disk | It answers each sync from memory | Every answer to every call. One could only refuse both, as with a card that ignores syncs. So no test can be written |
| [What only a broker could tell](a-broker-only-carries.md#what-is-left) | It drops, delays or replays a message | The sender sent none, sent it late, or sent it now | The gateway's packets and their times |
| A record is published twice across a bridge | The other gateway has published it, and the bridge is down | The other gateway is dead | All that this broker passes on. Waiting would lose the record in the second |
| A delivered order to all misses a rover | Every copy of "go" is lost | Every copy of "stay" is | All that is left |

A broker that makes each login its client's id lets no two clients share one. It then passes on a stalled gateway's batch as it would a prompt one's, and MQTT has no conditional write.

## Fates that stay `unknown`

A running total meets none of these.

| Row | One history | The other |
|---|---|---|
| [Asked with no receipt](bugs/a-run-alone-names-no-input.md), by a key | This rover took it, and was put back | A spare holds it, and has it counted once it joins |
| The same, by a run alone | The question is about the input that the log holds | It is about one with the same first run, which an image displaced |
| [A lost log, and another that could have taken the key](bugs/a-row-forgot-who-wrote-it.md#what-no-row-can-tell): a copy's, a replacement's, or a second lost one | That log took this key | It took another, of the same amount |
| [An MQTT input with no date](a-broker-only-carries.md#the-design), or [a queue that was never sent](bugs/an-unsent-queue-ended-unknown.md) | The lost log had counted this key | It had counted another |
| [An old release did not save the fate](old-formats-at-the-door.md#what-it-costs) | The input was counted | Another of the same amount was, and the old store is the same |

The rows on wrong clocks are weaker cases. [A clock that had passed its proof](bugs/an-unproven-clock-left-inputs-unknown.md#what-stays) breaks an assumption of the promises, and its input counts if an image returns after the date, and not otherwise.
For [an image that counts runs ahead](bugs/an-old-image-left-inputs-unknown.md#an-image-that-had-gone-back-dropped-what-it-took-next), and for a rover that has met an early row, we have no such proof. The one cure that we tried counted an input that had been called `lost`.

## Rows that have a fix

### Two starts draw one salt

A receipt from before a start's first commit names that start only by its salt, and a row has 16 bits for that. A later start that knows nothing of the first can draw the same. If it writes the row and loses its log too, a lost input is told `counted`:
`search --machines --stations 4 --runs 16 --cells --replay 358`. A counted one can be told `lost` likewise, and two live copies can take each other's row for their own. None of these options was built, so the figures are estimates.

| Option | Verdict |
|---|---|
| **31 bits in every claim and row** | The cure. It adds 1,500 bytes to the proposal of 800 rovers, which has 7,800. [The first 16 bits](bugs/a-row-forgot-who-wrote-it.md) cost 0.04 s of air, and the required figures have less than that to spare. Claims, the gossip's table of them and the stored rows change too |
| As many bits as the proposal has room for | A row keeps its salt for good, so what counts is the table's room. That has under 1,200 bytes to spare, of which kept orders have 1,024. Only claims carry salts, so after a morning's start every row would be short all day |
| 31 bits only for a log that knows of a loss | It costs no air in usual runs, since a recovering claim has room. It leaves the image that nothing shows to be old, and the live copies. This is the best next step |
| The salt is the tick of the start's clock | Starts then differ by construction for 65,536 ticks, which is 18 hours at one a second. But two copies that power up together would always collide, and so would two boots of an image with no real-time clock. Any older mark would be `unknown` |
| A salt proves nothing | No answer is false. But an input that is taken just after a start would be `unknown` after any lost log, as in 0.11.0, unless its client had asked again |
| The row's tally must be as great as the receipt's | It mends the test and not the bug, since the later start's own inputs soon pass that |

### A total includes additions

An addition of 5 is carried into a new season, and a total of 7 follows. In one history its writer began at the tally and found 2, and in the other it began at 0 and found 7. The requests are the same, and the second loses the 5.
The station could refuse a total that does not state how much it includes, wherever its log holds additions of that season. That is a new field in the API, the gateway and three clients. Adding the carried amount by itself would count it twice in the first history.

### Images from before a folder was bound

Two images of a folder that has never started [each bind themselves](binding-a-folder-to-its-machine.md#what-stays) to their own machine. Serials in the roster would stop that. The operator would then have to collect every serial before `provision`.
