# A run alone names no input, just after a restart

**Found by** an independent test of the fates of inputs. A rover restarts and takes an input with no key. Its client drops the receipt and the `Fate-Key`, and asks by `first_run` alone. The answer is `unknown`, though the input counts. **This stays.**

Take a second history. The folder is imaged as the rover stops. It starts, takes another input with the same first run, and is put back from the image. Then it starts and takes the input of the first history. Its files, its row and the question are the same in both, but in the second the question may be about the lost input. `counted` would hide that loss.

Every acknowledgement has a receipt, and with that the answer is `counted`.

Releases 0.7.0 and 0.10.0 say `unknown` here too. `known_issue_an_input_with_no_key_has_a_fate_by_its_run_after_a_restart` shows it.

## With a key

A client asks by first run and key, and the log lacks the key. In one history this rover took the input and was put back from an image. In the other, a spare took it whose epoch this rover has not heard of, and has it counted once it joins. The rover's files and the question are the same. Release 0.10.0 said `lost`, which is false in the second, and a resend then counted twice. `an_input_that_a_log_lacks_may_be_a_spare_s_…` plays both. The promises had an exception for this, and it is now a listed bug.
