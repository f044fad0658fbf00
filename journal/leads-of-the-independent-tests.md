# Leads of the independent tests

The tests of 0.10.0 to 0.14.0, each by a model that wrote none of the code, listed what they suspected and had no case for. Those lists went [with `finds/`](where-the-finds-went.md).
They had 182 leads beside the season's. 46 are left out here, since a later fix or a known issue answers them, or the lead itself shows no fault. **The other 136 were not played again,** so some may be mended too.

"Read" marks one that comes from the code alone. The words are those of the day, and a script's name is under `finds/PART/lib` in `c9ba2492`, which also has what each test played and passed.

## `bridge`

- Seen once: an epoch by hand changed the period from 10 s to 14 s and added `mean`, on modems. The first two runs of it committed, but the first excluded the one rover on gpsd. `Modem::open` makes a new `Gpsd`, which needs three reports again, and the gap between runs was about 3 s. That rover later said of gpsd "it reports nothing". The machine was overloaded, so the mock's pulses may have been late.
- Read: that new `Gpsd` also forgets a dispute between two receivers.
- Read: the firmware takes `Boot::First` in any epoch, and a station only in epoch 0. The plays above showed no harm.
- Read: a firmware whose log is full refuses one more input after the day has passed, since `take_inputs` lets keys expire only after it has answered.
- Read: a station that was paused takes the next reading for the answer to `WantClock`, though a modem's own buffer may still hold old ones.
- Read: the gateway keeps its last `fence` for good if an epoch drops the fence.
- Read: an event's id counts back by the present numbering. Skips that are learned later may shift its bits, so that a result comes twice or not at all.

## `broker`

- With `max_inflight_messages 1` and a burst of 600 inputs, `result` stood at run 1 after run 9, 40 s later. 0.10.0 kept up. Measured once. Probably `publish_fates` sends every answer before any result.
- The false alarm after an upgrade also came twice with no waiting input, when one was published just after `online`.
- Read: `Link::too_large` is empty on each connection, so its alarm is gone until the next long message.
- Read: if `probe` is denied and requests come less than 10 s apart from the start, the gateway never leaves its backlog. It would then date every correction by its last connection.
- Read: a denial of reading that falls between two tests, which are 3 s apart, loses inputs with no alarm.
- Read: an order is dated by `next_run`, which a wrong clock can put far ahead.

## `camp`

- One play of seed 11, of nine, ended with 687 of 3,287 inputs unanswered, from run 17 on, after 12 calm runs of at least 1.5 s. Its logs were not kept. A gateway may have stalled for its 60 s of patience.
- `bindfs DIR DIR` on a disk is refused, with the claim that a reboot would lose what is saved. Seen once.
- Read: the spare socket is named by device and inode. A new folder that reuses the inode of a running station's erased one would lead to that station.

## `changes`

- Read: An epoch that is wrongly noted as never begun also has its voters ruled out. One that changes many rovers may stall the take-back for good.
- Read: `sight` reads a station's epochs from its disk. At a station with a full disk it misses those in memory, and may note one as never begun.
- Read: A theft at one station, in the period in which a near season was given to another, may be refused with the advice to erase that season's folder.
- Read: A take-back of a `fleet move` of 0.10.0 should count each relay that it freed as stolen.

## `claims`

- Read: `LONE_ENTRY_OVERHEAD_BITS` still counts 18 numbers, though a row of gossip has gained a column.

## `connectors`

- Read: `change_over` unpacks 33 results beside a running node, so an epoch can exhaust the heap with no
- The bench cannot follow an epoch that changes the timing, as a new field does. In two plays the board's
- Seen once: the 401st input of a day is refused with "must first catch up with its disk, recover from a
- Read: after a failed write to the flash, `add` can say "no answer" and still count.
- Read: once a rover's store and its gateway's state are lost, a learned `no-record` report overwrites the
- Read: `Client::deliver_order` notes `given` in a clone of the order. If it ends in an error after the
- Read: a second `quiet_mesh.mqtt.Gateway` of one station and broker client takes the first one's callback,

## `couriers`

