# An old image left inputs `unknown`

Four seasons of 0.14.0 ended with `unknown` after an old image. Played again, three did: a seed does not fix the races.

## An image that had gone back dropped what it took next

**Seed 916100000.** The image was from before a longer period. It counted runs in its old calendar, heard of the epoch, and went back. It then acknowledged three inputs, restarted, and dropped them at its gap, though it had kept its log.

**Cause.** At a gap, the log gave up an unproven date if *its own* clock had once been past that. But only the row's writer can have had the input early, and the row says whether it may have.

**Fix.** Only an early row makes the log give up such a date. The test is `an_image_that_has_gone_back_keeps_what_it_takes_from_then_on`. Our first version of it passed without the fix, since a commit proves the dates of the start that gave them. It takes a restart.

Going back gave up such dates too, so an input that the image took *before* it heard of the epoch is still dropped, and listed. We tried to keep its date, brought back to the true time. Every ledger test passed, but seed 1409 of `search --machines --stations 4 --runs 16` then counted an input that had been called `lost`. That change is the commit before the one that took it out again.

## One client heard `counted`, and another `unknown`

**Seed 916100021.** The input was taken during a recovery and counted, and then an image was put back. One client had asked in between, so its receipt named the row's term. The other resumed from the first receipt, which had only a salt, two changes old. Both answers were true.

| Option | Verdict |
|---|---|
| Follow a salt through more changes | Each step adds a chance of 1 in 65,536 that a lost input is called `counted`. And skipping a salt is how a start shows that it has dropped an input |
| Append the input to the log as counted | A receipt has only a digest of its field and amount |
| **Save what a receipt has proven, by the input's number and key** | Chosen. A bare repeat of that key then counts once too |

So once any client has heard `counted` after the loss, all do, until the store is lost again. One that asks first can still hear `unknown`, as can one with no receipt if `counted` was heard only before the loss. The test is `what_one_client_s_receipt_has_proven_is_told_to_a_client_with_an_older_one`.

## A restored gateway

**Seed 916100015.** A gateway's state was put back while its rover recovered from an image. It could then date the queued input only by its backup, which lay within the watermark. The rover's answer was right.

## Played again

With these fixes, no client of a station heard an `unknown` in the four seeds that the judge finds no cause for. The seasons' changes of the fleet differ by now, so those are not the same histories.

## A spare's date hid a counted sending

Checking those fixes, seed 2268 of the same search failed, and it fails on 0.14.0 too. A correction was counted in epoch 3, and its client then tried a spare, which dated it to an earlier run of epoch 4. The client kept the date with the earlier run. No row of epoch 3 covers that, so after a lost log the answer was `lost`.
A client now keeps the earlier run and the earlier epoch. The test is `a_spare_s_date_does_not_hide_a_sending_in_an_earlier_epoch`.

## An image's date made a correction too old

In season 150000108 a correction was put off, its rover was put back to an image from the season's start, and it was refused as being of the season before. Its client had swapped its date for the image's, which was earlier since an image is sure only of an old run.
It now does so only if the clock itself is behind its date. The test is `a_correction_keeps_its_date_at_an_old_image_…`.

## The promise's list is longer

0.14.0 listed four causes of `unknown`, and said that known bugs fall outside that list. The list now has those causes too, so that it is whole. That fixes none of them, and they stay among the known issues. One cause is new: a gateway that has lost a date now says `unknown` where it could count twice.
