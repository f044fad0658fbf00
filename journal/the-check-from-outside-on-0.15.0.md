# The check from outside on 0.15.0

A model that wrote none of the code listed the promises from the brief and the manual, and wrote a driver and a checker that share no code with the project's judges.
It played fleets as real processes under faults and uneven load, before and after the round's last changes. It also played all 303 cases that testers had written against earlier releases.

**No sum was wrong, no run had two results, and no acknowledged input was dropped or counted twice.** Two faults in publishing records are open.
With 800 rovers, three runs with a whole fence and no new season counted well under 99% of the rovers that were up. One old case had come back, in the manual, and is fixed.

## The promises

| Promise | What the checker asks |
|---|---|
| Deadlines | A run is `pending` until its deadline, and ends at the run's length. Every rover that was up throughout has an outcome |
| Results | `count`, `sum`, `season_sum` and the coordinator follow from the members' inputs. All who commit or learn a run agree, also over MQTT. A commit is kept, and no run is undone |
| Inputs and receipts | A member's tally is exactly what its client had acknowledged by that run. A repeat changes nothing. `counted` and `lost` are true, and only a lost log gives `lost` or `unknown` |
| Running totals | A tally is a total that was sent in that season. It never falls, and is at least the last acknowledged total unless the log was lost. `counted` is true |
| Orders | A result holds only orders that its members sent, and none past its last run or its withdrawal. A `delivered` order is in the inbox, once. An urgent one arrives in the next run |
| Reports and records | A report holds what its rover was given. A `delivered` record is at a gateway. Exports and MQTT have each rover's records whole, in order and once |
| Changes | A change that is called in force is in force. A stolen rover that is left running is no member, and reads no later result. A theft is in force with the third run |
| Progress | 99% of the rovers that are owed a run commit it, and are members. Once the faults stop, nothing is left waiting |
| Upgrades | All of these hold across an upgrade of a running fleet of 0.14.0 |

## The plays

The driver starts a channel on the virtual clock, the stations, a broker and one or two gateways by the documented commands. Half of the rovers' clients send running totals, and half send additions by the steps in `openapi.json`.
Load follows Zipf's law: of 800 rovers, the busiest sent about 75 times as many additions as the median one.

In each run about 3% of the rovers and relays are struck, at random moments. A station is killed, paused or loses power, or its store, both files or whole folder is wiped or put back from an old copy.
About one run in three also has a larger event: a break, a flood, a change of shift, a night, a restart of every station or of the channel, or the loss of every relay's store or of both its files.
Gateways are killed, stalled and restored. Every few runs the operator reports a theft, replaces, retires, renames or adds a station, or closes the season, sometimes from the oldest copy of the operator's folder.

| | Before the last changes | After them | 800 rovers and 195 relays |
|---|---|---|---|
| Commits | b9666191 to 529ece79 | 10e4b8e7, 86c257f9 | 86c257f9 |
| Plays | 21, of 30 to 120 rovers | 9, of 40 to 100 | 1, with reports |
| Of those, upgrades | 3 | 2 | |
| Runs | 1,147 | 540 | 57 |
| Changes of the fleet | 153 | 65 | 8 |
| Additions; sendings of totals | 15,670; 24,326 | 6,988; 8,844 | 8,342; 22,208 |
| Orders; records | 955; 1,286 | 421; 464 | 37; 894 |
| Answers about runs | 160,741 | 72,826 | 68,232 |
| Sums; members' tallies checked | 943; 33,734 | 455; 16,282 | 45; 25,439 |
| Additions that ended `lost`; `unknown` | 401; 5 | 76; 1 | 27; 3 |
| Rovers that were up and committed | 99.8% | 99.9% | **98.8%** |
| Those that were members | 99.9% | 99.5% | **98.1%** |

The checker works out no paths. Its shares are of all rovers that were up and not cut off, in runs with no break, flood or mass restart. They leave out the runs from the loss of every relay's files until the next commit.
The share of members also leaves out rovers with a new or lost store, and each rover's first run of a season. The plays before the last changes include two with no fence.

On the real clock, 40 rovers played 18 runs of 86c257f9 through kills, pauses and breaks. Rovers that were not struck told 247 commits and 443 aborts, all from 1 to 34 ms after the deadline.

### Does the checker catch lies?

One line of a true record was altered at a time, in 21 ways, such as a sum that is one too high, an early abort, a forgotten commit, a doubled input, a false fate, a forged order or a missing record.
In a play with one gateway it caught all 89 alterations. In one with two it caught 91 of 94. Two of the three removed a record that the other gateway still held, which breaks no promise. The third dated a theft three runs early, and was not traced.

## Findings

