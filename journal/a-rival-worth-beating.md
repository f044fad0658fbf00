# A rival worth beating

**Problem.** Against a schedule that leaks nothing, every classifier scores 50%, the useless ones too.
The only evidence of a rival's strength is what it does to planted leaks.

## No one kind of feature is enough

scikit-learn's logistic regression on one group of features at a time. Two canyons of 128 stations, 150
runs of each to train and 250 to score, % right:

| Planted leak | Frames at each post | Gaps | Coincidences | Bytes |
|---|---|---|---|---|
| `aloha` | 100 | 100 | 100 | 51 |
| `mixture` | 49 | 52 | 100 | 53 |
| `turns` | 50 | 74 | 51 | 49 |
| `late` | 97 | 97 | 80 | 52 |
| `clear-byte` | 47 | 44 | 52 | 100 |

## No one classifier is enough

200 stations, 500 runs of each to train and 1,500 to score, in the first full pass:

| Leak | Logistic | Screened | Trees | Likelihood ratio |
|---|---|---|---|---|
| 1% bias at one post | 51.1 | 54.7 | 51.1 | 51.6 |
| `turns` | 86.6 | 91.5 | 88.9 | 91.1 |
| Fading receiver | 90.4 | 91.3 | 90.6 | 70.2 |

The two usual models all but miss the bias: it is one feature in a thousand. Keeping only the features
that stand out in training finds it.

## The likelihood ratio

The exact likelihood under the design is the same for both meshes, so an attacker built on it guesses
blind even when the code is broken. Instead this one knows each post's earshot in both meshes and
regresses the measured differences on simple functions of them. It went wrong twice:

- On `mixture` at 64 stations it scored 50.7% where screening scored 57.3%. The 256 byte-value counts
  all follow the number of frames, so treated as independent they add up as one loud noise. They are
  now shares. With that, and a less similar second canyon, it scored 97.8% and screening 97.7%.
- On the fading receiver it scored 70%, above. That leak follows distances, not earshot sizes, and the
  regression threw it away. It now adds the unexplained rest, shrunk by its own James-Stein factor.
  In the next full pass it scored 93.7% where the best scored 94.6%, and was the best on the 1% bias.

## Controls that were not controls

- **Late frames.** I first made a random 5% of stations late in each run: 51.2%, not caught. A post
  loses 1/k of its rate with a probability proportional to k, so its mean loss is the same in every
  mesh. Real slowness sticks to the same machines. With every twentieth rover slow: 95.7%.
- **Quiet on abort** passed the audit at 50.7%. It asked each station for its decision after the guard
  slot, when the round is already closed, so both meshes went quiet. It now asks a block earlier: 100%.
- **Two generated canyons** of 64 stations had earshots of 10, 10, 22, 10 and 11, 10, 22, 12. The suites
  now take the least similar of eight.

All three would have gone unseen had the suite not stated the verdict that it expects of each case.

## An attack that was too weak to keep

`audit pooled` first took `--posts random` and `--posts clusters`. At 200 stations it found a chokepoint
30% and 20% of the time, against 22% for chance, and printed a pass. The same posts tell two canyons
apart every time, and the attack built for them finds chokepoints. Eight training fleets and a sum of
coincidences for each post are simply too little. A pass from a rival known to be weak misleads, so the
option went.

## Where the controls live

They are probes that rewrite plans and frames in the simulator, in the audit's own crate. A flag in the
core would have been shorter, and would have shipped every one of these leaks in every rover.
