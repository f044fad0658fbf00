# Doing without the note of used slots

## The problem

[The note](a-note-of-used-slots.md) cost 260 lines, 488 of tests, a write for each block, and a run's silence after every reboot. Twice we had kept it because a test showed that it alone kept a slot from being played
twice. Neither time did we ask what a slot played twice gives a post.

## What a replay shows

It takes a station that goes down inside a run, and a clock that has stepped back into that run when it returns. Its keys, its store and its last deadline rule out anything earlier. The promises assume a clock that is right or absent.

| Played again | A post gets | How we know |
|---|---|---|
| Frames | Other bytes, since every frame has its start's salt | A test replays a fleet and finds no frame twice. Its control, with no salt, finds over ten |
| The plans of rovers alone | The same transmissions again, which depend on nothing heard. One rover that is out of step shows itself, as under any wrong clock | By reasoning |
| A rover's plans on the fence | Nothing, unless relays call that roll again | By reasoning |
| A listener's plans | Its draws with no rover beside them. Where the two hearings differ, a rover spoke | By reasoning |

So one case is a leak, and the salt does nothing for it.

## Options

| | Verdict |
|---|---|
| Keep the note | It is in the tree up to ffbce8d |
| Remove it, and state the limit | Leaves the last row |
| Every station sits out the run of its keys after a restart | A killed rover with no fence would pass nothing on for up to 19 minutes |
| **Only a relay does** | Built (33ceabd), in ten lines. It costs a relay the rest of a run that lasts seconds |

The rule is for real clocks. A clock that waits is the stand-in's, which must play as the simulator does.

## What was given up

The manual no longer says that no station plays a slot twice. A relay can still do so if it dies before that run's keys are saved, or if its folder is put back. The note covered a kill in that first moment, but not a power cut.
A relay that restarts before run 0 sits that run out, since its keys look the same before and during it.

In return a rover that reboots is on the air at once, and a killed one sends no filler.
