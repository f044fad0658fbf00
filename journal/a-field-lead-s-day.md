# A field lead's day

A model that had written none of base camp ran a fleet from the manual. It kept its own list of what was sent, and compared that with the exports, MQTT, the metrics and `rovers`. It also read the gateway's code, to choose some faults.

The fleet had 22 rovers and 16 relays on 1 km, with two gateways and Mosquitto. Reports had 2,000 bytes, so a record of 64 KiB is 33 of them. Most was played on cc26e528, and the mends were tried on 709a6a8a.

## What held

| Played | Result |
|---|---|
| Three days of 35 to 50 runs, with two random faults drawn for each: kills, pauses, lost and old stores, cuts, breaks, shifts, and lost or restored gateways | All 1,128 records were whole and in order at one gateway or both, and at the broker. One came twice there, as the broker restarted. Every tally was right |
| Reports switched on, a theft, a replacement, a season, an added rover, longer reports and an epoch by hand | Each record arrived, or its rover answered `shut-out` or `unknown` |
| Twins with no base camp, with one and two senders, and with two and 22 senders, for five runs | 44 posts heard the same 695,255 frames, by slot and length. With a relay down, 16,795 differed |
| A search of every station's folder for others' records and positions, in plain bytes | None. The same search found them in a history |

## What failed

| Fault | Now |
|---|---|
| With no fault, one gateway had none of 20 records of the other's rover, 30 runs after the last | It has all within 10 runs of the last. After lost histories it took between 28 and 53 |
| A record's damaged file was dropped with no alarm | The console shows `lost-records`. If the whole of `identity/records` is lost, only a key's fate tells |
| `submit --record` with no key asked to be repeated, and that made a second record | The key is the data's hash |
| A change that ended reports also ended the gateway | It raises an alarm |
| A gateway that started before its restore, as the manual said, had a rover send 1,024 records again. A new one waited 28 runs, and an alarm said that the whole history lacked some | A restore brings the assemblers of rovers that have delivered nothing here. It waits 2 runs |
| `backup` made a missing folder, as of a drive that is not plugged in | It refuses |
| Python retried a record of 200 kB for ever, since the refusal came before the body's end | It raises `Refused` |

## Left

- The alarm that a history lacks records lasts a day, also after a restore has filled it, and names no rover.
- One of 42 urgent messages was lost. It was sent during a break, while base camp was off, and its sender's store was wiped before any run committed.
- Not played: more than 23 rovers, lost frames, midnight, a full disk, gpsd and a browser.
