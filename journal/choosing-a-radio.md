# Choosing a radio

`plan` used to recommend the fastest radio, since a run took minutes. Behind a fence every radio fits the period, so speed decides nothing.

**Cheapest means least energy.** We had no prices that we could check, and a relay's battery is what a crew must carry. Rovers and relays share the air, so
they get one radio, by the sum of a rover's season and a relay's.

**Duty comes from a played run.** Counting a few blocks' plans was enough while plans followed from the key alone. On cells a rover falls silent
after its echo and sleeps once it has the table, so plans without cues say nothing. One run is played on the fleet's own radio, and each station's
share of each phase is carried over to the others' timings. Their turnarounds and steps of power change the fence's turns, so those are worked out for each.

**Too much range is a fault.** At 250 m LoRa needs −3 dBm, and the chip's lowest power is −9, which leaves no room for a short cover. Refusing such a
radio would have been wrong: an attenuator at every antenna restores the whole span. `plan` gives its size, and counts it toward the limits.

**The profiles were too kind.** `lora` had 20 ms of overhead where its preamble and header alone take 25.9. `sx1262-fsk` had 0.4 ms where a working flood allows
1.75. `lr2021` had its raw rate, which coding cuts to 1.95 Mbit/s. With its turnaround, a run on it is 3.5 times the reference radio's.

**A frame that is too long** used to be a line in the report, and every other command accepted it. The check is now in the class's own validation, and frames
shrink to the radio's longest first, so few classes fail it.
