# One rule for a frame

## The problem

A rover with no fence chose each frame's subject by three nested tables of shares in eighths: for blobs, for what a table lacks, and for
votes against entries. Three spans said how long a change was news. Each number had mended one trace, and nobody could say what the whole did.

## Options

| Rule | Verdict |
|---|---|
| Strict priority | Not built. [One neighbour that asks and cannot hear](streaming-a-blob.md) would take every frame |
| A lottery, with tickets by urgency | Not built. Two urgent subjects get half each, and half is too little for an order |
| **A queue by urgency, in which each takes three in four of what is left** | Built (baaaa55, f4327bd). On paper it gives most of the old shares within one eighth |

[The manual](../crates/core/src/carrier/gossip/README.md#who-gets-a-frame) has the rule. No frame's layout changed.

## Tuning it

Most meshes could not tell the rules apart. The one that could is a chain of 20-cliques that share a station, at 120 stations on `one-speaker`: that station must carry the table and the votes
at once. These are shares of owed commits from `laps --bits 32`, in 450 runs each from seed 5000. One lost run is 0.2 points, so under a point is noise.

| Votes are news | 5% failing | A cut that heals, and 5% brief faults |
|---|---|---|
| The old eighths | 98.4 | 96.9 |
| As long as an entry is (baaaa55) | 98.3 | 95.2 |
| As long, but only after a change of stage | 98.3 | 96.1 |
| Never | 98.1 | 96.3 |
| **For 6 laps** | 99.0 | 96.7 |

I had hoped for one span of news. But the count of votes changes all the time, so with a long span it is always news, and it keeps three frames in four from a neighbour that
cannot vote until it has the table. Seven in eight in place of three in four did no better, and made 95.8% on the short apertures below, against 98.1%.

## On seeds that no choice had seen

| Mesh | Runs | Old: commits, members | New |
|---|---|---|---|
| 20-cliques, 5% failing | 720 | 97.7, 97.6 | 98.8, 98.7 |
| 20-cliques, with a cut | 720 | 96.8, 96.8 | 96.8, 97.1 |
| Cliques of 40 and of 8 on one link; a ladder with a cut | 270 each | 100, 100 | 100, 100 |
| 100 driving rovers with a cut, on apertures cut to 120 laps | 180 | 97.6, 99.4 | 99.8, 100 |

At 800 stations both rules made every commit of 36 canyons and 18 deep meshes, and their median decisions were within 1% of each other.

The `catch_up` example of ffbce8d compared the old rule with baaaa55, in ten set-ups with returning rovers and orders. Commits and orders were the same in all. Twelve rovers that
had missed 16 runs learned 92% of them in their first run back, and 74% before.

## What stays

Sending first the entries that no neighbour has echoed looked like one heuristic too many. Without it, 40-cliques on one link gathered in 14.4 s and not 13.3, and lost 0.5% more commits.

Parities and blobs now share one elimination, `wire/echelon.rs` (80771d6). Announcements keep RaptorQ, which is a library's. A station on old keys cannot ask, and a blob's
generations move on only when the listener says how far it is.
