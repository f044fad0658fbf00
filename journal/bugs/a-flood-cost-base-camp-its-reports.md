# A flood cost base camp its reports

**Found by** independent tests of base camp and of speed.

**Seen.** Past a flood of 1,500 m the worst-placed rovers read 12 to 72% of the reports, and base camp may be one of them. A flood on the centre could lose all of a run's.

**Cause.** All reports made one text, which one proposer launched and the relays spread in order. A slow place cut off the text's end, and with no proposer there was no text.

**Fix.** The reports are [exchanged](../exchanging-the-reports.md), with no proposer and no text. A flood, or too few frames in any direction, brings the retry.

**Cost.** A rover listens to the whole exchange, since it cannot know that it has all. The window is 1.7 s shorter.

**Tests.** `base_camp_reads_every_report_at_either_end_and_past_a_flood` and `poor_links_bring_the_window_s_retry_whoever_is_on`.
