# The audit passed two meshes that one run told apart

**Found by** an independent test of the hiding, by a model, as `audit-passes-a-blocked-relay-link`. Rock blocked one link between two relays in one mesh. `audit` passed the pair at 50.0%, but 444 rows were in every real tap of one and in none of the other.

**Cause.** The audit plays only the cells, and passes only if the relays' own turns must sound alike. For that it compared the fence and the paths to the posts. It left out the paths between relays, which set their steps of power and who takes whose turns.

**Fix.** It also compares every path between two fixed stations, with its loss and direction, and the kind of channel. If they differ, the verdict is `inconclusive`.

**Test.** `meshes_with_other_links_between_their_relays_get_no_pass`, which failed before the fix. Its control blocks a link between two rovers, and passes.

**Cost.** Such a pair can be judged only from its real taps.
