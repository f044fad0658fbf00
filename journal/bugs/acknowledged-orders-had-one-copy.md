# Acknowledged orders had one copy, and a doubt dropped them

**Found by** independent tests of the known bugs and of the operator's tools.

**How it showed.** A rover acknowledged "Injured, send help", and lost its store before the next run. The addition beside it was counted, and the message never came. Copying the folder to a new card, as the manual advises, turned every open order to `unknown` with no alarm.

**Cause.** The outbox was only in the store. The log's second copy had a list of the last 64 withdrawals and nothing else, so the code had to guess from an old store what a later one had done. It guessed "withdrawn", for urgent orders too.

**Fix.** The outbox is part of the log, and so lies in both files. The second list of withdrawals is gone, as is the rule that gave up all orders after a store was put back. A rover whose store is old drops the receipts that it owes, since it may no longer hold those orders.

A copy of the whole folder still cannot be told from a backup that was taken before a withdrawal. There an urgent order is offered again, and any other is given up with an alarm that lasts a day.

An independent test of upgrades then got `waiting` while the second file could not be written. Now a plain order is refused then. An urgent one goes out, and its sender is told `not-saved` and repeats it. With no key it could not, so that one is acknowledged, beside the alarm for the file.

**Not chosen.** Keeping plain orders on a copy whose last write is recent. A backup from the same period looks the same, and the checks of copied folders show that it brings a withdrawn order back.

**Cost.** Each change of the outbox is written twice. An urgent order that was withdrawn can come back from a copy.

**Tests.** `an_open_order_outlasts_a_lost_or_restored_store`, `an_urgent_order_outlasts_a_new_card_and_the_loss_of_either_file`, and the alarm in `a_copied_folder_offers_only_the_orders_that_it_has_taken_itself`.
