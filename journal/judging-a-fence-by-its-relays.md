# A fence is judged by its relays

**The problem.** `provision` read a fence's settings and never its relays. It took a canyon with all 22 guards left out, and refused a fence of `--bears 0.05` that hid better than the default. Retiring every guard drew no word on hiding.

**What is measured.** `Terrain::exposure` finds, in each cell, the place where the fewest failures leave a post alone with rovers. These are the times in 300 runs that this happens to one of 50 posts, with 5% of the relays losing power in each run. The posts hear 0.9 and 0.8 as far as a rover. "As built" is the worst of nine draws with every relay up to 5 m out.

| Fence | Relays | As planned | As built | Half of its guards gone | All gone |
|---|---|---|---|---|---|
| 6 km, default | 71 | 0.004; 0.20 | 0.006; 0.20 | 0.12; 2.5 | 0.15; 0.90 |
| 6 km, `--bears 0.05` | 54 | 0.002; 0.13 | 0.004; 0.16 | 0.12; 2.8 | 0.12; 2.3 |
| 30 km, default | 279 | 0.001; 0.05 | 0.001; 0.09 | 0.003; 4.4 | 0.16; 3.2 |
| 30 km, `--reach 1000` | 322 | 0.004; 0.24 | 0.042; 0.27 | 0.08; 3.9 | 0.08; 2.3 |
| 30 km, `--deaf-posts 5` | 293 | 0.003; 0.32 | 0.006; 1.07 | 0.88; 34 | 0.08; 0.16 |
| 30 km, `--reach 2000 --colours 16 --bears 0.05` | 209 | 0.008; 0.17 | 0.008; 0.89 | 0.87; 37 | 0.04; 1.0 |

Fewer guards can score better, since the rule then keeps cells shut. That is lost floor, which `plan` reports by itself.

| Option | Result |
|---|---|
| The placer's old check: ordinary posts bared over 0.1 times | Blind to guards. With none, the fences above score under 0.02 |
| Only posts at 0.9, over 0.02 | Takes the default with half of its guards gone, and refuses four of nine honest builds of `--reach 1000` |
| The placer's own aim at both, with no slack | Refuses honest builds too. A few metres make one cell thinner by one cover, which is worth 0.04 or 0.75 |
| **Both, with room for one such cell and not two: 0.06 and 1.2** | Takes 25 muffled fences with `k` over 1, and all 225 builds of them. Refuses every fence above with half of its guards gone, and all but the last with none |

One function, `Terrain::leak`, holds those limits and the old one. `provision` refuses by it, and `plan` and `fleet move` add guards until it is content, so what one refuses the other mends. It takes 0.1 s for 279 relays.

**What is still read from the settings.** The plain rule, a `k` under 3 and a margin too small for rough ground. Those decide which cells the stations open once relays are down, so no measure of a whole fence on flat ground shows them: `--k 2` scores as well as the default.

**Changes.** A thief must be shut out whatever that does to the fence, and nothing tells a theft from any other retirement. So an epoch that takes hardware away only warns, as does each `fleet` command. The warning names the thinnest cells. An epoch's scenario keeps a stolen relay's place for its spare, so `plan` and `audit` would have judged a fence that no longer stood. They now read the roster beside it.

**What it leaves out.** Pairs of deaf posts, which `audit` measures.
