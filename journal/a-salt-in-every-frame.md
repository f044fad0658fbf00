# A salt in every frame

## The problem

Two starts of one station must not send the same frame. Each start had a random salt, but only in a frame's
spare room. We had called what remained a curiosity: two clones, in the same state, with a full frame.

Then we started a whole fleet of 800 twice, from the same disks under the same clock. In 64 laps it repeated 3,488
frames. At that size a frame of entries has under a byte to spare, and every station is in the same state as
before. The old test had a handful of stations, whose frames are mostly empty.

## Options

No choice of content can stand in for a salt: different frames take bits. So the question was whose.

Figures are the median lap by which a chain of 40-cliques on 4 links decides, over 48 runs, since it feels
each byte most. Wide is 14-bit tallies and a priority.

| | Narrow | Wide |
|---|---|---|
| Before | 1,848 | 3,360 |
| Shorter rows, and no salt | 1,768 | 2,872 |
| And 2 bytes of salt | 1,816 | 3,064 |
| And 4 bytes | 1,880 | 3,224 |
| Shorter rows, and a call sign (96 runs) | 1,792 | |
| **And news stays news for half a lap more for each neighbour** | 1,720 | |

With 2 bytes, one replay in 80 of such a fleet would still have a station with its old salt.

**The call sign** won. A frame named its sender in 10 bits, and listeners used that only to tell neighbours apart.
Any mark does as well, so the mark is now 24 bits of salt and id, for 14 more. It also seeds the frame's choices,
so two starts soon differ in state too. A restarted neighbour now looks like a new one, which is right, and
replaced a rule that guessed at restarts.

The first call sign hashed salt and id in one step, by adding a multiple of a constant. The simulator's salts are
multiples of the same constant, so two stations often had one sign, and under `aloha` sent one frame. The 300
seeds of the test suite missed it, and 200,000 found it 344 times. The salt is now rotated first.

We first mixed it twice, which also changed every seeded run with no restart. One seeded test of a planned canyon of
40 then left out a sound rover, as one run in 200 of such fleets does, before and after all these changes. Sending a
station's own entry first, sending unechoed entries that no neighbour wants, and holding back ballots until the
station is heard each left that rate at 0.5% in 3,000 runs. We [found the cause later](following-a-smaller-table.md#the-rover-that-nobody-hears).
Rotation keeps a salt of 0 as it was, so that test passed by its old luck.

We did not build a salt that is sent once and then kept in the nonce, since a listener would need to know the
speaker before it opens the frame. Nor one inside the parities' check, which guards against a wrong row.

## Shorter rows

A row had a usual width and one flag for "wider", and a wider row cost about ten bits more. Tallies are
heavy-tailed, so either many rows were wide or the usual width was generous. Bits for one tally:

| Tallies | Flag | Excess width in unary | Exp-Golomb | Entropy of the width, and the rest raw |
|---|---|---|---|---|
| Generated, after one run | 6.5 | 4.4 | 4.3 | 4.2 |
| After 100 | 13.3 | 11.2 | 11.2 | 11.0 |
| Uniform in 16 bits | 17.0 | 16.5 | 17.0 | 16.0 |
| Normal, around 500 | 11.0 | 10.4 | 10.8 | 9.4 |

Unary is within a tenth of a bit on the first two and better on the others. A column that is 0 throughout a
frame costs nothing. The ladder with 32-bit tallies went from no good runs to about three in four.

Its worst case is twice a value's width. We reasoned that frames grow with the input and so have the room, and a
test showed that memos are not counted as input. A row that does not fit now sets the frame's widths itself.
