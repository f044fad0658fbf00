# An order with no key was still offered if its station died just after refusing it

**Found by** [an earlier fix](order-sent-again-was-another.md), which left it.

**Cause.** After 20 s the station said `not-saved`, and withdrew the order. The write that held the order could land, and the one that withdrew it need not.

**Fix.** Any write that has begun may land, so no refusal after it is safe. The station first waits for another write, and refuses if that does not come. Only then does it take the order, and it
answers when that is saved, however long it takes. A client that gives up has had no answer, which promises nothing.

**Inputs.** `not-saved` has always said that an input may count even so. But it advised sending the input again with its key, also to a client that had none. The message and the manual now say not to.
The same cure would double the syncs of every input with no key, and those hold up votes.

**Test.** `an_order_with_no_key_stays_refused_though_its_station_dies_after_one_more_write`, which fails without the fix.

**Cost.** One more save for an order with no key.
