# Spares hid their relay on the map

An independent test of the spares, by a model, found it. The live page showed no relay as down, and a click on a mast gave a spare.

## Cause

Dots are drawn in order of id. A spare has its relay's very place and a later id.

## Fix

A spare's dot is smaller, and stands beside its relay's. The page also colours the spares that a run did not hear of, where their relay is up.

## Test

`no_spare_hides_its_relay_on_the_map` in `crates/scenario/tests/shapes/fences.rs`. We saw it fail without the fix. The spares' colour has no test.
