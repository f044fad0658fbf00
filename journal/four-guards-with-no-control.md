# Four guards with no control

Four rules of a run on the fence had no planted bug, so nothing showed that a test would miss them. For each we asked first whether it could go.

| Guard | Without it | When |
|---|---|---|
| The name is fixed after the first roll call | A station takes a better name, enters under two, or counts a motion's endorsements against a smaller committee | A cut heals before the second roll call, or a driver hands over frames late |
| A station that started during a run does not enter, give seats or propose | It does each a second time | See below |
| A rover speaks in its seat only once it has voted | A listener counts a vote for a motion that no disk holds | The save is slow or fails |
| A relay that heard no roll call reports nobody down | It names all its neighbours in `relays_down` | It is paused or deaf for one block |

The second looked needless. A station that starts after the first roll call has no name, so the first guard already keeps it out. One that starts
earlier cannot have done anything yet. But that assumes that time runs forward. If the clock steps back across a restart and the
run's frames are heard again, only the bar stops a second motion. So all four stay.

These cases need late or replayed frames, which whole fleets in the simulator never get. `carrier/fenced/guards.rs` plays five rovers in a short fence,
keeps what each station heard, and replays it. Its four tests take 0.1 s, and find all eight planted bugs (fa63d0c).

Our first test of the name used a rover, and missed the bug in the naming's own frames: rovers do not listen to those. It now uses a relay too.