| Finding | Fate |
|---|---|
| A record that only one of two gateways held was never published. Its rover had been put back from an image, and the other gateway published a later one first. The export had it | [Known issue](../known-issues/README.md#lost-data-double-counts-and-wrong-answers) |
| Two records were published twice, with the same `id`. Their rover was replaced, its client sent them again, and both gateways' histories were put back | Known issue |
| With 800 rovers, the two runs after a mended break left out 22% of the rovers. The far side had missed a change, and the third run counted all but one. Without those two runs, all rovers committed and 99.7% were members | Known issue |
| With 800 rovers, the run after every relay's store was lost left out 32 of 331 rovers, nearly all in one half of the canyon. The next run had them | Not traced |
| After an upgrade, the stand-in's channel refused every station of a fleet that had grown under 0.14.0. It could not read the old `fleet.json` | Fixed in dea8ac64, and played again |
| A theft that was the first change after an upgrade also changed the timetable, and was due with the fourth run. It was seen once, with 100 rovers | Known issue |
| If every relay loses both files in mid-run, the next commit needs every rover. With some rover always down, that took up to 27 runs | As the manual says. `fleet force` is the way on |
| A change waited five commits while the relays' disks were lost twice | The known issues now say that recoveries hold up a change |
| A season's first run counted 91% of the small fleets' rovers, and 97% of the 800. The manual has a rover sit out if it holds a total that no run has counted | Known issue |
| An added rover is left out of its first run | The manual now says so |
| A `counted` fate can name a later run than the first that counted the input | `openapi.json` now says so |

Each `unknown` followed a lost log. In all but one the rover had also restarted since the input was sent.

Four alarms were the checker's or the driver's own. Each was traced before either was changed.

| Alarm | Cause |
|---|---|
| Tallies of the wrong season | The driver took a run's epoch from a rover that had restarted in mid-run, and so had changed over early. It now asks rovers that committed. That play is not in the counts |
| Outcomes before the deadline | The two sides of a break played different timetables, and the driver read the other side's clock |
| A record that waited for 15 runs, and eight that a restored gateway lacked | The plays had ended while rovers were still sending old records again. Both fleets were started again, and every one of those arrived |
| Replaced rovers that missed a run | They were the old hardware, in the first run that shut it out |

## The old cases

All were played on b9666191, but for the firmware's two on 86c257f9. A case exits 0 if the behaviour is right, 1 on its bug, and 2 if it cannot be set up.
Most that did not pass were also played on 0.14.0.

| Outcome | Cases | Which |
|---|---|---|
| Pass | 241 | The firmware's two need the helpers in `known-issues/lib` of 0.14.0 |
| **Had come back** | 1 | `modem-table-is-stale`: the manual said 2.8 Mbaud where the program needed 3.04. The table was measured again, and the case passes |
| Failed with the machine's load far over 100, and passed in later plays | 5 | `known-30-shards-meet`, `weak-root-loses-runs`, `acked-input-lost-at-epoch`, `ack-from-shut-out-rover`, `damaged-page-panics-unreported` |
| Stale, and pass once adapted | 24 | See below |
| Stale, and right by reading the adapted case's output | 2 | Both `skipped-numbers-…`. A rest shows no aborts, and an order arrives across it |
| Stale, with no way left to set them up | 8 | `cancelled-season-…`, `erased-period-…`, `retired-rover-enters-…`, `take-back-silences-fleet`, `take-back-two-results` and `taken-back-name-…` need a take-back or a shorter period. `k4-spare-…` needs a spare that takes inputs early. `interrupted-theft-…` exits 1, since a theft now drops a distant change, and says so |
| Fail on 0.14.0 too | 19 | `k22` and `known-24` are known issues. The other 17 cannot be set up on either release |
| No verdict | 3 | `known-04-…` and `audit-passes-a-nudged-relay` had not ended after 900 s. `depot-shares-seat-126` says that it leaks while naming the mesh in 40 of 80 runs |

| Adapted to | Cases |
|---|---|
| One change at a time | `change-beside-a-theft-…`, `theft-behind-a-longer-period-…`, `replacements-stop-…`, `stragglers-never-catch-up`, `two-changes-lose-a-run` |
| Relays that vote | `older-book-wins-…`, `fetching-book-for-ever`, `full-disk-misses-…`, `restore-all-then-restart`, `season-drops-input-…`, `late-result-not-streamed` |
| The thinner fence, and a move that first passes the vote | `repeated-move-frees-no-relay`, `audit-panics-…`, `provision-takes-a-fence-…`, `second-survey-…` |
| A spare that refuses inputs until its epoch begins | `documented-steps-count-twice`, `python-key-at-a-spare-…` |
| A rest in place of another period | `catch-up-after-longer-period`, `wake-time-before-an-epoch` |
| No `--has-committed` | `reinstated-rovers-undo-runs`, `rekey-erases-begun-epoch`, `taken-back-hardware-keeps-keys` |
| `withdrawing`, and a clock that may not leap | `withdrawn-order-after-a-restore`, `modem-latest-not-stale` |

On 10e4b8e7, 239 of the cases and 26 adapted ones were played again, and 263 passed. `withdrawals-hold-old-epoch` and `stuck-after-full-disk-at-epoch` run on the real clock, and could not be set up at a load of over 300. Both passed on 86c257f9.

## Not played

- The driver sends no corrections, and no inputs by MQTT or through the project's clients. It plays no full or slow disk, wrong clock, live clone, shard or lossy link, and no `move`, `voters`, `force` or epoch by hand. Only old cases touch some of those.
- A killed process keeps its unsynced writes, so no power cut reached a disk.
- The play of 800 rovers had one gateway, no upgrade, and no loss of every relay's two files.
- Hiding was not checked here. Some old cases on it read the tap by the phases of early releases, so their passes say little.
- Builds after b9666191 were dev builds. The driver and the checker are not in the tree.
