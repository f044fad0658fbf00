# Stations that had missed an epoch never caught up

**Found by** an independent test of stress at the customer's size, by a model, as `stragglers-never-catch-up`. With 800 rovers, 5% failing and a change in every run, 170 sound rovers were out by run 14.
An independent test of the core found `sleeper-never-catches-up-an-epoch`: a rover that was switched off between runs stayed in its old epoch for all of 30 runs.

**Causes.** A station that was away catches up from the notice, and four things stood in its way.

1. A notice brought about 1,500 bytes a run, and far less on a short fence. An announcement grows with each station that has been shut out, and each new epoch makes the pieces so far useless.
2. The notice comes at a run's end, and had only the epoch in force. With an epoch in every run, even a station that got all of it was one behind again at once.
3. The pieces were kept only in memory.
4. Only listeners spoke in the notice, so a guard between two floors never heard it. We found this one by reading.

**Fix.**

1. The notice is sized for the roster's fullest announcement, up to 8 KiB, as heard at the end of a fence.
2. The last notice before an epoch carries that epoch. A short announcement now travels beside the one before it, so with a change in every run it reaches the relays a run early.
3. A station notes its pieces in `state/notices` at each deadline.
4. Every fixed station speaks in the notice.

Retired hardware can read the notice. If each relay sent the next epoch as soon as it had it, a thief could see where it had entered the fence. So relays send it only once the root has it, which they all learn in the naming.

A longer notice must not move the runs of a fleet that is upgraded. So it takes at most the time of one save, which ends it by the old deadline, and none that would change the period.

**Tests.** `crates/sim/tests/sim/notices.rs` has the first and the fourth cause, and the bound. `tests/epochs/stragglers.rs` has the second and the third, on processes. The test of each cause failed without its fix.

The same stress then committed all 21 runs, of which 6 had aborted. It left out 8 sound rovers at most, and 1.2 on average.

**Cost.** About 35 ms of air for 800 rovers on the reference radio, and a new layout of frames.

**Left.** An announcement of over 8 KiB takes two notices at a fence's end, and one of over 16 KiB does so everywhere. So does a shorter one on a slow radio, or in a period that the run fills. Such a station catches up in the first gap of that many runs between two epochs.

**Not taken.** A station could keep the delivery's frames, and open them once the notice has brought their keys. But a radio does not receive frames whose sync word it lacks.
The notice could carry differences from earlier announcements, but no relay knows how far behind its hearers are, and a rover may not say.
