# Less margin against deaf posts laid more relays

**Found by** an independent test of the placer, by a model. On 30 km, `--deaf-posts 3` laid 386 relays and the default of 3.25 laid 279.

**A wrong guess.** The forecast in `placer/odds.rs` has a branch for covers that pass the listener. But its least raise is 0.5 dB, so both margins take the same branch.

**Cause.** Two parts asked for different posts. The placer's last step adds a guard wherever two failures leave a post that hears 0.8 as far alone with rovers, whatever the margin. At 3.25 dB the listeners raise their covers for such posts, which costs no relay. At 3 dB they stop, the posts are bared 3,201 times in 300 runs where they were 38, and guards must fill each hole: 195 of them against 89. The listeners stay at about 190, since the muffle was never lowered.

| Option | Why, or why not |
|---|---|
| Let the last step follow the margin | The fence then fails [the check that `provision` makes](../judging-a-fence-by-its-relays.md), and saves no listener |
| Lower the muffle too | Cells would grow, but that check would refuse the fence. Not built |
| Lay both, and keep the smaller | Twice the time, for a fence whose rule hides less |
| **The muffled rule never has less than the default** | It is in the design, before any placer sees it, so it holds for another placer too. Less margin gives the very same fence |

**What is left.** Above the default the search's noise outweighs a small step: 3.25, 3.5, 4 and 5 dB lay 279, 278, 273 and 293 relays. Only trying every wider margin would make that strictly monotonic, and that would change the default fence.

**Test.** `less_margin_than_the_usual_lays_no_more_relays`.
