# Keeping the real clock

## The problems

[The check of 0.2.0](checking-0.2.0-from-outside.md) found two faults on the real clock across machines. A pause stalled the channel for 1.3 s and aborted the
run, and stations that had missed an epoch never heard of it. With no fault at all, a quarter to three quarters of the frames of 800 rovers on `802.15.4` were late.

## Waits that added up

The stall was put down to one paused rover. But a rover cost one wait of 0.1 s. A frozen machine held relays too, and a relay was asked for its frame only once the relay before
it had been given up on. Each wait began when its question was asked, so a chain of them added up.

| Option | Verdict |
|---|---|
| Drop a frame at its turnaround, as a radio would | Not built. Across a network over half of the frames are late |
| Count each wait from the frame's slot | Not built. Once one station has used the wait up, every frame after it is overdue as it is asked for |
| **When one station is given up on, ping all that speak** | The rest are found out together, so any number cost two waits |

The wait was 2% of the run, which for a slow radio is longer than its last phases. It is now a fifth of the last silence.

## The notice

A reply across a network takes 2 ms, and the slots of the count and the decision last 1 to 1.5 ms. So the air ends a run behind, and at the last silence the channel dropped
whatever was left. The notice is last, and lasts under 0.1 s. Toy stations with slow replies lose the same frames on one machine. Air that is behind may now take half of that silence. The deadline does not move.

We played 96 rovers and 66 relays on `802.15.4` for 60 runs, with the fault tests' load and faults, on two machines with the channel on a third. An eighth of the stations were
frozen through an epoch's announcement, and three more times for 2 to 11 s. The first two rows shared a machine that was overloaded.

| Code | Commits | Members | Of the 20 that missed the epoch, caught up |
|---|---|---|---|
| 0.2.0 | 5.9% | 52.8% | None |
| `67c2748` | 97.3% | 97.5% | All |
| With all the steps below, and the machines to itself | 99.9% | 97.4% | All |

Members still fall short of the promise. The last two plays left out nearly the same rovers in the same runs, mostly while eight or nine relays were down, so lateness is unlikely to be the cause.
We did not trace it. It may be [the known cost of failed relays on that radio](../docs/internals/fault-tests.md#what-fails).

## The floor

In the relays' turns, 57 of 512 relays speak in each slot, and each answers a frame from the slot before. The decision's slots last 958 µs. We timed a hub that does nothing but wake 57 of 512 echo
processes in each such slot, on the same 8-core virtual machine:

| Threads that send | Late |
|---|---|
| The hub's own | 92% |
| Two or four | 0.6 to 2.3%, in eight plays, and 80% in a ninth |
| One on each core, with each process kept to its core | 15 to 16% |

By a profile of the channel, waking another core costs about 13 µs there. So while their host is busy, those machines cannot keep `802.15.4` for 512 relays without late frames, whatever the stations do.

## What was cut

A rover was woken for its plan at every block, and each block waited for all 800. Each figure is from two or three runs on a noisy host.

| Step | Commit | Late |
|---|---|---|
| 0.2.0 | `ffbce8d` | 74% |
| A rover overhears the relays' turns. Frames are asked for early, and built on the radio's thread | `0039d35` | 14 to 15% |
| Frames go to a listener in batches. One slow process is looked at at a time | `8540e36` | 11% |
| Blocks are resolved on a thread of their own, while the protocol's shorter phases landed | `1309084` | 18 to 21% |
| A seated rover's plan stands. Relays are told of a silence at once | `0ff68a8` | 11 to 15% |

Later the host grew quiet. Played in turn on three other grounds, 0.2.0 then had 23 to 24% late, and the new code 0.5 to 0.8%. So the table shows only the first step's gain. We kept the others for the
stalls that they took out of a trace of the event loop: 10 to 300 ms for looking at processes, and 2 to 44 ms for each block that was resolved.

**Overhearing** is the conditional plan that mattered. A rover cannot transmit in the relays' turns, so its plan there decides only what it hears. The channel
sends it everything, and its driver applies the plan whenever it gets to it. That sends a rover more bytes, and takes away two thirds of the barriers, on the virtual clock too. There a run fell from 1.8 to 2.2 s to 1.6 to 1.9 s, in three pairs of plays.

**Asking early** could have made the count lie. So a frame that is built early is still heard no sooner than its slot's turnaround, and a reply has one turnaround, as before.
Two tests fail if that gate is taken out.

**A standing plan** lasts two blocks, because a rover contends again after two missing echoes. It halves the questions in the entries. With it, a machine's share of 10,000 rovers ended
the entries on time, where eight shards had ended them 0.7 s behind.

## What is left

Where cells open, a rover's plan follows from the last frame before. Some hundreds of rovers answer in 10 to 25 ms, and the frames of those slots are late: 500 to 1,000 a run, most of them
votes. The channel could play the block on provisional plans, and resolve it again when a rover changes its mind. We did not build that.

## Wrong guesses

- We took the rovers' plans to be nearly all of the lateness. Without them, much was the channel's own. It read `/proc` for every station that had been slow for 2 ms, which after one hiccup
  was all 57, and that took 10 ms.
- A relay was told of a new run along with its first frame. So 512 relays saved their keys during the naming, and not in the silence before it.
- Giving rovers a lower priority halved the late frames in two pairs of plays on the noisy host. On the quiet one it did nothing, and nor did shorter time slices for relays. It is not in the launcher.
- More threads that send, smaller batches for them, and letting them spin changed nothing that we could measure.
- The first test of a frozen machine passed on the old code. Its toy relays spoke at random, and so formed no chain.
