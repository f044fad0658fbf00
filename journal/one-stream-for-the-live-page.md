# One stream for the live page

**Problem.** The page polled for the state, fetched the map when a count of moves changed, and held a third request open
to learn of the end. The three could disagree. The last state was drawn on whatever map the last poll had fetched, and
called final. A hidden tab stopped polling, and a page that had seen the end never asked again. A new cluster on the same
port, with the same count of moves, was drawn on the old one's map. Each poll also rebuilt the map, only to project a few
points on it, and asked every rover for its status again for each open page.

**Options.**

| Option | Against it |
|---|---|
| Keep polling, and add a cluster's id and a map's version to each answer | Each new part needs its own check, and browsers slow the timers of hidden tabs |
| Send the map with every state | The browser parses and redraws every link each time |
| One stream of server-sent events: the map when it changes, then each state (chosen) | A hidden tab keeps the watcher asking the stations |

Only the last was built. Order on one connection does what versions would: a state always follows its map, a new
connection starts with a map, and the end is the last state. One view is made for all pages, and none while no page is
open. The stream runs on `hyper`, which the stations already use, so `tiny_http` went.

**Two counts of commits.** The legend gave each rover one colour, and "excluded" won over "committed". A rover that a run
excludes can still commit that run, so the legend said 724 where the table said 743. The colour is now the outcome alone,
and exclusion is a ring.

**The fence.** The launcher knows which relays it struck, but the page shows what base camp would learn: `relays_down`
from the last result, or after an abort what a few rovers say. Asking a station every time was simpler, but the stations
are gone when the last view is made. A wrong guess in the browser test: two neighbouring listeners down leave no floor
unserved on a side fence, since the next ones cover it.

**Labels** were stacked by counting earlier marks within 90 pixels, which overprinted as soon as a label was longer, or
the stack left its strip. Each now takes the nearest free rectangle, with a line to its ring. A font's widths are not
known when the SVG is written, so `textLength` makes the text fit the rectangle. A label with no room is only a tooltip.
