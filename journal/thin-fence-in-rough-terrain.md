# The thin fence in rough terrain

Models of the thin fence served 98.4% of the floor at 50% shadowing. The product's rule, at `df2fb873`, served 90%, and shut a cell in six.

The models' listener decided from the map, as if every live station had answered with the cover that it would have on flat ground. A real one hears only the stations whose paths
it can span, and each promises a cover that some lucky path to another listener has cut short. Taken as discs, those often do not close.

But under shadowing a cover is no disc. It reaches a place with some chance, and a place is bare only if a dozen covers all miss it. So the question was whether the shut cells hid anything.

## Options

Where the answers' steps disagree with the survey, let each cover count for more. The measure is the median deviation in dB, less a threshold that flat ground cannot pass, times a weight.
These are from `thin_fence rough` on 278 stations with `muffle` 3, in %: served / the chance that 50 posts on the floor learn anything.

| Weight, threshold | 30%, smooth | 50%, smooth | 30%, places | 50%, places |
|---|---|---|---|---|
| 0 | 95.8 / 0 | 84.5 / 0 | 93.8 / 1.3 | 84.5 / 6.7 |
| 0.5, 2 dB | 97.7 / 0 | 97.1 / 0 | 96.1 / 1.3 | 93.0 / 6.1 |
| 1, 2 dB | 98.4 / 0 | 98.6 / 0 | 96.7 / 1.3 | 95.2 / 6.3 |
| 1, 1.5 dB | 99.1 / 0 | 99.0 / 0 | 97.7 / 1.3 | 96.4 / 6.4 |
| 2, 2 dB | 98.8 / 0 | 99.0 / 0 | 97.4 / 1.3 | 97.1 / 6.5 |

They hid nothing. What tells is a post in a hollow, which hears all covers less well, and no listener can see that. The weight is 2. The threshold is 1.8 dB on the reference radio: 1 dB for unlike
radios, and the rest for steps and the survey. It is a median, so a few odd paths change nothing, and hiding on flat ground stays exact.

A setting that says "this ground is rough" was not built. It leaks for certain if it is wrong, and a fence crosses ground of both kinds. Nor was a denser fence tried for this alone.

## Figures

`impairments.shadows` has three kinds, which [the channel](../docs/channel.md) describes. A draw for each pair flatters a fence. Only `places` finds its weakness.

Each entry is from 32 new worlds with 5% of stations down, in %: served / 50 posts at random on the floor / 25 pairs within 30 m of listeners / cells in which the best pair of 200 such places tells.
A served share is good to about 0.2. No station fails after the roll call, and covers are measured without error.

| Fence, stations | 15%, smooth | 15%, places | 50%, smooth | 50%, places |
|---|---|---|---|---|
| Plain, k = 0, 187 | 98.6 / 0 / 0 / 0.1 | 98.5 / 0.6 / 4.2 / 13 | 99.1 / 0 / 0 / 0.4 | 98.1 / 6.8 / 11 / 30 |
| Plain, k = 1, 230 | 98.5 / 0 / 0 / 0.1 | 98.5 / 0.9 / 3.4 / 16 | 99.0 / 0 / 0 / 0.1 | 97.9 / 10 / 16 / 34 |
| Plain, k = 2, 269 | 98.4 / 0 / 0 / 0 | 98.3 / 1.1 / 4.5 / 15 | 99.2 / 0 / 0 / 0.1 | 97.8 / 12 / 17 / 31 |
| Muffled, k = 0, 192 | 98.9 / 0 / 0 / 0 | 98.8 / 0 / 0 / 0.1 | 98.8 / 0 / 0 / 0 | 98.0 / 1.8 / 1.7 / 7.8 |
| Muffled, k = 1, 194 | 98.7 / 0 / 0 / 0 | 98.5 / 0 / 0 / 0.1 | 98.8 / 0 / 0 / 0 | 98.1 / 1.7 / 1.1 / 6.7 |
| **Muffled, k = 2, 195** | 98.5 / 0 / 0 / 0 | 98.3 / 0 / 0 / 0.1 | 98.8 / 0 / 0 / 0 | **97.6** / 1.8 / 2.1 / 7.0 |

With `pairs` the default serves 98.8% and 98.7%, and no post told. At 50% with `places` it misses the aim of 98%. Listeners 195 m apart and guards 1,200 m apart, 214 stations, serve 98.3%.

**Under shadowing, hiding is a matter of chance.** A rival who can try places needs only one cell that tells. With `places` it finds one in about a thousand at 15%, and in 14 at 50%.
