# `plan --built` gave no spares to a relay that the crew had added

An independent test of the spares, by a model, found it. The report said that `--spares 2` adds them, even if that had been given. A fleet that was provisioned from the survey had a place
at which one loss of power bared the rovers.

## Cause

Every way of planning a fence called `staff_spares`, but for the one that takes a survey.

## Fix

That one does too, and the crew's work says how many to put up. They are in `crew.enrolled`, since they get ids at once and need no survey. A survey of a fence of
release 0.4.0 thus adds its spares, as any other `plan` does, unless `--spares 0` is given.

## Test

`a_relay_that_the_crew_has_added_gets_its_spares` in `tests/plan.rs`. We saw it fail without the fix.

## Cost

The crew puts up two spares for each relay that it has added, unless `--spares 0` is given.
