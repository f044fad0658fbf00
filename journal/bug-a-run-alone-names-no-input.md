# A run alone names no input, just after a restart

**Found by** an independent test of the fates of inputs. A rover restarts and takes an input with no key. Its client drops the receipt and the `Fate-Key`, and asks by `first_run` alone. The answer is `unknown`, though the input counts. **This stays.**

Take a second history. The folder is imaged as the rover stops. It starts, takes another input with the same first run, and is put back from the image. Then it starts and takes the input of the first history. Its files, its row and the question are the same in both, but in the second the question may be about the lost input. `counted` would hide that loss.

Every acknowledgement has a receipt, and with that the answer is `counted`.
