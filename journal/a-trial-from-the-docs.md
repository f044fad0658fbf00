# A trial from the docs

Before 0.2.0, a model that had written none of its code ran the built program from the docs, as a fleet's operator would. It used station
processes on the virtual clock, with 20 to 300 rovers. Each history below was played once.

## What held

No result was wrong and no input was lost.

| History | What happened |
|---|---|
| 40 rovers with wide rows, sites and orders; every relay, and then every station, loses power | No abort once the power was back. Sums, 30 sites and the orders were kept |
| 120 rovers, spread out or on one spot; all lose power, and a third their disks | One run of claims, and then all 120 with the exact sum |
| The east half of the fence dies | The west's 24 of 40 commit. The status names the relay to mend |
| Every second relay dies, or half the rovers | Aborts, with "heard of 5" or "20", "needed 22", and an alarm |
| A relay is moved 40 m; a parked rover is wiped, or drives off | Each is named in `relays_down`, and the other rovers commit |
| A fix is 50 to 300 m stale | That rover alone is excluded, and says why. At 20 m nothing notices |
| One epoch over the air replaces a relay and adds 100 rovers to 200 | All 300 commit its first run, and count in its second |
| A fleet of 0.1.3 is upgraded in mid-season, with decoys or without, and then fenced | The tallies, a site, an uncounted input and a waiting order all carry over |

## What did not

| Found | Cause | Now |
|---|---|---|
| `submit` with a used key said "no run has counted it yet" of an input that was counted two runs before | The sentence was the default for a fate that had not been asked for | A repeat asks |
| With fixes 10 m out every run aborted, with no warning | The fence allows for 5 m, so relays took themselves to have moved | A warning gives the `plan --fix-error` command. With it, all commit at 10 and 30 m |
| The docs said that a retired rover's tally cannot be corrected | Nobody had tried `--reinstate`, whose new folder takes the tally from the mesh | Documented and tested. A correction inside an epoch was not built: it would be a second writer of a row |

## A relay that has missed an epoch

Retiring one parked rover changed the class's timing in this trial, so such changes are common. A relay that was off for one hears nothing
afterwards, until someone visits it. All that time its turns can fall in the new cells' slots. A post in a hole hears those only when nobody in the
cell speaks, which tells it of the crowd.

| Option | Verdict |
|---|---|
| Answer no roll call unless the naming was answered | Not built. It would end the leak at once, but a relay hands over its plans 2 s ahead |
| Start silent, until another relay is heard | Not built. Every loss of power to the fence would cost a run |
| Fall silent after a run with no answer | Not built. Two relays that are both silent never find each other, and a cut of one run would cost two |
| Fall silent after runs that do not commit | Not built. The air would show whether runs commit |
| After two runs with no answer, send only the run's first frame | Built. It follows from the relays alone, and a relay that is alone serves no rover |

A post beside such a relay hears 40 frames a run, and then 1. This bounds the leak to two runs after each start of the relay, and does not close it. Two stale
relays in range of each other stay on the air. The leak itself was argued and not measured, since the stand-in's channel refuses a station with
another timing.

The first draft counted the runs that had been planned. With a period of 2 s a relay plans a run before it has heard the last, so all would have
fallen silent. It now counts the runs that have ended. The rule is in the station's gate, and the simulator does not play it.
