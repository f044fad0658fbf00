# The thin fence: what gives the reach

**Problem.** A fixed station must reach six times as far as a rover. The steps of power took an exponent of 3.3, and `plan`'s reach 4 or 2. So that reach was 25.7 dB by one and 31 dB by the other,
and a mast that `plan` named would not have given the covers that the rule counts on.

**Choice.** One law, in `path_loss.rs`: the exponent is 3.3, pinned where the two-ray model has 250 m between antennas 0.5 m up. Height gains as in that model, down to the loss of free space.
Pinning it there leaves the output that a rover needs as it was. A radio's stated reach moves, by −13% to +23%. Taking 4 everywhere would have changed every figure of the fence instead. Neither was measured.

`Kit::of` takes a mast first, since that costs no energy and no region limits it; then the radio's own output; then an amplifier. Two things bound a mast.

- **A listener must not hear from it.** It would hear covers from further than any post does, and so push them away. It needs a second, low antenna and a switch.
- **Near a tall mast the loss is that of free space,** where a step changes a range by 2.9% and not 1.8%. So a mast is only as tall as keeps the law from 200 m out: 4.3 m at 2.4 GHz, and more than is needed at 868 MHz.
  A shorter transmission, as from two listeners that stand close, falls outside the law. That is not modelled.

From `fences kits`, for 30 km of winding floor. Draw is a station's mean while cells are open, and then the busiest one's. An amplifier is taken to radiate 30% of its draw.

| Radio, region | Mast | Output | Reach | Stations | Draw, mW | Crew's walk |
|---|---|---|---|---|---|---|
| `lr2021`, US | 4.3 m | 16 dBm, by 4 dB of amplifier | 1,500 m | 203 | 112, 197 | 75 km |
| The same | None | 30 dBm, by 18 dB | 1,082 m | 250 | 1,712, 3,338 | 94 km |
| `lr2021`, Europe | 4.3 m | 9.9 dBm | 974 m | 276 | 72, 74 | 101 km |
| The same | None | 9.9 dBm | 266 m | No fence | | |
| `sx1262-fsk`, either | 9.6 m | 6 dBm | 1,500 m | 203 | 141, 148 | 75 km |
| `nrf54l15-pa`, US | 4.3 m | 25 dBm, by 5 dB | 1,500 m | 203 | 648, 1,323 | 75 km |

Every kit also needs a step attenuator, of 23 to 50 dB: no radio spans the 56 dB from 30 m to 1,500 m, or has steps of 0.25 dB.

**Wrong guess.** I took one watt to be enough for 1,500 m. An LR2021 needs 9 dBm for 250 m, so that would take 35 dBm.

**Not checked.** One watt at 2.4 GHz in the US is from memory of FCC 15.247. Europe's 1% of an hour at 868 MHz is in `Region::most_duty`, but needs the run's length, so no kit is held to it yet.
The walk is a spanning tree's, improved by reversals, and knows no cliff.
