# A rover that lacked the book gave a false reason for an abort

**Found by** an independent test of the core, by a model, as `gossip-wrong-abort-reason`. With no fence, 7 of 12 rovers had lost their stores and one more was away. Those 7 said `too-few-votes` in every run, and did not name the rover that was awaited. The others rightly said `too-few-disks`.

**Cause.** A station that met an entry with a newer book than its own concluded that it needed that book, and looked no further. Among rovers alone that is taken to mean that others have a motion.

**Fix.** It first asks whether a quorum of the entries would count on the newest book that they name. If not, the reason is `too-few-disks`. A fence's root, which said `fetching-book` until it had the book, does the same.

**Test.** `a_rover_that_lacks_the_book_also_names_those_that_are_awaited`, which was seen to fail without the fix.

**Cost.** Nothing. Which entries make a motion is as it was.
