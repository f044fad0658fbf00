# Raising the covers

**Problem.** The fence missed most of its required shares: 91% with a bad batch, 96.4% with a flood, 95.3% in hollows. The runs counted nearly all whom the rule served, so the rule was at fault.
Cells shut because a few dead neighbours left ground under fewer than three covers, and a place had only two listeners. Posts that hear a fifth less far also won, at 100%.

**Choice.** A listener that is short of covers muffles more, and its roll covers as much further (`dc0578bf`). Listeners stand closer, and the rule is exact for those deafer posts.

## Options

Regular rows on a straight floor, judged by the product's rule for posts 1.5 dB deaf. Each entry is the % served with 5% down / 14.5% down / 5% down and a flood of 1.5 km.

| Change | Muffle 11, 213 stations | Muffle 20, 230 stations |
|---|---|---|
| None | 99.5 / 94.7 / 96.6 | 99.8 / 96.8 / 97.3 |
| Choose the callers that leave the best covers | 99.5 / 95.2 / 96.6 | 99.8 / 97.1 / 97.4 |
| Four stand by, not five | 99.5 / 94.8 / 96.6 | 99.8 / 97.0 / 97.3 |
| Covers ignore listeners that are down | 99.5 / 95.3 / 96.8 | 99.8 / 97.1 / 97.7 |
| **Raises** | **99.6 / 97.5 / 99.5** | **99.8 / 98.2 / 99.7** |

On paper we had guessed that raises would gain little over a higher fixed muffle, and nearly left them out. With them, what is left is mostly floor whose every listener is down.

| Fewest stations in such rows, with raises | 8 colours | 9 | 10 | 11 |
|---|---|---|---|---|
| 99.4% with 5% down; posts 1.5 dB deaf | 225 | 200 | 183 | 173 |
| The same; 3.25 dB | 226 | 210 | 200 | 200 |
| 98.2% with 14.5% down; 1.5 dB | Over 310 | 275 | 250 | 221 |
| **The same; 3.25 dB** | Over 310 | 275 | 264 | **233** |

On winding ground the placer needs 252 to 264. We read "98% with a bad batch" as owed in every run of such a day, so the default misses the goal of 200. `--bears 0.05` laid 202.

| The audit: one pair of 300 rovers, 300 runs scored | Before, for 800 rovers | Now | Runs that bare a rover at the best places |
|---|---|---|---|
| Posts that hear 0.8 as far, at random / at the best places | 71 / 100 | 50.0 / 50.5 | 3%, so it adds up |
| 0.7, at random | | 53.0 | 13% at random |
| 15% shadowing that belongs to places | 50 / 99 | 50.0 / 52.7 | 7%, so it adds up |

**These did not hold for 800 rovers:** see [the later audit](the-raised-fence-audited.md).

## What it costs

- Four blocks of raises take 15 ms, besides the naming that two of them carry. A listener needs 11 dB of attenuation, not 2.75.
- A short fence has about half as many relays again, so a move of its ground takes more runs to announce. The audit of the cells is slower too.
- At first a raise was fixed for the run. A cover that failed in the contests then shut a cell for the poll, and a small fleet lost its run. So listeners ask again after the muster.
- One rockfall took all five callers of a row's last listener. It now has a sixth on its other side.

## A smaller k at a secret moment

On one winding ground k = 2, 1 and 0 took 264, 250 and 252 stations, and 0.91, 0.90 and 0.90 s. Deaf posts and the bad batch now set the count, and k hardly does.
With 5% losing power at the worst moment, the audit's best posts saw no rover bared in 900 runs, at k = 2 or at k = 0. That is too few runs to tell them apart.
A secret moment could buy at most those 14 stations, and would put the deadline minutes later. It does nothing against a failure that follows the roll call. So k stays 2. The secret moment was [built later](the-thin-fence-s-trade-offs.md).

## The bad batch, measured again

256 runs on 16 new grounds, with a tenth of the frames lost, counted 97.97% against the aim of 98. The rule served 98.1%, where the placer aims at 98.3% with slightly fewer down. A higher aim was not tried.
