# Choosing a radio

`plan` used to recommend the fastest radio, since a run took minutes. Behind a fence every radio fits the period, so speed decides nothing.

**Cheapest means least energy.** We had no prices that we could check, and a relay's battery is what a crew must carry. Rovers and relays share the air, so
they get one radio, by the whole fleet's season.

**Duty comes from a played run.** Counting a few blocks' plans was enough while plans followed from the key alone. On cells a rover falls silent
after its echo and sleeps once it has the table, so plans without cues say nothing. Until 0.3.0 one faultless run was played on the fleet's own radio, and each
station's share of each phase was carried over to the others' timings. That was wrong twice over, for 800 rovers on 30 km at ffbce8d:

| | Carried over | A fleet planned for each radio (c79da90) | `simulate` |
|---|---|---|---|
| Air on 802.15.4 | 7.9 s | 10.4 s | 10.4 s |
| A rover listens, on `lr2021` | 170 ms | 199 ms | 204 ms |
| The same on `reference` | 46 ms | 58 ms | 57 ms |
| CPU for `plan --runs 0` | 6 s | 41 s | |

Steps of 4 dB leave floor unserved, so that radio's fence has 616 relays where the table assumed 512. And a rover listens longer when relays are down. A correction for
each would have been a second model to keep true. Now the command's own planning is a function of the radio, and each row calls it and plays one of the trials that
count commits. The CPU is spread over a dozen threads.

I expected to need several runs a radio, since a first run has no book. One is enough: over three seeds it is 3% under four runs of `simulate` in listening, and 4 to 5% in sending.

**Large fleets** used to count duty on a piece of 500 relays. A rover's listening grows with the roster, so a piece cannot give it. A run of 10,000 takes one to four
minutes, which is too much for twelve. A relay's plan follows from the key alone, so every radio still gets its relays' figures, and only the fleet's own gets a rover's.

**A burst is not a row of slots.** The check counted consecutive slots, and found 0.7 ms. The standard ends a burst only at a gap, which makes a relay's whole run one
burst, and a rover's contest one of 60 ms. No fence keeps the limits from 10 dBm up. That exposed the next fault.

**Too much range is a fault.** At 250 m LoRa needs −3 dBm, and the chip's lowest power is −9, which leaves no room for a short cover. Refusing such a
radio would have been wrong: an attenuator at every antenna restores the whole span. `plan` gives its size, and counts it toward the limits.
But `lr2021` spans 250 m at 9.0 dBm, and the 1.5 dB that restore its whole span took it to 10.5 dBm, over the free limit. The old table hid this by taking the shortest
transmission from another radio's fence. Giving up the lowest 3.5 dB leaves the floor that is served the same to six places, since it only lengthens a rover's shortest frame from 22 to 29 m. So a fence is now
told its true span, if that is 20 dB or more, which is what the 802.15.4 profile has.

**The profiles were too kind.** `lora` had 20 ms of overhead where its preamble and header alone take 25.9. `sx1262-fsk` had 0.4 ms where a working flood allows
1.75. `lr2021` had its raw rate, which coding cuts to 1.95 Mbit/s. `lora` was raised again, to 29.3 ms, when a test tried every length: its payload grows in steps of five symbols, and a frame of 20 bytes overran its slot.
With its turnaround, a run on `lr2021` is 3.5 times the reference radio's.

**A frame that is too long** used to be a line in the report, and every other command accepted it. The check is now in the class's own validation, and frames
shrink to the radio's longest first, so few classes fail it.
A scenario's class was then checked before its fence was known, as if its rovers were alone. Their frames grow with the roster, so a fenced fleet could be refused for frames that it never sends.

## Sources of the profiles

| Figures | Source |
|---|---|
| nRF54L15 output, sensitivity, receive current | Nordic's datasheet |
| Its steps, and 40 µs to ramp up | Zephyr's radio driver. The rest of the overhead is an estimate for preamble, address and guard |
| nRF21540 output and currents | [Nordic's summary](https://www.nordicsemi.cn/blog/nrf21540-features-and-configuration-details). Its receive gain is left out |
| LR2021 steps, frames, time on air, transmit currents | The [`lr2021`](https://docs.rs/lr2021/0.14.0) driver, and Semtech's `Lora-net/usp` |
| Its sensitivity, 107 µs to switch, and other currents | Extracts of its data sheet |
| SX1262 times on air, and receive currents | Semtech's `Lora-net/sx126x_driver` and `Lora-net/usp` |
| Its overhead: 1.26 ms to set up a frame, and 1.75 ms in all for FSK | The Gloria flood in `ETHZ-TEC/flora-lib` |
| nRF52840 steps and currents | Its register description, and [a calculator](https://embedwise.pages.dev/calculators/nrf52-power-profiler) |
| `reference` and `wifi-54` currents | The ESP32-S2-WROOM datasheet |
| Bursts and gaps | The test procedure of EN 300 328 V1.8.1. The least gap of 3.5 ms was not checked against the standard |
| The law of path loss | Pinned to the two-ray model at 250 m. The exponent is an estimate |
| Turnarounds; lowest powers of the SX1262 and the profiles for comparison; transmit currents of the SX1262 and the bare nRF54L15; most idle and sleep currents | None: estimates |
