# Margins against posts in hollows

**Problem.** Under 15% shadowing that belongs to places, a rival that has mapped the terrain scores 92.5. A hollow makes a post deafer to every cover, by 1.5 dB for one deviation, and 30 km has hollows of four. So we tried the margin that exists for deaf posts.

    quiet-mesh audit pairs --pairs 3 --train 200 --test 200 --seed 9340 --population stretches --posts slivers --shadowing 0.15 --shadows places

That was played on release 0.9.0. The relays are those of three other grounds.

| `--deaf-posts` | Relays | Median (worst) | Runs that bare a rover | At most, from 300 runs |
|---|---|---|---|---|
| 3.25, the default | 245 to 260 | 91.8 (99.0) | 94% | 100 |
| 5 | 293 to 297 | 50.2 (50.7) | 2.3% | 100 |
| 5, with 14 colours | Not counted | 50.0 (50.2) | 1.1% | 98 |
| 6.5 | 321 to 331 | 50.0 (50.0) | 0.25% | 76 |
| 6.5, with 16 colours | Not counted | 50.0 (50.2) | 0.25% | 76 |
| 8 | 367 to 369 | 50.0 (50.0) | 0 of 1,200 | Too few runs to say |

So 40 more relays hide one run, and it takes over 100 more before no rover is seen bared.

The default stays. With 5 dB, one ground took 0.98 s of air, and all three were within seven relays of the limit of 300. Other grounds need up to eight more than these at the default, so some would pass it. And the leak would still add up in a day.
A fleet on rough ground that can afford the relays should ask for 5 or more.
