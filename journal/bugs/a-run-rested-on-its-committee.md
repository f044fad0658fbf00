# A run rested on five relays that were named at its start

Found by independent tests of the core and of the brief's size, by a model.

| Case | How it showed | Cause |
|---|---|---|
| `known-11-break-after-the-naming` | None of 100 rovers committed | The committee was on the other side, and rovers had entered under its name |
| `known-11-committee-loses-its-majority` | The same, with 3 of 69 relays dead | Two deputies could draft, and no rover could save |
| `known-13-root-dies-in-mid-motion` | A third of such runs were lost | Deputies endorsed a motion at its first piece, and the only whole copy died |
| `deaf-deputy-stalls-fleet` | 0 of 60 runs committed | The name claimed a deaf deputy's book, so nobody handed one back |
| `weak-root-loses-runs` | 3,600 of 4,000 commits at 90% loss | One greeting made a relay the root |
| `rovers-beside-a-break-join-the-wrong-side` | 0 of 192 commits | A camp heard a guard across a break, and entered under that side's name |

**Fix.** The committee is gone. A quorum of rovers endorses the motion before anyone saves it, so any relay may draft, and a run has two attempts under two roots.
[The decision](../two-attempts-and-an-endorsement.md) has the options. A name tells only the root's own book. A relay that hears half of its links or fewer is the root only as a last resort.
All six cases then had every commit.

**Tests.** `roots.rs` kills the five central relays, and breaks the fence, before each block of a run in turn. It also has a bad antenna, for sending, hearing and both, and each central relay deaf in turn.
`guards.rs` has the rules that make a motion the only one, and each has a planted bug. The three deep model checks of the fence pass, with 3.1 million states.

**Cost.** For 800 rovers on 30 km the second attempt takes 383 ms, and the endorsement 88 ms. The cells open a third time, so a relay that loses power has one more poll to spoil.
