# The thin fence: muffled listeners

The fence of 0.7.0 takes 1,902 fixed stations for 30 km. Models put a thin one at 270: stations reach 1,500 m, covers are measured to stop just
short of each open listener, and the listener invites the rovers that reach all of its hole. Call that the **plain** rule. It is `Design::reference(k)`, first built at `a872d5b2`.

Built, it takes 269 stations, and has the models' weak spots. Posts that hear 5% less far win in pairs. A post in the hole hears rovers whenever three callers
die, about twice in 300 runs, as in 0.7.0. And 0.5 dB of upward drift jams every listener. All three come from one fact: covers end at the listener, so every margin is zero there.

## The choice

An open listener leaves its step attenuator in the receive path, and so **muffles** itself by 2.75 dB. Covers go 2.25 dB, or 17%, past it. A post with an ordinary
receiver then finds no hole. The listener hears rovers only to 206 m, but the hole had already cut invitations to about 220 m, so that costs few listeners.

The saving is in guards. Covers from the listeners 1,000 m up and down the floor now overlap to 600 m off it, so they do most of the guards' work. Callers are not needed either:
where a post hears nothing, it does not matter who speaks.

`Design::default()` asks for two things at once, and checks both exactly. For ordinary posts any two stations may fail after the roll call. For posts that hear up to 10% less far, none may.
That is more than the plain rule promises, for any post.

Figures are from `cargo run --release -p quiet-mesh-scenario --example thin_fence`, on a straight floor of 30 km by 100 m with 5% of stations down and a survey within 5 m.
Counts are the fewest that `search` found to serve 99%, judged on seeds that it had not used. They include the ends, and differ by about 3% between searches.

| Stations, by colours | 6 | 8 | 10 | 12 | 14 |
|---|---|---|---|---|---|
| Plain, k = 2 | | 311 | 282 | 269 | |
| Plain, k = 1 | | 255 | 238 | 230 | |
| Plain, k = 0 | | 202 | 193 | 187 | |
| **Muffled, k = 2** | 317 | 254 | 210 | **195** | 193 |
| Muffled, k = 1 | | 224 | 207 | 194 | |
| Muffled, k = 0 | | 216 | 204 | 192 | |

| One change, at 12 colours | Plain | Muffled |
|---|---|---|
| None | 269 | 195 |
| k = 3 | 304 | 200 |
| Two callers | They are needed | 201 |
| Covers back off, against drift | 302, for 0.25 dB | It has 0.5 dB |
| No allowance for deafer posts | It has none | 154, with almost no guards |
| Posts hear 5% less far, with two gone | 409 | 196, in place of 10% with none gone |
| 10% less far, with one gone; with two | 575 with two, at 14 colours | 234; 264 |
| 15%, 19% and 34% less far, with none gone. `muffle` is 14, 17 and 29 | | 212, 227, 279 |
| Steps of 0.5, 1 and 2 dB, by `with_steps_of` | | 202, 220, 258 |
| Reach 1,000 m at 8 colours; 750 m at 6 | | 264; 374 |
| A survey within 15 m | | 198 |
| Rovers travel 10 m in a block, not 1 | | 213 |

## Lost power

`failing` takes the best place in each cell, and counts how often one of 50 such posts is bared in 300 runs while rovers can be told apart there. In each run 5% of stations die:
all inside the watched block; or at any moment of air time ten times as long; or at any moment of ten minutes, which is all that a run at a secret moment leaves to a failure that does not listen.
The count is worked out from the covers over each place. No frames are played, and 0.7.0's audit found about 2.