- Read: The gateway's own date and the MQTT client's wait are bare runs, with no season. If a stray rover's sure run moves on, as it may on the real clock, both plays above may take from the new season.
- Read: The MQTT client publishes at QoS 0, so any lost first message may do as the kill does in `resent-reading-loses-to-a-queued-older-one`.
- Read: A correction that carries its sender's date is never a late one to `is_late_correction`, so additions that waited ahead of it may not cover it.
- Read: The gateway forgets a parked rover's low battery when its station restarts, until that level's next turn.
- Read: `api.date`'s second line is of the first write that succeeds. If that comes after a season has begun, a wait that began with no file may be dated into the new season.

## `covers`

- Seen: `plan --park 3,7,9` on a straight floor of 1.5 km gives all three rovers guards' places, about 600 to 800 m off the floor. The rule is public, so it also tells a thief which masts may hold every key.
- Seen: the scenario of a fleet of 0.11.0 states no `k`, so `plan` and `audit` take 3, though the fleet runs with 2. With a quarter of the stations failing, `audit` found bared rovers for 2 of 15 deployments, and for 6 with `k = 2`. Both passed.
- Seen: docs/planning.md gives 256 relays for `generate canyon --winding --ground-seed 41`, which lays 279.
- Read: a parked rover that was added after the relays has a higher id than theirs, so it still changes the order of the slots.
- Read: shared parcels keep a class's period, but can halve the time that it has for a save. They can also leave no room for the next epoch's air.
- Read: a fix that is elsewhere stands until another comes, so one wild fix and then none keeps a relay out.
- Read: a modem's own fix is taken to be within 10 m, with no setting. An error of over 16 m that all receivers share shuts every cell.
- Read: the firmware calls neither `take_fix` nor `recall_gauges`.

## `crossing`

- Seen: A run aborts everywhere if 1.2 km of relays at the fence's centre are killed at the first watch or at the locks. The deputies are likely among them.
- Seen: On a slow radio the second crossings add up to 6 s. By arithmetic, a change of period that 0.12.0 took can now need `--share-air`.
- Read: The history keeps the calendars that an earlier release worked out. A new epoch may keep clear of only those shorter runs.
- Read: On 30 km with a slow radio, an upgraded stray may reach past the raises into open cells.

## `dates`

- Read: With notes that cannot be written, the MQTT client sends `unanswered: 0` with every key. At a spare, every new input should then end `unknown`.
- Read: Withdrawing an order that has already arrived notes it with no text. `offer_order` no longer takes `given` from such a line, so after a lost log a repeat may be a new order.
- Read: A second withdrawal by id notes `true`, which stands for any text under that key.
- Read: `publish_results` can move `heard` on before the socket is read. A gateway that is paused there across a season and then killed may date its backlog late.
- Read: A correction that waits where there is no `api.date` gets no note, so a later process may date it into the next season.

## `depot`

- Seen once: a gateway's backup on a spare sends an order that had arrived. It ends `delivered` again, in a later run. The inbox lists it once.
- Seen once: firmware that was made anew from an epoch by hand never got past that epoch's start. The bench may be the cause. docs/firmware.md does not say how the firmware gets such an epoch.
- Read: if a lost epoch was a `fleet move`, its scenario is lost too, and the restore needs its rows.
- Read: an export gives old runs the name that an id has now.
- Read: the firmware refuses a sixth epoch, even one that cancels the others. Two plays did not bring it to hold five.

## `guards`

- Seen: A rover that was off for over 1,000 runs, and then sleeps between runs, never believes its clock: `Timekeeper::doubted` is in memory alone. Its `next_run` is null, so the manual tells it to stay awake.
- Seen: With its handover forgotten, returned hardware also drops an input that a run did count, if it died before that commit, and calls it `unknown`. 0.10.0 says `counted`.
- Seen: A tap, the logs of `cluster` and a channel's folder still follow the umask.
- Read: `api.lock` has mode 600 and stays. One that root has left may keep the service's user from starting. If it is removed, a second station may take the socket.
- Read: `OperatorFolder::key` now closes the folder, which may fail on a read-only backup that others can read.
- Read: The gateway's page reads `/proc/net/tcp`, so with `ProcSubset=pid` it may refuse its own user.
- Read: A modem's backlog that takes over 1 s to empty, or begins after 0.1 s, may still pass for the time.
- Read: A card that is quick once and then as slow as `save_ms` allows may now lose its vote to the keys' syncs. A save that fails at once also counts as quick.
- Read: `halve_lists` can forget adopted runs, though docs/algorithms.md says that the last 32 are learned.
- Read: After a downgrade to 0.10.0 and a second upgrade, `identity/own-entry` may have an old book beside a newer `newest_book`.

