# Playing a fence on processes

## The problem

The channel took plans 2 s ahead, because nothing heard could change them. On a fence a rover's plan follows the roll call and its echo. A
relay has the opposite need: once it has answered a roll call, its covers must outlive its process.

## Three kinds of plan

A radio now asks its station which kind it is. A relay's radio takes all the plans of a pledge before the roll call, or plays none of them. A
rover is asked at each block's start, so on a fence each block is a barrier. We considered asking each rover as soon as it had heard its own
last frame. One thread sends all the questions in any case, so we kept the barrier.

A killed channel loses the relays' pledges, while the rovers remember the roll call. Resuming there would have let them speak with no cover. So
the clock's mark is never inside a pledge.

## The turnaround

The frames of a block's last slots cannot reach a slow radio's station before the next block begins. Dropping them would always lose the same
relays' turns, and handing them over early would hide the fault that the turnaround is there to show. They arrive after the next `advance`. The
stand-in's driver holds frames back, as a modem would, so the channel needs no state from one block to the next. A test holds the two backends to
the same tap, byte for byte, with a turnaround of two.

## The floor, and what a wake costs

The demo's run had 125,000 frames that somebody hears, and about 40,000 questions to rovers. At 24 µs for a bare round trip on a socket that is
4 CPU seconds, or half a second on 8 cores. The first version took 11, and 2.9 to 3.0 s, where 0.1.3 took 11 to 12 s on that machine.

The profile was flat, and its top entries were the first instructions after a wake. That suggested a cold processor more than slow code. Every
process had the same code at another address, so none could use the branch history that the last had left.

| 1,311 processes on 8 cores, four runs each | Seconds a run | Stations' CPU seconds |
|---|---|---|
| Addresses at random | 2.1 to 2.7 | 7.7 to 10.8 |
| One address for all | 1.6 to 2.3 | 3.8 to 7.5 |

Going from 6 cores to 8 gave 0.35 s more at first. In the final comparison it gave 1.2 s, and 0.1.3 gained 1.5 s from it too. So at their defaults
the new demo is 6.0 times as fast as the old, with both on 8 cores 5.5 times, and with both on 6 only 4.0 times.

We also ask rovers for their plans in the same message that announces a hold, and skip frames that only posts hear when there is no tap. Neither
was measured alone.

## Not built

**Skipping frames that nobody would open.** Counted by phase, about a quarter of the relays' turns are filler or go to neighbours that have all
they need. But a station also listens for announcements in those turns, so the channel would need a promise from the speaker and one from each listener.

**Letting a rover that only listens sleep.** In the relays' turns a rover's plan decides nothing but what it hears, so its driver could apply
the plan itself, and neither wake nor hold up the block. At 10,000 rovers we reckon these questions at several times the frames. It is the next thing to try, for
the real clock most of all.

## Late by the turnaround

`late_frames` used to count only frames that became filler, after 50 ms or more, and read 0 while most frames were slots behind. It now counts
those that miss the turnaround, and the clock spins through its last millisecond. We expected `802.15.4` to be kept, and it is
[not](figures-of-the-earlier-fence.md#the-real-clock-in-030). On the real clock a run also costs three times the CPU, probably because each question passes between two of a
station's threads, on cores that were idle.

## The note of used slots stays

We meant to delete it. But `no_slot_is_heard_twice_after_the_clock_steps_back_under_stations_that_are_down` tests a promise that
[nothing else keeps](three-defences-of-a-nonce.md). Sitting out the run after each restart would replace it on a fence, where a run lasts 2 s. It would cost
rovers alone their progress, and keeping both rules would be more code than the note.
