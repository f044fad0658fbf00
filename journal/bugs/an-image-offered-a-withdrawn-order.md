# An image offered an order that had been withdrawn

**Found by** season 301002026. An order was withdrawn, and before any run had committed that, an image from between the two was put back. A client that was still delivering the order went on, and a run carried it.

**Cause.** The client's notes had the withdrawal. But it heeded them only if the station had no record of the order.

**Fix.** If the station still offers that same order, the client withdraws it again.

**Test.** `test_an_order_that_an_image_still_offers_is_withdrawn_again`.

**Left.** With no client, nothing knows of the withdrawal. Its sender was told `withdrawing`, and never `withdrawn`.
