# Three rules for old epochs that stay in the core

**The problem.** Old data is to be converted once, in `crates/upgrade`, so that the core knows only today's. Three rules about epochs looked like exceptions to that. We tried to move each, and none can go.

| Rule | Why the door cannot convert it |
|---|---|
| `first_fixed_voters` chooses the relays to whom rovers pass the vote | That step is a commit, and not a fact on a disk. It is also today's way for a fleet with no fence that is given one |
| Empty `Ancestors` match any parent | Announcements of 0.10.0 and before name none, and are signed. A station cannot add a parent, and one that guessed could differ from its neighbour. A beacon still repeats such an announcement until the fleet's next change |
| A station may have no `courier` | Release 0.1.0 gave stations no key for announcements. There is nothing to convert until an epoch by hand brings one |

Refusing such folders would delete the last two, but every release's data must open.

**What did change.** A change's `first_run` is `not_before` in the code, since an epoch that goes over the air also waits for a commit. Files, JSON and options keep the old name.
