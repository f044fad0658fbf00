# Hardware that came back judged a key by its own taking alone

**Found by** an independent test of the ledger's fixes, by a model, as `resent-input-called-counted-by-returning-hardware` and `returning-hardware-takes-a-counted-key-again`. No release has it.

**How it showed.** A key was lost with replaced hardware, and sent again to the replacement. If no run counted it there, the returning hardware called it `counted`. If one did, it called a repeat of the key `lost`, and the client had it counted twice.

**Cause.** It came with [the rule for replaced hardware's inputs](new-hardware-says-waiting-once-more.md). The first answer took the dropped taking for an earlier attempt that the disk still held. The second forgot that the other machine has keys of its own.

**Fix.** An attempt from the absence is not held. A repeat's receipt from before the other's last run is `unknown`.

**Test.** `a_key_that_both_machines_took_is_told_by_neither_taking_alone`, which fails without the fix.

**Cost.** A client that has only a repeat's receipt does not send such an input again.
