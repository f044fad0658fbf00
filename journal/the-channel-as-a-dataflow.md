# The channel as a dataflow

A run of 1,000 stations has about two million slots. Stepping 1,000 processes through each would be
two billion round trips. The channel had to do far less, and still give the simulator's result bit
for bit.

## What is asked, and when

Plans do not depend on anything heard, so the channel takes them a block ahead and resolves the whole
block at once. That leaves each station a list of steps: hear this, speak that. The only true
dependency is that a frame is built after everything its speaker heard before it. So each station has
a cursor, which stops only at a frame that has not arrived. What it heard, the time and the question
for its next plan all wait in its output buffer, and go out with the next question for a frame.

A test with a toy protocol, whose every frame is a hash of all that its station was told, compares
the states and the tap with a plain loop. It passed on the first run, over Unix and TCP sockets mixed.

## The real clock

| Option | Why not, or why |
|---|---|
| Ask for a frame a fixed lead before its slot, as hardware would | A lead that survives a busy host is 50 ms or more. That is 0.2 laps at 1,000 stations, but 12 laps at 20, where every run would abort. Reasoned, not built |
| Ask at the slot's time, and let listeners wait for it (chosen) | The same code as the virtual clock with one gate more, and the same frames when nothing is late. It is gentler than a radio, so the worst lag is reported |

Plans get no such grace, and are asked for 2 s ahead. Otherwise a station that syncs its disk on a
commit would fall silent, and show the commit. For the same reason a late frame does not stop the
questions for plans, and the driver sends its answers before it hands the host a new time.

At the deadline my first idea was to turn every outstanding frame into filler. That would count the
last millisecond's frames as late in every run. Now they are still asked for and still reach the tap;
only their listeners stop waiting.

## Stopped or slow

A timeout alone cannot tell a stopped process from one of 800 on two cores. On the Unix socket the
peer's pid is known, and `/proc` says which it is. Otherwise patience runs only while no station at
all answers.

## Time after a restart

| Option | Cost |
|---|---|
| Resume at the next run | One sync a run, but every restart aborts a run |
| Sync every block | About 300 syncs a run, in the loop that paces the air |
| Reserve 1/32 of a run ahead (chosen) | 32 syncs a run. A run survives the gap |
| Derive the time from the wall clock | A clock step replays slots or skips years of keys |

The mark can be lost with its disk, so each station also says in its hello the latest time that it
knows, and the channel skips past it. The driver refuses an earlier time in any case.

## Clones

I first meant to let a new process displace an unresponsive one, for machines that lose power without
closing their sockets. But the displaced one could come back without having restarted, and so without
recovering. Now nobody is displaced, TCP keepalive clears dead machines, and a process whose seat was
taken in its absence is refused.

## What the tests caught

Bytes that came in the same read as a hello were not looked at until the next read, so an oversized
length sent that way was never refused. The test that keeps its connection open hung on it.
