# Retired spares lengthen a run

An independent test of the spares, by a model, found it. For 800 rovers, `plan --spares 0` on a fence that had spares made a run of 1.53 s take 1.70 s. One that never had any took 1.11 s.

## Cause

A retired id [keeps a number in the contests](../a-leader-in-each-contest.md), so that their rate does not tell how many rovers are left. A roster does not say what a
retired station was, so a run is sized for retired relays too, and spares make those three times as many.

## Fix

It became pressing with the thin fence: an upgraded fleet keeps about 200 of its 1,902 relays. With 1,700 retired ids, 200 rovers on 7.5 km took 1.17 s in place of 0.75.

A role for retired relays would have changed identities, announcements and scenario files. But rovers come first in a roster, and relays in a row after them. So a retired id
that follows a relay's, with no rover between, now takes no room. A retired rover among the first ids still does, so two meshes of one roster still share a class.

**What it costs.** A rover that was added later, and has the id next after the relays, is taken for a relay when it retires. The class then changes by one, as it did when that rover joined.
A fleet that gives up its whole fence is still sized for every id.

## Test

`retired_relays_lengthen_no_run` in `crates/scenario/tests/shapes/fences.rs`.
