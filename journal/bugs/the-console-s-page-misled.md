# The console's page misled

**Found by** an independent look at the pages in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A double click cleared two emergencies | The second slid under the pointer | A Clear that has moved takes no click for 1.5 s, and no Clear takes a second click |
| Thirteen missing rovers blamed a relay 2.3 km away, or one that was running | The hint named the first relay that fell silent in that run | It names the nearest, and only if the rover last reported beside it or on unserved floor. One that may be cut off is not named |
| The form emptied on an order that was too long | The gateway answers before the station has seen it | The form asks again for up to 3 s, and keeps the text on a refusal |
| An open order left the list, and texts were cut | The list had the last 20, of 160 characters | It keeps every open one, whole |
| With the gateway stopped, a heading was empty, Clear said nothing, and the banner covered a sender | Each was written for the calm case | They say "Not known now" and "did not answer", and the banners stack |
| Base camp's own urgent order raised an alarm, and others' orders were listed as for it | The inbox did not look at either end | One from the page itself is cleared as it comes back. A first fix left out all of the gateway's rover's, which hid a call for help from a field rover's own console, as two independent checkers showed. The list names the addressee |
| A selection or the focus was gone after 3 s | Each part was replaced whole | Only what differs is changed |
| A changed secret read as silence, a reader had no way to log in, and a withheld position was "not known" | The page did not tell these apart | It does, and `/login` asks for the operator's secret |
| A key such as `x;=1+1` could become a formula, and escape codes reached a terminal | Only a cell's start was guarded | So is what follows a semicolon, and a terminal gets escapes as text |
| "A quorum is 38 of the 30 rovers", "-0 m" and "1 stretches" | Wording | Mended |

**Tests.** `crates/gateway/tests/console.mjs` in Chromium, and `a_missing_rover_points_only_to_a_silent_relay_that_is_near_it`.
