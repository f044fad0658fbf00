# Soundings: a fence on rough ground

**Problem.** A fence that started from its survey committed nothing under shadowing. After 60 runs of measuring it counted 97.2% at 15%, and 53% at 50%. Users play a few runs.

We took slow measuring for the cause. But rolls and slots followed from distances, so answers collided, and a relay with a lucky path jammed a listener that never asked it to measure. No speed of measuring mends that.

| Option | Verdict |
|---|---|
| Wider margins in the roll call | [Tried before](the-thin-carrier.md): 83% heard, for 300 ms |
| Each listener sweeps its steps, and all others note the first that they hear | 1 to 6 s of air by calculation, so it cannot be part of a run |
| **The outcome of such a sweep is part of the fence** | Chosen. It takes about two bytes a path, and a wiped relay starts right |

The stand-in works the soundings out from the channel's paths, in whole steps and up to the reach. No frames are played for it, and nothing sounds a real fence yet. Hiding does not rest on them, since each answer still proves its own cover.

| At 50%, with 5% down and 10% of frames lost | Counted |
|---|---|
| Before | 53% |
| First steps and rolls by the soundings | 95.8%, from the first run |
| [Callers may fall short](fence-callers.md) | 96.6% |
| Slots packed by the soundings, and invitations five ranges apart in place of three | All but 0.1% of those whom the rule serves. [The manual](../docs/air-time.md#what-commits) has the share |

Where half of the shadowing belongs to places, 50% still misses the aim of 98%: on a fence of 200, 2.3% of rovers have no live listener within an invitation's range.

Rolls no longer need every station within 1.3 reaches, which took the roll call from 77 ms to 53. That went too far for a fence with no soundings: at 15% it left out 6 rovers of 120 for good.
So a station just out of reach still measures if its cover goes nearly that far. Such a fence first committed in its ninth run, with three packings that took turns and with one alike, so there is one.

## A relay that has moved

A listener that moves across the floor hardly changes its own paths, which run along it. The guards' paths to it do change. So each relay now flags a path that has changed unlike its others, and a listener that three flag takes itself to have moved.
Six listeners of six were named after a move of 100 m across. A move of 20 m changes a guard's path by under two steps, and cannot be told from drift. A GPS fix did show that.

With one packing, a moved listener cost up to 4 rovers of 20 from the twentieth run on. Our reading is that answers which collided grew louder until they took others with them. An answer that is not heard at full power
now starts over from its clear step. In 100 runs after each of ten moves, no rover was then lost after the sixth. All eight listeners were named, and neither guard was for good: on a fence of 2 km a guard's paths all change alike.
