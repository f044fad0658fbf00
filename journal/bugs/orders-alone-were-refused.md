# A fleet with only `orders` was refused

**Found by** an independent test of the clients and the tools, by a model.

**How it showed.** `plan`, `simulate` and `provision` said that `input_bits` is 0, which is no setting.

**Cause.** Orders put no input into a motion, and a class needs at least one bit.

**Fix.** The class leaves room for one bit.

**Test.** `orders_need_no_other_algorithm`, with and without a fence.

**Cost.** Nothing.
