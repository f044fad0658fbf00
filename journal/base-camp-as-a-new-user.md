# Base camp as a new user

The gateway, the firmware, the channel in which powers add and the modem were played from their pages, by a tester who wrote none of them. The machine's load was 100 to 180, on 32 cores.

## Inputs that ended as unknown

Four rovers played a run about every second, while 12 keyed inputs and orders a second went through Mosquitto. For 60 s, faults came at random moments, 20 or so in each trial.
A proxy recorded all that the gateway asked its rover. The check held every `result` and `runs/N` to another rover's reports, the last sum to the inputs that were told `counted`, and the addressee's inbox to the orders.

| Faults | `unknown` of about 700, before | With a write before each sending | And turns of 100 ms |
|---|---|---|---|
| Kills and pauses of the broker, the gateway and the rover | 0 | | |
| Those of the gateway and the rover, with 9 wipes | 16 | 343 | 0 |
| All three, with 14 wipes | 316 | 34 | 1 |

Each cell is one trial. No result was lost, wrong or out of order, and nothing counted twice. But none of the first column's 332 was ever counted.

The gateway saved a pass's answers at its end, and never saved that an input was still unsent. After a kill, it had to take every input that was queued, lost or in that pass as one that may have been sent.
A wipe then left them all `unknown`, even those that the rover had already called `lost`. The author's 15 fit that cause, and were not played again.

Now the store holds each input's whole `Delivery`. Before each sending it gets a copy that has gone unanswered, so a death is the same as a lost answer, for one input. The receipt, the stamp and `Delivery::follow` went.

The wrong guess was that this would do. The second column's inputs had good receipts, but a long queue kept the gateway sending through whole recoveries, in which nobody asked after the others.
So sending now takes turns with asking. Nor does a new input make it ask after every open one, as it did.

A backlog of 10,000 now takes 147 s in place of 84, for the writes, and 68 MB in place of 150.

## Other faults

| Fault | Fix |
|---|---|
| A second gateway whose rover was off put its old `result` and `rows` over the newer ones, retained | Each reads the shared topics. One that is behind leaves them be, and one that hears an older run says its own again. The start times tell last year's fleet from a later run |
| Python's `add(7, key="a")` raised `Refused`, and counted, when another call gave that key an 8 | Each answer repeats its `request`, and the client matches that |
| `Station.add` said "call again with the same key" on a timeout. After a wipe, that counted twice | The object keeps each call's receipt. A new process has none, and can still count twice after a wipe |
| `busy` was `final`, so the Python client gave up | It is not, and the client resends |
| NaN, a huge number or a lone surrogate made `Gateway.add` wait for ever | They are refused before they are sent |

## What held

- **Gateway.** `result` was `result --json` byte for byte, on both clocks. It answered 24 odd messages, and one of 200 MB, which takes as much memory. It followed `fleet stolen`, and `fleet replace` of its own rover. A battery that was a pipe, a folder or `/dev/zero` stopped no run.
- **Powers that add**, with shadowing of 0.42: four grounds of 800 rovers and one of 1,000, each for 12 simulated runs. All committed and passed `check`. Calm runs counted every rover. Runs in which 5% crash or pause counted 97.1 to 98.3% of the whole fleet, and every rover that `check` expects. A sixth ground, a ladder, counted 799 of 800 when calm. One ground was played as processes too, for 4 runs. `audit` exits 1 and says why, and `provision` wants `--unfenced`.
- **Firmware.** With 24 rovers it passed with `--away`, and with `--mips 32`. A clean checkout built with no help, from a warm cache of tools. With 800 rovers it was then counted in each of five runs, and aborted each, so that play could not pass.
- **Modem.** A rover and a relay on a mock, written from `line.rs`, took the time from a mock gpsd. They survived 4,000 random messages each. A line that is too slow is refused with its cure.

## What is left

- Two gateways of one rover at one broker take the connection from each other, each second, under an alarm.
- A rover's disk that takes the gateway's state with it forgets the keys, so a retained or repeated input can count again. `--state` belongs on another disk.
- An order by MQTT cannot name its addressee by name, or be withdrawn.
- `plan` with adding powers was stopped on two meshes with no ground. On one it had done a tenth of its work in 110 CPU-seconds.

TLS, secrets, promtool, names on the page, new seasons and a gateway beside a relay were played only by the existing tests. No real gpsd, and no whole fleet on modems, was played here.
