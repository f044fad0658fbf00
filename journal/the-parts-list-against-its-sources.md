# The parts list, against its sources

**The problem.** A fence that was built as `parts.csv` said aborted its runs. The list gave a low antenna only to listeners, and the stand-in has every station hear at a rover's height. By the project's own law a mast of 4.3 m gains 18.7 dB, so a guard heard relays from 5.5 km. With those links, 300 rovers were counted as about 175 in one run, and the next five aborted. An independent test by a model found that, and five figures that differ from the hardware's documents.

## Where guards hear

| Option | Why, or why not |
|---|---|
| Let guards hear from their masts, and time the waves for that | Speakers that share a slot would have to stand nearly four times as far apart. Not built |
| One antenna, with 18.7 dB of attenuation while hearing | Near a mast the loss is that of free space, so no one setting fits all distances |
| **A low antenna and a switch for every relay** | It is what the stand-in plays and the rule assumes. All relays are then alike, so a guard can become a listener |

The parts before the receiver lose 2.7 dB, which would make every listener deaf by a sixth of its range. A higher antenna would make that up, but takes short paths from masts off the law. So the list asks for that much more gain.

## The figures

| The planner assumed | The source says | Now |
|---|---|---|
| Power within 1 dB | The nRF54L15's data sheet, "Transmitter specification", gives -2 to 2 dB. **No source was found** for the LR2021 or the SX1262, which are assumed alike | Reach and amplifiers are for a radio that is 2 dB weak: `lr2021` reaches 268 m, not 308. The list has a power meter, since the rule still needs 1 dB |
| Even steps of 0.5 dB on the LR2021 | `Lora-net/usp` at 540bba0, `examples/radio_hal/lr20xx_pa_pwr_cfg.h`, has a row for each whole dB. Its register moves by 0 to 3 dB from row to row, and the table is marked as still to be updated | It stays at one power, and attenuators span all 56 dB |
| 9.9 dBm into the antenna is legal in Europe | The final draft of EN 300 328 V1.8.1, 4.3.2.3, lifts the limits on duty under 10 dBm e.i.r.p. | The law of path loss is for isotropic antennas, so its powers were radiated ones all along. The reach stays, and the list says that an antenna's gain counts |
| The attenuator loses nothing | [A PE43711 on its board](https://rfblocks.org/boards/PE43711-Step-Attenuator.html) loses 1.17 dB, and 0.33 dB for each GHz. It is 0.5 dB out at a setting of 30 | 2 dB at 2.4 GHz, 1.5 at 868 MHz, and two in a row. Their span of 31.75 dB is from memory |
| The switch loses nothing | The data sheet of the SKY13276-334 gives 0.7 dB, where 1.5 had been guessed | With both, `lr2021` needs an amplifier of 10.8 dB, not 4.1, and needs one in Europe too |
| A fix's error is 10 m | gpsd's `gpsd_error_model` sets `eph` to 19 m times the HDOP, or 4.75 m with corrections, if the receiver states none | Stations already use what gpsd states. `plan` now says which moves a fix cannot show |

No fence's reach changed, so no fleet's design does. Cables, and the noise that an amplifier adds, are still left out, and nothing was measured on hardware.

## What the report says

It said "Buy" and "Posts anywhere hear nothing". It now gives the condition, says that no known packet radio meets it, and asks the modem's own budget whether a serial line keeps the class's pace.

It also once said "about 2 days left" in a job of seven minutes. The estimate followed the latest pace of steps that are very unlike. It now follows the mean pace, and appears only once a fifth is done, so it is never over four times what has passed.
