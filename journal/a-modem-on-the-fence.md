# A serial modem on the fence, time from gpsd, and keyed sync words

**The problem.** The modem's driver was an example whose test played no fence. The manual said that a serial line needs a turnaround of "about five" slots. Nobody had worked that out.

## What the line must carry

That guess counted a frame each way. The limit is really a relay's pledge, which must be in the modem before it answers a roll call, acknowledges or invites.
For 800 rovers on the fence of 206 relays that was 58 blocks and about 4,500 slots: 17 kB, or 57 ms at 3 Mbaud, within one pause. `modem::least_baud` gave, in Mbaud:

| Turnaround | 2 | 5 | 12 | 32 | 64 |
|---|---|---|---|---|---|
| `sx1262-sf5` | 42 | 7.6 | 2.6 | 0.91 | 0.45 |
| `sx1262-fsk` | 669 | 25 | 7.8 | 2.6 | 1.3 |
| `lr2021` | None | None | 206 | 29 | 12 |
| `nrf54l15-pa` | None | None | None | 88 | 29 |
| `reference` | None | None | None | 266 | 51 |

My own first test took a turnaround of 6, and its stations refused to start. The longer turnaround lengthens every block's pause: at 12, `sx1262-fsk` went from 23 s of air to 48 s.

| Option | Verdict |
|---|---|
| Send the core's `Plan`, as the example did | Its length follows the draws, and a rover's follows how often it speaks. So would its being late |
| Three bytes for every slot | **Chosen.** The budget is then exact |
| Send the sync words once, not with each plan | Saves 2 kB of 17, and a lost message then costs a run |
| A long pause only before the blocks that pledge | The real cure, and not built. It needs a new field in the class |
| Send the later pledges as changes to the first | Their length would tell a caller from a guard, and the first is as long as ever |

A profile was known by its exact timing, so a longer turnaround lost its power steps and its reach. It is now known with any longer one.

A first epoch that the line cannot carry ends the station. A later one only raises an alarm, since the station holds inputs by then.

## gpsd

Its reports come tenths of a second late, and a slot's edge must hold to 4 µs. So it only names the modem's pulses. The modem counts them, and the station pairs each count with the report before it.
A paused station reads a backlog in which the pairs disagree, so three must agree. Reports are read only at a pulse, which needs no thread and lets the test go in step.

**Wrong guesses.** I first required `leapseconds` of each report. gpsd 3.22 gives none for NMEA, so such a receiver would never have had the time. I expected a lost fix to be reported, but with RMC alone gpsd just falls silent.
It mends a rollover into the past itself, and passes on one into the future, which the station refuses as too far ahead.

## Sync words

| Option | Verdict |
|---|---|
| A field of `Plan` | The simulator would pay a hash for each plan and use none, and the channel would be sent a key. They go beside the plans, once a run |
| A table of the best words | So few can all be tried |
| Hash again until a word is sound, and again for the covers | My first draft. By an estimate, its worst case outlasts a slot on a Cortex-M4 |
| One hash seeds a cheap stream, and the covers' word is the same backwards | **Chosen** |

The notice's word follows from the key that outlives epochs. The channel and the tap ignore all words.

The nRF52840 draws each word in its interrupt, a slot ahead. Its bench has only the first epoch's keys, so it checks the words of five runs. Given the next slot's word as a control, the rover was left out of just those five.
