# Three gains of a thief that stay

Each cure was weighed on paper only, and none was built.

| Gain | Cure | What stands in its way |
|---|---|---|
| A rover that is shut out reads later rosters in the notice | Encrypt the roster under the new epoch's keys | The forks of the key tree must stay open, and they show which leaves have changed hands. A roster under a new key also shares no bytes with the last, so [abridging](a-theft-in-three-runs.md) would have to work on the plain text, and be encrypted again |
| A stolen relay garbles sealed tallies | Sixteen check bits in each row | Every fenced run gets longer, by an estimated 0.1 s for 800 rovers. A fleet in the field would need a mark in its class, or its first theft would change the timing and could outgrow the period. That needs a new layout of announcements. The relay could still forge votes |
| The first theft after an upgrade from 0.9.0 takes five runs | Send the new key tree at the upgrade | Only the operator's key can make that tree, so the stations cannot do it as they upgrade. An epoch that changes nothing sends it, and is a step of that upgrade |
