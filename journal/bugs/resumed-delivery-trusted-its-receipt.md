# A resumed delivery took its own receipt for the station's word

Found by independent tests of the clients and of the leads on loss, by models.

**How it showed.** With `--key K --receipt R`, `submit` said that a run had counted 500 where the key named 5
(`resume-with-another-amount`), said that a wiped station "already had" the input (`resume-says-it-has-the-input`), and waited for a
recovery that was not due after a full disk (`advice-after-a-full-disk`). A receipt that was used a second time, after its replacement had been
counted and a second disk lost, counted the input twice (`resume-twice-counts-twice`).

**Cause.** `Delivery::resume` only asked for a fate. It never showed the station the input, made an acknowledgement out of the receipt, and
took `lost` as leave to send, though an earlier process may have done so already.

**Fix.** A resumed delivery first sends the input as unanswered: since the receipt's run if that has no number, and otherwise since run 0, so that
the station takes nothing. Only the station's answer makes an acknowledgement. On its first `lost` it sends the input as unanswered since the
run after, which has the station rule out a replacement. `submit --wait` prints each new receipt.

**Tests.** `a_resumed_delivery_is_acknowledged_only_by_a_disk_that_has_that_very_input` and
`a_resumed_delivery_that_the_station_never_took_is_taken_at_once`.

**Cost.** Up to three more requests. Without `--wait`, a resumed `submit` on a wiped station now waits for the recovery, or exits 2. After two lost disks a
resumed delivery can end `unknown` where it used to send again.

**Not taken.** The change as a parameter of `/v1/fate`: a repeat already compares it, and also says whether the disk holds the input.

**Left.** Where no file has the key any more, another amount cannot be told from the first.
