# Hardware that was about to be replaced called its successor's input lost

**Found by** an independent test of the ledger's fixes, by a model, as `put-off-spare-counts-a-resent-input`. No release has it.

**How it showed.** A replacement was put off. The spare took a 5, the original was put back, and the client asked that. It said `lost`, so the client sent the 5 again. The spare added its own when it joined.

**Cause.** It came with [the fix for a postponed replacement](a-postponed-replacement-dropped-its-inputs.md). The original took any input that it lacked for one that its own disk had lost.

**Fix.** A station that a coming epoch shuts out says `unknown` instead, if the receipt is from no session that it knows and has no sighting. A spare has never recovered, so its receipts have none.

**Test.** `hardware_that_knows_of_its_successor_does_not_call_that_one_s_input_lost`.

**Cost.** Such a station also says `unknown` of an input that it took while it was recovering, and lost with its own entry.

An original that has not heard of the epoch [still says `lost`](a-postponed-replacement-dropped-its-inputs.md#what-is-left), as does one that is asked with no receipt.
