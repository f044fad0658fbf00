# What the independent tests of 0.16.0 held, and their leads

Three tests played 0.15.0, and six more each tried to break a group of fixes. All were by models that had written none of the code, on real processes, with checkers of their own. They made 73 finds. Each that was fixed has a test and an entry under [bugs](README.md#bugs), and the rest are [known issues](../known-issues/README.md).

The second tests mattered most. Every large fix had opened new holes, and most lay where the fix meets an upgrade or a missing file. The first mark of a voter took "no note" for "never voted", and undid runs in five ways. Learning a run that only relays saw gave a wrong result once, and left half a shift out.

## What held

| Test | Played | With no breach |
|---|---|---|
| The core, on 0.15.0 | 60 plays with lossy and one-way links and failing disks, and four runs of 800 rovers | Sums and agreement |
| Upgrades | 77 from 0.14.0 and 0.15.0, with gateways, kills in the conversion and a lost file | Small fleets only |
| Voters' marks | About 250 histories of lost, old and unwritable files, changes and lost keys | Agreement and `follows`. Sums were not checked |
| Thefts | About 130 plays of eight overlapping commands | No theft exited 0 without taking force |
| Inputs | 14 seeds of senders of one kind each | Corrections, MQTT and replacements had only scripted cases |
| The fence | Twins for about 210 runs and 47 changes | The taps were equal |

The mends of the last test's four finds have had no test from outside. Nor have the firmware's fixes been played by anyone but their author.

## Leads

None of these has a case. Each needs playing before it is believed.

| Part | Lead |
|---|---|
| Hiding | A bare quorum with one lost store may tie a change's start to the rovers. Relays that lag behind a rival may move the root audibly. Two announcers in one cell were not played |
| Base camp | After a backup, a rover under load gave no answer for 10 s, since it erases records on the API's thread. One load gave a rover's records out of order after it and its gateway had lost their disks. A restore takes over another gateway's note of its last backup |
| Rests | A resting fleet's rover learns only about one missed result a run. The ages in claims are still numbers |
| The firmware | Among 800, with short keys, it missed 5 runs of 14 on 0.15.0. An order to it is told `delivered`, though it has no inbox |
| Tools | `check` passed histories with ids that do not exist in `relays_down`, with a line doubled, and with a last fate of `waiting`. `audit --with down=100` passes |
| The simulator | A break that passes frames one way left out up to a tenth of the rovers |

## Leads on changes, commands and voters that were followed

| Lead | Found |
|---|---|
| A change begins after its last run. A deferred one holds up a theft. A theft commits unheard by a bare quorum with the stolen relay | [All three are real](how-long-a-change-may-be-deferred.md). The first must be so, the second has a way on, and the third is mended |
| A damaged `announcement` blocks a theft | [Real, and mended](bugs/a-damaged-announcement-held-up-a-theft.md) |
| A mark names no fleet or station | [Real with `bind --moved`, and mended](bugs/one-bad-byte-cost-a-mark.md) |
| A bare `bind` in a script exits 0 and costs the vote | Real, and [kept](a-voter-s-mark.md#moved-or-restored) |
| After a second `force`, rovers saw no commit | The relays did commit, with 5 left of 19. All were listeners, which keep their cells shut with no guards. With 4 left, none names acceptors, and `force` is refused the first time too |
| Two copies that hand over through one station get "No such file or directory" | Not seen in 36 commands, four at a time from four copies. Such commands [could share a name](bugs/two-thefts-in-one-millisecond.md), which may have been the cause |
| A theft that was listed by mistake has no documented undo | The manual now has one |
| Stealing a parked rover that bridges the fence may split it | Not played. The thief has taken that bridge away already |

## Six more tests

Each was by a model that had written none of the code, on real processes. Each find that was fixed has a test and an entry under [bugs](README.md#bugs), and the rest are known issues. One was left as it is: after a lost store, an inbox can show an urgent order that its sender calls `withdrawn`, which says only that it is not known to have arrived.

| Test | Played | Finds | Held |
|---|---|---|---|
| The core and the operator's tools, on c790edf3 | 73 upgrades, and about 60 seeds with lossy or one-way links and failing disks | 6. The worst was a wrong sum after two rounds by hand | No run was undone, and no upgrade lost anything |
| Mixed inputs, on the same | 48 plays with 3,613 faults and 22,540 inputs, by 12 routes. Its checker failed all 13 falsified records | 16, of which six counted a key twice | In the nine plays that lost no log, every tally was exact |
| Base camp at 800 rovers, on the same | Two plays of 104 runs in all, with floods, restores and second gateways. Its checker failed all 12 forgeries | 9 | All 4,840 records were published once, and all 202 urgent messages showed. 50 of 44,553 inbox entries were still missing at the end, so neither play passed |
| Hiding, on 511b37fe | [A classifier](../benches/classifier/README.md), and 59 drawn twins | 2. An idle run decided whether a change was refused | 58 twins had equal taps |
| The fixes to inputs, on 354e2041 | Scripts, and eight plays of the mixed load | 7, of which three counted a key twice | After a single loss no repeat counted twice |
| The fixes to voters, commands and base camp, on the same | Upgrades from c790edf3 with up to 100 rovers, and 20 drawn plays | 5. One fix had let runs be undone, and was taken back | No wrong sum, and no lost message |

The mends of the last two tests' finds have had no test from outside. Nor have the beacon that opens a run with no fence, or the signed answers of base camp.

| Part | Leads that were not played |
|---|---|
| Inputs | A correction that a spare had refused was counted once, after the old hardware came back. A stale `undated` by MQTT may put whole notes in doubt. Wrong clocks, rests and live copies were in no mixed play |
| Commands | `provision --after` takes a scenario from before a survey. `force` lists a relay that cannot save among those that must stay off. A replacement's theft may be hidden if its epoch's folder is elsewhere and `--via` is down |
| Base camp | Messages that came before the upgrade have no second copy. After an upgrade and a restore, records of 0.15.0 were published again. The console lists only 20 ordinary messages, and `export` none. With two camps, each gets the other's own records slowly |
| Hiding | A slow card may delay the hail of `--via` on the real clock. The theft of a parked rover may be signed during a stall. An epoch with less room may leave a proposal longer than its padding |

## Cases that no longer fit

On 553d40fa, 141 of the 144 cases against 0.15.0 pass, and 243 of the 250 older ones. Of those, two were played without the firmware that they need, and one is the input that is asked about with no receipt. The rest are these.

| Case | Why | The same promise is tested by |
|---|---|---|
| Relays that are moved, or bound again, wait for every rover | They give `bind` no answer, and [trusting that undid a run](a-voter-s-mark.md) | The same cases with `--moved`, which pass |
| A resent correction eats a counted total | Its total names no revision, and is refused | [A test of the same loss](bugs/a-resent-correction-took-from-a-later-total.md) |
| `dropped` dismisses an input by its key alone | The spare refuses a key with no date | `a_spare_s_input_with_the_same_key_and_another_amount_…`, which dates it |
| A retained input counts in the next fleet, also when a bridge brings it again | One with no `fleet` is refused the first time too | `test_a_retained_input_does_not_count_in_the_next_fleet` and `test_a_bridge_does_not_repeat_an_earlier_fleet_s_input` |