## `latecomer`

- Seen: A mended rover that is given the remade epoch before the theft's refuses the latter, and stays out until the remade one begins. The refusal advises making another epoch.
- Seen: A waiting spare whose epoch halves the period answers inputs with `shut-out` and no retry after another rover's theft, and says "silent from run 0". So does 0.12.0.
- Seen: A stolen spare that was waiting also advises repeating its epoch `--via` another station.
- Read: One `--scenario` also serves an overtaken epoch with another ground, which would then keep the old ground.
- Read: A reload in mid-run calls `find_next_epoch`, which would take up a late epoch that was put off.

## `ledger`

- Seen: `first_run` can name a run that has ended (I1). One request was sent in run 67 and told 59, and another at the deadline of 40 and told 39. The cause may be a paused rover that answers before it reads the clock. Try a withdrawal, a season's end or a lost log there.
- Seen: with lost logs and spares, `audit.py` reports inputs of rover 1 as not counted once. `rush.py` can correct an addition that was lost, which borrows from other inputs' bits. That is the likely cause, and was not confirmed. The same play had 144 `unknown` fates, which were not judged.
- Read: `Outbox::miss_receipts` can make an order `unknown` at a sender that was never away, once other senders' receipts fill the book.

## `mends`

- Read: `down_from` skips the rule for new hardware while a spare has a reading but is out of step.
- Read: A Rust client with no notes does not date a correction's wait for a clock.
- Read: A sender that has a new order in every run never repeats one for a sleeper.

## `orders`

- Read: A brief motion, as after many restarts in a large fleet, drops awaited dispatches. Their orders should then expire early, or end `unknown`.
- Read: `Bundle::fill` stops at the first repeat that does not fit, so a long one for a dead rover should keep back those for a sleeper.

## `posts`

- Seen once, on a busy machine: under load on the parked rovers, with full disks, 12 rows of one run's orders differed on the real clock.
- Seen in the simulator: one lossy row of `links.csv` between a rover and a relay changes up to 23 rows of a run. That relay's paths to other relays take the row's loss, as the manual's rule for unlisted paths says. So the twins' fences differ, and the stations leak nothing. `audit` says `inconclusive`.
- Read: each post is tapped by the shard of its nearest station, so the split of the posts among the shards' files follows the rovers.
- Read: a late announcement of about 4 kB just fits one run's parcels. If only the listeners by its rover get all of it, they should change over alone, and so mark that rover.

## `promises`

- Read: a fleet with only statistics has no `follows` in its results, so a learned result proves no skipped run numbers.
- Read: while a recovery overflows, `check_use` takes any correction, even one whose season is over.
- Read: `date_correction` in the gateway lets additions to one tally cover a correction of another.

## `ratchet`

- Seen once, with no logs: on the real clock, a rover that was paused through two epochs took no connection once it was resumed. The shell that began the play had ended meanwhile, which may be the cause.
- Read: a folder for new hardware has the ratchet of second 0. With that, a stray rover would open its missed epoch's earlier runs.

## `relays`

- Seen: on a fence of 0.10.0 with floors 5 km or more apart, the first epoch after the upgrade changes the timing, even if it only replaces a rover. The changelog could advise an epoch that changes nothing.
- Seen: a move that 0.10.0 began needs two repeats.
- Seen: `max_diameter` follows a move only in the epoch after it. That changed no timing here.

## `resends`

- The load's `unknown` fates were not traced one by one. Seed 10 has three from `submit`, and seed 11 one from Python, where 0.10.0 has none. In seeds 5, 9 and 13, 0.10.0's Python client gets it in a fleet that is upgraded while it waits.
- Read: Python with notes that cannot be written dates a repeat to the present, as in `old-note-sets-a-reading-back`.
- Read: if the one receipt that stands for a run's orders is that of a withdrawn order, the others end `expired`.
- Read: a rover that is added in a later season may refuse a correction as in `busy-correction-is-refused-for-good`.
- Read: a correction is refused for good on account of a coming season that may yet be taken back.
- Read: the present `submit` notes no key at a station of 0.10.0, and does not warn.

