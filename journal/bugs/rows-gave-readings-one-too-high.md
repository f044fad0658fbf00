# The rows gave readings one too high

**Found by** the first play of [the season](../a-season-on-real-processes.md).

**How it showed.** `GET /v1/rows`, and so the gateway's `rows` topic, gave a reading of 7 as 8, and one that was never set as 0. Results, the status and a report's `counted` were right. Tallies, `priority` and `site` were right in the rows too.

**Cause.** A field that can be unset is stored as its value plus 1, so that 0 means unset. Every other reader converts that with `shown`. `Node::rows_of` handed out the stored values, and no test read rows with such a field.

**Fix.** It calls `shown` too.

**Tests.** `the_rows_give_each_reading_as_its_rover_s_report_does`. The season holds each row to its rover's report, and fails on 0.11.0.

**Cost.** A program that took 1 from those readings must stop doing so.
