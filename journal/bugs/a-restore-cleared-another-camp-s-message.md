# A restore cleared another camp's urgent message

**Found by** an independent test of base camp at full size. One camp sent another an urgent order from its console. When the second restored the first's backup, the message left its list, and nobody had cleared it.

**Cause.** A console raises no alarm for its own order, and saved that as a clearing. Clearings merge.

**Fix.** It saves what happened: that the order came from its sender's console. That hides it only at a gateway beside the sender.

**Test.** `test_a_restore_clears_no_message_that_another_camp_s_console_has_sent`.

**Cost.** A camp that is restored beside another rover shows its earlier orders as urgent, until someone clears them.