| Rule, stations | Worst moment | On air | Secret moment | Worst moment, posts 5% deafer; 10% |
|---|---|---|---|---|
| Plain, k = 0, 187 | 950 | 93 | 0.12 | Every run |
| Plain, k = 1, 230 | 42 | 0.4 | under 0.001 | Every run |
| Plain, k = 2, 269 | 2.1 | 0.002 | under 0.001 | Every run |
| Plain, k = 3, 304 | 0.09 | under 0.001 | under 0.001 | Every run |
| **Muffled, 12 colours, 195** | **0.01** | under 0.001 | under 0.001 | 0.12; 180 |
| The same, laid for k = 0 or 1, 192 to 194 | 0.01 | under 0.001 | under 0.001 | 0.14; 150 |
| Muffled, 10 colours, 210 | 0.09 | under 0.001 | under 0.001 | 7.5; 100 |
| Muffled, 8 colours, 254 | 0.36 | under 0.001 | under 0.001 | 7; 14 |
| The same with k = 1, 224 | 7.2 | 0.06 | under 0.001 | 98; 110 |
| Muffled, `deaf_k` 2, 264 | under 0.001 | under 0.001 | under 0.001 | under 0.001; 0.07 |
| Muffled, no allowance, 154 | 0.38 | under 0.001 | under 0.001 | 6; every run |

**So k stays 2.** At 12 colours a smaller k saves three stations. At 8 it saves 30, and is safe only at a secret moment, which does nothing against a failure that follows the roll call.
A secret moment would still help against posts 10% deafer, where it turns 180 into 0.02. It is not built.

## Deafer posts

From `rough`: the chance in % that 50 posts learn anything, at random on the floor / in pairs within 30 m of listeners. No station fails after the roll call.

| A post's range, over a rover's | 1.5, 1 | 0.95 | 0.9 | 0.85 | 0.8 | 0.7 |
|---|---|---|---|---|---|---|
| Plain, 269 | 0 / 0 | 4 / 52 | 72 / 100 | 94 / 100 | 99 / 100 | 100 / 100 |
| Muffled, 195 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 7 / 97 | 59 / 100 |

**The weak spot is moved, not closed.** A rival who puts 3 dB of attenuation on pairs of posts beside listeners still wins, where 0.75 dB did before. No fence of this kind can stop that: a deaf
enough post hears only its nearest rover. Each further decibel of allowance costs about 20 stations. The fence of 154 was not chosen because it has no allowance, and bares posts 40 times as often.

## What it costs

- The listener needs a receive attenuator in calibrated steps, and the channel a receiver's hearing in each slot. That any real radio can do this was not checked. Without one, use the plain rule with `backoff`.
- Covers are up to 1.7 times as strong.
- Like the plain rule, it takes a transmission to be heard or not. Where powers add, or the stronger frame is decoded, neither is known to hide.

## An answer proves its own cover

The models took each radio's full range as known, and shrank each cover by the survey's bound. Here a station answers the roll call at the lowest step that reaches the listener, and names
its cover's step. The cover's size follows from a frame that was just heard, so a stale measurement or a weak amplifier cannot make it count for too much. The survey's error then only
turns the cover a little about the listener, which is why 15 m costs three stations.

The price is that a whole step is lost from each cover, where the models lost half a step and 10 m. At 0.25 dB those are equal: 269 stations against 270. At coarse steps the plain rule does worse than its model.

A cell takes 14 µs to build from 24 stations, and 0.4 µs to decide for each set of them (`speed`, one core of a shared server).

## The check

`TRIALS=10000 cargo test -p quiet-mesh-core --test thin hiding -- --nocapture` draws designs, rows, basins and borrowed blocks, with every survey at its bound. It found no leak in 4,679 open cells.
Ten controls break one rule each, and leak, and one more shows a sliver that sampling misses. Posts that hear further than a rover are outside the proof. At 1.1, 1.5 and 3 times they found nothing in 687 cells of the default.

Two guesses were wrong. The control in which another cell takes its callers never leaked while only the callers that it truly chose fell silent, so the check now takes every station that it might choose.
And with no hole, nothing marked another open listener's place, so two could open 215 m apart and jam each other. The rule now stops short of them by name.

## To wire up

1. The channel: an open listener hears a path only within `range / ratio(muffle)` in a contest, and fully in a roll call. A plan's range must land on the ladder's step.
2. The block: roll call, probes, two answers from each station on the roll, the listener's word on what it heard, and the invitation. Only that frame invites. Keep the long call and the listener's law, which protect against deafer posts and hollows.
3. [Measuring](thin-fence-measuring.md) in every run, with `Gauges` kept on disk.
4. The audit: posts with a hearing of their own, in pairs, beside listeners and 400 to 460 m off the floor.
5. If no radio needs the plain rule, delete the callers from the rule and the carrier.
