# Turns for links that fail

Five phases each cross the fence, and the crossings were 138 of a run's 471 ms. We noticed only when we added them up, since no phase's
own share looked large. The [search for turns](ordering-the-turns.md) made the sweep short, with every relay up, and a phase allowed half as much again.

We then played only the crossing, 2,000 times on each of 8 to 12 winding fences, with 5% of the relays down. With 10% of frames lost as well, the *median* crossing
took 149 slots. The phases had 144 to 153, so the margin that we thought generous was not there. The search had found one quick chain of relays, and
every relay's second source came most of a period late.

## Options

The slots until the last relay has the news, in half of the draws and in 99% of them:

| The search minimises | Beam | Sweep | 5% down | And 10% lost |
|---|---|---|---|---|
| The time with no failure (`ffbce8d`) | 128 | 94 | 119, 146 | 149, 180 |
| The same | 1,000 | 81 | 105, 132 | 134, 166 |
| The expected time, if a link fails one time in 10 | 128 | 86 | 95, 111 | 116, 140 |
| One time in 5 | 128 | 88 | 95, 111 | 116, 139 |
| Three times in 10 | 128 | 97 | 105, 120 | 122, 144 |
| One time in 5 | 1,000 | 83 | 91, 106 | 112, 135 |
| **One time in 7** (`784224a`) | 128 | 85 | 95, 110 | 114, 138 |

A relay's expected time is the mean of the first of its sources to succeed, and a source that fails comes again a period later. That
ignores the spread of the sources' own times, and is still close: over 25 fences of nine kinds it was within 9% of the median crossing that we played, and mostly within 5%.

By itself the change took a run from 0.436 to 0.404 s, with commits and members unchanged.

## Wrong guesses

- **That only a wider beam helps.** The earlier entry says so, and we were about to find the turns once at provisioning, with a beam of 1,000, and store them. That
  would have gained 14 slots for a new file format. The scores that we had tried were all of a fence with no failure.
- **That the sweep would suffer.** It got shorter. Whole slots tie so often that the old beam was full of ways that looked alike.
- **That fronts which differ by a shift are the beam's waste.** To merge them changed nothing. To merge those with the same labels gains 3 slots.

## Sizing by it

Phases were a fitted multiple of the sweep, which varies more between fences than the crossing does: like fences took 0.396 to 0.422 s. They now
use the expected time itself (`997b754`), and take 0.398 to 0.407 s. The naming has one deviation more, since a name that arrives late loses the run: two periods
less lost 5 runs of 160, for camps at one end with 10% loss.

## What the trimming broke

The same commit took two periods off the spreading, which 3,000 runs of large fleets did not miss. The fault search did: 9 of 12,000 histories of small fleets stalled, where 0.2.0 had none.
If only the last deputy held the newest book, its time to propose came in the phase's last block. Its motion was then whole nowhere else, so it was alone with the newest book again, in every run.

| Cure, on 3,000 histories | Stalled | Commits in calm runs | Members |
|---|---|---|---|
| None | 2 | 99.66% | 99.73% |
| A deputy does not wait once another member has reported that it has no motion (`4464ed5`) | 0 | 99.93% | 99.82% |
| The book is offered whenever the root lacks it | 0 | 99.95% | 99.95% |
| The two periods back | 0 | 99.92% | 99.84% |

The second scores best there. We did not take it, because in a large fleet it would send the whole book through the gathering after every restart of the root, which we did not measure.
We took the first, and then measured it on 800 rovers. With 10% loss it cost 0.2% of commits: deputies that propose at once with different drafts split the committee. **So the last two
deputies hurry only from the third member's time on,** when two have already failed.
