# Planning the thin fence

**Problem.** [The placer](thin-fence-placing.md) lays one fence for one design. `plan` must also price choices, grow a fence, judge one as built, and replace those of earlier releases.
Figures are from a busy AMD EPYC, while the placer and the timetable were still changing, so compare them only within a paragraph or a table.

## Time

A search takes 6 s of CPU for 30 km, and the old `plan` laid a fence for each of twelve radios. Now a process remembers its last 32 fences, radios that cannot be bought borrow the planned one, and `--runs 0`
prices only the choices that were made. A full plan of 30 km took 111 to 135 s of CPU, and one of a basin of 8 km² took 505 s. One search still takes one core.

## Colours follow the floor's width

| A basin of 8 km², by colours | Stations | Air, s | Members of 800, all up |
|---|---|---|---|
| 12 | 190 | 1.30 | **723** |
| 16 | 160 | 1.53 | 796 |
| 20 | 156 | 1.78 | 800 |

The rule called all of that floor served. **Wrong guesses:** that cells were too crowded (twice the seats gave 725), and that two cells shared a caller (none did).
The third guess was that two near listeners' orders collide. Orders have since got slots of their own, but that alone was not tried on the basin.
More colours save stations there in any case, so a floor gets up to nine more, by the share of the ground within three ranges that is floor. That basin gets 16 colours and 162 stations.
**It still misses 5 of its 800 rovers with all up,** and the cause is not known.

## A slow radio has fewer

LoRa at SF5 took 86.5 s and 225 stations at 12 colours, 76.3 s and 245 at 10, and 67.6 s and 273 at 8. The limit is 75 s, so it gets 9: 71.9 s and 262.
At 12 colours it needs 18 more stations than a fast radio, since a rover drives 18 m in one poll. That allowance is taken from the radio alone, so that the places do not follow the roster.

## Growing a fence

`mend` adds one station at a time. A new fence can instead be **grafted** on: its stations by the new floor are taken, and its colours renamed to be freest at the seam.

| 3 km grown to | Mended | Grafted | Laid anew |
|---|---|---|---|
| 5 km | 46 | 58 | 41 to 43 |
| 12 km | 74% of the floor unserved | 100 | 91 |
| 30 km | | 212 | 204 |

So `plan` tries them in that order, and takes a later one only if it cuts the lost floor by 30%. A fence as built is left alone up to 1.2 times the allowed loss, or a crew's few metres would keep asking for relays.

## No region by default

Europe's limit took an LR2021 from 207 stations to 288. Making it the default would be legal everywhere, and cost everyone else 81 stations. So the default is the full reach, and the report says where that is not legal.

## A rover's energy

One played run gave 1.9 ms on the air, where four runs with faults gave 3.1, and twenty 3.3. Listening was 49, 56 and 72 ms. The test that holds `plan` to `simulate` found it.
`plan` now plays four, so it still understates the listening of a fleet in which a fresh 5% fail in every run.

## Old fences

They are not converted: a model had them serve 71 to 84% of their floor by the new rule, and their hardware lacks the reach. A folder is old if a program saved it with no `relays.rule`.
Earlier releases refuse unknown keys there, so they do not misread a new folder.
