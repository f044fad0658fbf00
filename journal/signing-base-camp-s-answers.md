# Signing base camp's answers

**The problem.** A stolen rover holds the key of the window's rows, so it could send a row of answers. Each answer is hidden by a pad that the thief lacks, but there are only three verdicts, so one guess in three said "saved". The record was then called `delivered` too early. With a forged backup too, a full rover erased it.

## The signature

The gateway already signed its answers, and every rover has the public key. Only the signature's 64 bytes did not travel.

| Option | Cost for 800 rovers with 128 bytes each |
|---|---|
| Longer rows | Every row has one length, so all grow from 210 to 274 bytes, and the window by about 30%. The timetable of a running fleet would change at an upgrade |
| Signing only where the row has room | No protection above 540 rovers |
| One bit a rover, and a list of those that were not heard | It fits with up to about 45 unheard, and has no way to say "behind" |
| **Pages of answers** | Chosen. No air. A rover is answered in every second run |

The first three were counted, and not built. We had first set pages aside, since a rover that is on for two runs at one hour of each day could be on the wrong page for good. So the pages now skip a turn every 61 windows.

The gateway must sign exactly what a rover gets, so the station gives it each window's **form**: the run, and the rovers of that page. A rover whose fleet has other rovers by then finds the signature wrong, and waits a run.

## A signature is not enough

The pad comes from the report that base camp has opened. If that is not the rover's own, a true answer reads as a random verdict, and two bits cannot show that.

| The thief sends | What stops it |
|---|---|
| A report in the rover's name | Each rover has a key that follows from the camp key and its id, as HPKE's pre-shared key. So `camp-key` is as it was, and needs no list |
| The rover's own earlier report | All but the fresh public key is masked for one run, under a secret of that report |

Base camp needs the id to choose the key. So the id lies outside the ciphertext, under the same mask, and no report grows. Each end sets HPKE up twice with one fresh key.

We also thought of deriving the fresh key from the rover's key and the text, which costs no second setup. But a rover's thief could then test guesses at its earlier reports.

## What stays

- A rover gets its key with its folder, and no announcement can carry one for each. So in a fleet of 0.16.0 or earlier, reports can be forged until the next epoch by hand.
- A replaced rover has the key of the old hardware. That is of use only to a thief who has another rover too.
- A thief can still drop a report or an answer.

**Tests.** `a_stolen_rover_cannot_have_a_record_called_delivered` tries all three ways, and its control has the rover's key. `known_issue_nor_can_it_forge_a_report_…` is the older fleet.
