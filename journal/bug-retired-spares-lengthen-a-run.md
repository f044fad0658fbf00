# Retired spares lengthen a run

An independent test of the spares, by a model, found it. For 800 rovers, `plan --spares 0` on a fence that had spares made a run of 1.53 s take 1.70 s. One that never had any took 1.11 s.

## Cause

A retired id [keeps a number in the contests](a-leader-in-each-contest.md), so that their rate does not tell how many rovers are left. A roster does not say what a
retired station was, so a run is sized for retired relays too, and spares make those three times as many.

## Why it is open

It costs air time alone. A cure needs a role for retired relays in identities and announcements, and was not tried.

## Test

`known_issue_retired_spares_lengthen_a_run` in `crates/scenario/tests/shapes/fences.rs`.
