# The hiding scores of 0.10.0

The README's scores came from four commits, and one column was from 0.2.0. `benches/hiding` now holds every command. Each row was played once on `bab9f19b`, with seeds and sizes fixed beforehand, in 135 minutes of CPU.

| Row | Seed | Pairs | Posts at random: median (worst) | The best placement | Runs that bare a rover, at most |
|---|---|---|---|---|---|
| `default` | 10200 | 20 | 50.0 (50.0) | 50.0 (50.0) | None |
| `power` | 10300 | 72 | | 50.0 (50.0) | None |
| `strays` | 10400 | 72 | | 50.0 (50.0) | 34 of 72,000 |
| `places` | 10500 | 5 | 50.0 (50.0) | 85.0 (97.6) | 59.7% |
| `deaf-95` | 10600 | 5 | 50.0 (50.0) | 50.0 (50.0) | None |
| `plain` | 10700 | 3 | 50.0 (50.0) | `holes` 50.4 (50.9), `thin` 50.2 (51.4) | None |
| `plain-power` | 10800 | 5 | | 50.6 (51.4) | 7 of 5,000 |
| `plain-places` | 10900 | 3 | 50.0 (51.2) | | 0.9% |
| `plain-deaf` | 11000 | 3 | | 100 | All |
| `alone` | 11100 | 5 | 100 | 100 | |
| `frames`, for 200 rovers | 11200 | 1 | | 51.9, and at most 53.8 | |
| `frames-holes`, the same | 11300 | 1 | | 51.2, and at most 53.1 | |
| `smooth` | 11400 | 3 | 50.0 (50.0) | 50.0 (50.0) | None |
| `rough` | 11500 | 3 | 50.0 (50.3) | | 2 of 3,000 |
| `deaf-80` | 11600 | 3 | 50.0 (50.0) | 51.1 (51.5) | 5.5% |
| `deaf-70` | 11700 | 3 | 52.4 (85.2) | 100 | All |
| `energy` | 11800 | 3 | 50.0 (50.0) | 52.0 (52.1) | |
| `capture` | 11900 | 1 | 100 | | |
| `alone-spread` | 12200 | 5 | 89.7 (91.1) | | |

[The manual](../docs/audit.md#pooled-runs) has `pooled` and `thief`, on seeds 12000 and 12100. The thief's 60% is 30 of 50 guesses, where the last audit had 20.

## Beside [the last audit](the-raised-fence-audited.md)

- **Rovers that leave the floor were bared almost three times as often.** The bound from 300 runs rose from 52 to 57, which is over 55. One run still scores 50.0. The old build was not played on these seeds, so we cannot say whether the code or the meshes did that.
- **Rovers alone score 100 at random posts, where the README had 87.** They now play the other columns' population, in which a quarter of the floor is empty. Over the whole floor they score 90.
- Under shadowing, random posts now heard bared rovers in two rows, `plain-places` and `rough`. They had heard none.
- Mapped hollows fell from 93 to 85, and random posts that hear 0.7 as far from 91 to 52. Pairs differ widely and few were played, so we claim no gain.

## Speed

0.9.0 (`3edaecf2`) and `bab9f19b` took turns three times on 32 idle cores of an AMD EPYC, with 800 rovers on seed 12401. Both laid 259 relays, and every play passed `check`. The ranges overlap for each command.

| Seconds of CPU | 0.9.0 | 0.10.0 |
|---|---|---|
| `generate canyon --winding --runs 3` | 1.99, 1.96, 1.96 | 1.87, 2.01, 1.97 |
| `plan --fence new --out` | 15.6, 15.6, 16.1 | 15.0, 15.9, 16.3 |
| `simulate --tap csv`, each of three runs | 1.27, 1.06, 1.04 | 1.06, 1.14, 1.26 |
| `demo` | 61, 65, 63 | 63, 65, 65 |
| `demo`, in wall time | 9.7, 9.3, 9.0 | 9.3, 8.9, 9.5 |
