# A survey's corrected metres were dropped for its stale degrees

**Found by** an independent test of planning from the manual, by a model.

**How it showed.** In `survey-in-metres-ignored`, a relay was entered 150 m from its place in the crew's own sheet. The planned place was provisioned, which lets posts hear rovers.

**Cause.** Degrees won, and the two were never compared. A GeoJSON point's properties were dropped for its geometry likewise.

**Fix.** The two must agree. On the scenario's own plane they are compared directly. On a map's grid, distances to neighbours are compared, which needs no
knowledge of the projection. A survey may leave the planned metres beside new degrees, as before. Its `id` and `name` must agree too, and degrees are refused for a fence that has no origin.

**Test.** `a_survey_s_correction_is_never_dropped_for_a_stale_column`, and `crates/scenario/tests/files/sources.rs`.

**Option not taken.** Reading whichever source differs from the plan would need no refusal. But give the same sheet to the folder as built, and the stale one is the one that differs.

**Cost.** A survey whose metres and degrees disagree is refused. A fleet that was provisioned from one must be planned again, and begin an epoch.
