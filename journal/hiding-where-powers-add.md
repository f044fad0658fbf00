# Hiding where powers add

**Problem.** The fence hides because a cover spoils every frame that it reaches. On [a channel in which powers add](a-channel-in-which-powers-add.md) it spoils only weaker ones.
Posts at random told two meshes apart in 99% of runs through the default fence's covers, where they score 50.0 on collisions.

**Outcome.** Nothing that we tried hides the shape and still counts. A fence for this channel has no covers, and `provision` takes it only with `--unfenced`.

## Why it is hard

A listener decodes a rover 200 m off, over whatever covers there are. Covers come from hundreds of metres, so they are about as strong at a post. So each rover is decoded in a disc about as wide as its distance to its listener.
With 800 rovers on 3 km², 50 posts at random all miss those discs nine times in ten only if their radius is 1.6 m. Closer listeners shrink them, but that would take some 400,000.

## What was measured

The rival is `audit pairs --on`, with 300 rovers in one fence of the default layout, 6 dB of shadowing and 5% down. It trains on 40 runs of each mesh and is scored on 40. A figure is the median of 3 pairs, in percent.
Its posts are plain packet radios. The covers' strength was changed in the audit's receiver, by a patch of six lines that was not kept.

The share counted is from 20 runs of 800 rovers, on a fence of 135 relays with few guards, at `a9559f68` with other values of `backoff`. So it flatters the covers, which were fewer there.

| Covers | Counted | Posts at random | Spaced | 130 m off the floor | Searched |
|---|---|---|---|---|---|
| **None** | 98.0 | 100 | 100 | 100 | 100 |
| 16 dB under a listener's threshold, each | 97.1 | 100 | 100 | 100 | 100 |
| The same, sent as frames, so that a post hears frames with no rover near | Not played | 98.8 | 97.5 | 100 | 100 |
| 8 dB under | 91.8 | | | | |
| At the threshold, as under the plain rule | 69.8 | 100 | 96.2 | 100 | 100 |
| The same, each 0 to 20 dB quieter by a draw for the run, so that the rival does not know its noise | Not played | 100 | 97.5 | 100 | 100 |
| The default fence with its own roll call | No run commits | 99 | 92 | 66 | |

The last row is one pair of 800 rovers, on flat ground. In all rows the listeners call and the rovers keep to the laws of speaking. Those make a post's rate of frames the same for any crowd only if every speaker spoils every other.

A listener that knew the covers' waveforms could subtract them, and they could then be louder. We measured what that would buy, and built no such listener.

| It cancels | Posts at random | Spaced | 130 m off the floor | Searched |
|---|---|---|---|---|
| Covers 20 dB over the threshold | 100 | 100 | 50.0 | 100 |
| 40 dB | 88.8 | 95.0 | 50.0 | 97.5 |
| 60 dB | 50.0 | 50.0 | 50.0 | 50.0 |

So hiding comes back between 40 and 60 dB, as the discs above predict. To count, the listener must take off another 16 dB, or 76 in all, for a dozen senders at once. No packet radio can, and covers would need a million times the power.
Forty runs are also too few to call that a pass, and a post beside a rover would still win.

## Not built

| Idea | Why not |
|---|---|
| A keyed sync word, or rovers that signal by noise alone | Either blinds a packet radio, and a software radio loses nothing |
| Relays that mimic rovers | They stand still at public places, so two posts tell them from rovers |
| Rovers that send no louder than their listener needs | The disc above is already that small |
| Beams from rover to listener | A rover would need a heading, and a post near it hears the side lobes |

## What is still hidden

Frames are sealed, and their slots follow from no input. A test gives two fleets other sums and coordinators, with a post at every rover, and compares three runs slot by slot.

Rovers with no vote were silent in the poll, which showed an abort. They now send filler, on every fence, and the test fails without that. The run after an abort still differs, since rovers then hand over the book in the parcels.
An order and a missed result travel there too. To grant the parcels in every cell would hide that they are used, but not which rover got them, so we did not.

**A wrong guess.** We expected one run to name a chokepoint. It does so in 15% of trials, where chance is 10%, and gives the density with r = 0.5. More runs were not pooled.

## The audit

`receiver=capture` had a rule of its own: 6 dB over each other arrival, by a cube law. It now has the channel's. On this channel `receiver=energy` also sums each slot's power in steps of 3 dB, which stands in for a software radio.
A real one learns more, such as bearings.

No post is under a cover here, so every cell must be played: 0.5 s of CPU a run, and 56,000 runs for one mesh. So the audit first tries 60 runs against one rival, with both radios, which took 3 minutes of CPU. It goes on only if that shows no leak.