## `runs`

- Read: `Tape::walk` does not compare a record's key with the one asked for. A backup that was copied over a running store gave only errors in the plays tried.
- Read: a start takes the last saved `started_at` as timed. If the computer's clock has been set since, `next_run.starts_at` is wrong.
- Read: the only holder of an aborted run that was followed forgets its result if it is away for over 32 runs (R17).
- Read: a resent order loses its `place` once its sender has taken 64 later ones, even if only the store was lost.

## `salts`

- In seed 111, one input of 0.10.0's Python client ended `unknown`, and never counted. It is not traced.
- In seeds 1 to 18, some uncounted bare receipts ended `unknown`. Those plays did not print whether they had been told `lost` first. In the later seeds, every uncounted one had.
- Read: a restored gateway's correction whose date is later than its `since` may take a leap in `keep_date`, as in `advised-receipt-counts-a-correction-twice`.
- Read: Python with no notes dates a repeat to the present at a sound station. If that sending gets no answer and the log is lost, the key may count twice.

## `sooner`

- Seen: After a `fleet move` of 0.12.0 and the upgrade, a theft also changed `max_diameter`: from 10 to 11 on a fence, and from 7 to 11 on `apertures`. No run was lost.
- Read: `--arrived` is no part of what a move has asked for. After a move that was killed, the first `--arrived` may pass for its repeat.
- Read: `kept::unedited` goes by file times. A copy of an older folder that writes `roster.json` last may hide an edit.
- Read: The advice beside an epoch by hand names `kept::path`, which in an older folder may be the edited scenario.

## `stations`

- A log that is cut to 0 bytes, with no store, starts as a lost one does.
- After a store is put back beside a later log, a `counted` fate names a later run than before: 4 for 2, and 10 for 8. Both runs have the input.
- The chain's model gives every lost store `Behind(0)`. So it never checks a rover that counts on an earlier epoch's book after the new epoch's first run.
- That model works the mark `in-time` out from a rover's true last vote. It does not check how a station writes or removes the mark.
- `Folder::is_in_use` matches an inode in `/proc/locks` without its device.
- A firmware rover passes on no result of over 512 bytes, and decodes no notice of over 8 KiB. Neither limit was played.

## `tally`

- Read: `Log::go_back` keeps `of_next_season` from a season that a wrong clock began.
- Read: two waiting corrections can each be covered by the same uncounted input.
- Read: a correction that waits for a station that is down is refused for good, though its input is of the new season, if the rover has yet to commit a run of that.
- Read: with a store that was removed while running, a repeated key is refused. docs/api.md says that a repeat goes before every other check.

## `twins`

- Seen once, untraced: **the wild twin of seed 91001 told no commit in any of runs 233 to 699**, after 194 in its first 233. The calm twin went on. Runs 233 and 234 each struck over half of the rovers in mid-run, and up to seven of the 20 lost their stores in runs 232 to 234. Each struck rover comes back within 20 runs, but faults, full disks and drives off the floor go on. It may be [the known stall after many lost stores](bugs/a-slow-hand-back-after-many-lost-stores.md), or the script's own doing. No reason or log was kept. Play `lib/record.py wild.pk 91001 260 wild own-faults`, heal every rover, and read the alarms.
- No post heard an open cell in seeds 91001, 91003 or 91004, so only the control touched the law of speaking on bare ground. That needs smaller floods on a longer fence.

## `upkeep`

- Seen: after every store is put back from before a season, a site passes from its holder, rover 4, to rover 1, which had only asked for it. No alarm says that states were lost.
- Seen once, with 200 rovers: ten that had never been cut off aborted the first run after a break healed, while the relays beyond it were on old keys. A theft keeps the old part of the period, so those relays may jam the new cells. What posts hear then was not measured (H13).
- Read: `fleet stolen` of a rover whose replacement waits for a distant run also shuts the replacement out. By the old name it fails, if that epoch renames the id.
- Read: `fleet` takes no `--share-air`, so where a period holds only one run it should refuse `add`, `move` and the theft of a parked rover.
- Read: at a relay, `--wait` does not check that the relay is in the new epoch. One play with a short announcement did not show it.
- Read: `next_run.starts_at` compares the next run with the next epoch's `first_run`, so it should give the old calendar's time where run numbers skip (A14).
- Read: an epoch by hand keeps the ground secret unless it retires or replaces an id, though it shuts out any hardware that gets no folder.
- Read: once `max:site` has been drafted and taken back, `sites` cannot be added without it.

