# What a sceptical user found

## The problem

Every fault had a test, and nearly every test had one fault. The search mixes faults, but only in the
core. So I took the real binary and combined what the tests keep apart, with throwaway scripts.

## What held

| Tried on real processes | Result |
|---|---|
| 1,202 damaged stores: flipped, truncated, zeroed, overwritten with noise, lengthened, half of one copy over another | Each was refused untouched, or opened whole. 37 halves of an old copy were simply that old store |
| SIGKILL, and then EIO, at the Nth call of each kind that writes, from a first start through a changeover: 538 cases | No tally lost |
| 80 changeovers under load, with 262 SIGKILLs and SIGSTOPs within milliseconds of the deadline | Every sum exact, and all 10,933 inputs `counted` |
| 100,000 odd requests to a station, and 61,900 odd hellos and control requests to a channel, with overflow checks on | No crash and no hang |

## What did not

| Combination | Flaw | Fix |
|---|---|---|
| One absurd clock reading, then right ones | The node ignored it, but the radio's driver kept it as the latest time. The old test restarted the station, and so hid that | The driver asks the host first |
| A step back within a run, and a restart | 1,487 slots were spoken in twice. Keys name only the run | The node saves the clock when it loses it. See below |
| A copy that runs while the original sleeps | The copy recovered in one run and was counted at 15 in the next. The original woke at that deadline, having missed one run by its own count, and entered 5 | After one missed run a station recovers, unless it decides the next and so sees who entered |
| One failed write while an ended epoch is erased | The old keys stayed, and the next save of the new ones cleared the alarm | The erasure is tried with each save |
| The planted early outcome, in `simulate` | `check` passed. The early question came just before the stations closed the run | They act on the time first |
| 5,000 runs | 100 bytes more with each run until the 8,192nd key. The ring took a key before it dropped one, so it doubled and crept through the new half | It drops first |
| The same 5,000 runs | In run 4,432 a sound rover of four was excluded. I first took the failure for the memory limit. A simulation left one out in 27 of 40,000 runs: the quiet before a vote shrinks with the fleet, but a rover's chance of being heard in a lap does not grow | A least quiet of 48 laps gave none in 40,000, for 0.2% fewer commits in the search's storms |

## The slots that can still be used twice

A station that dies mid-run cannot know how far it got.

| Option | Why not |
|---|---|
| Stay silent for the run of the restart | Every restart would cost a relay, to guard against a rare wrong clock |
| Sync a lease ahead of the clock | A full disk would silence the station, and so show on the air |
| Note each block, unsynced | A power cut, the usual restart, loses the note's last half minute |

So only a station that sees its clock go saves it. That covers the operator who restarts a silent
station. What is left costs little: the cipher tolerates a repeated nonce, the salt changes the frames,
and a station on a wrong clock shows to the posts whether or not it has been there before.

## Epochs in the search

To the core a changeover is a restart of the fleet under other keys and perhaps another quorum, so it
took one method of the simulator. The judge knows one roster, and is told that retired rovers are
excluded. I expected it to find flaws in results learned across a change of roster, and it found none.
It is behind a flag because drawing it by default would have changed every earlier seed's history.
