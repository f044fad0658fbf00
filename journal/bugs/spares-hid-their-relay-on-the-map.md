# Spares hid their relay on the map

An independent test of the spares, by a model, found it. The live page showed no relay as down, and a click on a mast gave a spare.

## Cause

Dots are drawn in order of id. A spare has its relay's very place and a later id.

## Fix

A spare's dot is smaller, and stands beside its relay's. The page also colours the spares that a run did not hear of.

## Test

`no_spare_hides_its_relay_on_the_map` in `crates/scenario/tests/shapes/fences.rs`. We saw it fail without the fix. The live page's test in Chromium waits for each spare that it kills to show as down.

## Cost

A spare is drawn a little off its true place.