## `workshop`

- Seen: A fence of 0.11.0 whose whole survey is 30 m out works until the upgrade, and then every run aborts. The alarm says to survey again, but `fleet move --built` refuses the rover and all 14 relays that were tried as `--via`. The changelog says to check the datum first, but not to send the new survey before upgrading.
- Seen: A relay's alarm for `too-few-disks` says "the 1 that are not heard, among them []".
- Seen: The advice for a theft beside an epoch by hand says `--retire` of a relay too, so its place gets no folder. It also leaves `rekey` out, and no line says that the waiting season is dropped.
- Seen: If all of `identity` is lost, `rekey` refuses the folder, though its store has uncounted inputs. Its message names no way to keep them.
- Seen: `plan --deaf-posts 7` on a fence with the plain rule says to allow more colours or reach, and not to change the rule.
- Read: docs/fleet.md says to keep `operator-key` off every station, but `fleet --via` needs it on a computer that has a running station's socket.
- Read: The restore in docs/fleet.md, from `my-canyon`, should undo a lost `fleet move --built`, and on `apertures` a lost change of the ground.
- Read: `fleet move --built` plays no run before it hands over. A survey in a wrong datum should stop the fleet until an epoch goes by hand.

## `season`

A seed does not fix the keys or the races.

| Seen | In |
|---|---|
| A rover catches up on an epoch from the notice, and commits the next run. It calls the announcement that travels in that run damaged, misses that epoch too, and sits a run out. Two epochs waited, so it had probably heard the second, abridged by the first | One season of about 200 |
| A rover that is paused across skipped run numbers tells one of them as aborted | One of about 15 with a change of the period |
| Straight after skipped numbers, `fleet add` refuses a sound `--via` as silent | The same season |
| A reading is published, and the gateway's state is wiped before it is sent. Its repeat is `unknown`, though the rover's last gap was four runs earlier | One season |
| An input is acknowledged, an old image is put back, and a second process repeats the key there. Both clients end `unknown`, with a receipt that the image has dated. Two `submit` commands alone did not repeat it | Seeds 27634291 and 27634316 |
| A rover that has missed a run aborts the next with `fetching-book` while an announcement travels | Seeds 367491767 and 548777381 |
| An epoch's first run aborts with `fetching-book`, when the rover that was just given an announcement dies in mid-run. It may have won every cell's parcels | Seed 27634299 |

## 200 seeds on 0.13.0

Of the seeds from 914000000, 172 passed, with every owed commit demanded. The table gives the last three digits of the others. Their records were read, and no cause was traced in the code.

| Seen | Seeds |
|---|---|
| A theft follows a longer period and two waiting epochs. Only its `--via` begins it, and is refused from then on. The theft never takes force | 153 |
| The fleet is cut just after two changes. Its halves stay in two epochs for the 40 runs after the heal, and the channel refuses one half | 066 |
| A theft cancels a waiting season. The fleet plays that epoch for two runs all the same, so the theft is three runs late | 117 |
| A change is late, with no fault at its `--via` | 081, 197 |
| A correction is counted. A repeat with no receipt and no notes is `refused` in the next season, which the judge takes to mean that it is in no tally | 135 |
| A correction that is first sent after an image and a wipe ends `unknown` | 129 |
| A gateway refuses a correction for its closed season, and the judge sees no cause | 064, 104 |
| A rover dies or is paused in mid-run, and the others abort with `fetching-book` | 069, 071, 094, 134, 158 |
| A rover calls an announcement damaged, and sits out the next run | 058, 166, 195 |
| Skipped numbers are told as runs | 079 |
| `fleet add` is refused while a replacement waits after a change of the period | 008 |
| A spare that is on early takes the seat in its rover's last run | 006 |
| Other runs or memberships are missed | 034, 061, 070, 116, 133, 162, 164 |
| A repeated `move` changes nothing, and the judge holds the repeat to the first one's run | 085 |

Nine of the first 33 seeds from 915000000 failed on a later build. In 915000011 a delivered order was missing from one inbox.
