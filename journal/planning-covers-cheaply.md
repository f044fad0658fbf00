# Planning covers cheaply, and sleeping through the rest

## Covers without planned places

A run of 800 stations has some two million slots, and in each of them every station tosses a coin
whose bias is the slot's level. One 32-bit draw for each toss is 6 GB of AES output a run, before any
comparison. Shorter draws were not an option: the 1/N rate is an integral over the level, and a
coarse level biases large earshots.

| Way | Random bits a toss | Exact |
|---|---|---|
| Compare one 32-bit draw with the level | 32 | Yes |
| Compare 8 bits | 8 | No |
| Fair tosses until the first head, 128 slots at a time; the coin shows that bit of the level | About 10 | Yes |

The third was built. Eight fair tosses settle all but one coin in 256, so 39% of the groups of 128
need four more, and 3% more than that. It needs no comparison at all, only three bitwise operations
a toss.

## Sleeping with planned places

A cover matters only if a listener can be in range of both the coverer and the speaker. So a station
covers speakers whose places are within two ranges and the allowed drift of it, and sleeps otherwise.
A test compares the posts' recordings with those of a fleet that never sleeps, and they are the same
slot for slot.

Slots are independent, so a station's own pattern is alike to another's as soon as three numbers
are: its chances to speak, cover and listen. Each station pads the last two with distant speakers.
That makes the busiest station's share everybody's, and all the work went into that one station.
The aim was 5%.

| Step | Transmit share on a 30 km canyon, with 100 m of drift |
|---|---|
| No sleeping | 50% |
| Measure from the station's own fix, so that the drift counts once and not twice | Taken from the start; it saves a seventh |
| Windows as first tuned | 6.6% |
| Backbone stations in a crowd rank last whenever they are no wall | 5.9% |
| Shorter walls, and successive layers' shares stray in opposite ways | 5.4% |
| Order the hidden stations by depth, each way in turn | 5.4%, so it was dropped |

The last step was a wrong guess: I took the busiest station to be a hidden one, and it is in the
backbone. There is a floor. A post may have only two live stations in range, so of any two stations
that can share a post, one covers the other in every slot. A station in a camp has about 73 others
within reach, and half of 73 slots in 800 is 4.6%. Getting from 5.4% to that would mean demoting the
backbone in camps, which shows the camps. Hiding is worth more, so the share stays over 5% at the
default drift, and is under it only for rovers that keep very close to their places.

Sleeping has a price that I did not see until the attack was strengthened: it assumes that a post
hears no farther than a rover does. Without planned places the 1/N rate holds at any range.
