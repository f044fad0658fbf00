# The MQTT client kept no notes

**Found by** [the fault test of a season](../a-season-on-real-processes.md), in seed 3.

**How it showed.** An input was counted through a gateway. The rover was replaced, and the broker went back to an old save. `quiet_mesh.mqtt` repeated the key to the spare's gateway, and it counted again. The same gap let a repeated reading go over a newer one, and gave a repeated order a new age. With no fault but an outage, a correction that waited for the gateway or the broker took from the next season.

**Cause.** Only the sender had seen the key, and a message had no way to say when.

**Fix.** The gateway retains the fleet's id and a `resend` as `keys/date`. The client notes that before its first sending, in the files that `submit` and `Station` use, and adds it to every repeat. The gateway takes the earliest of what it, the broker and the message know. An order is noted with its `given`. A correction that has to wait is dated by the last date that this machine has seen.

The client sends nothing while `online` is false. Otherwise a call during a long outage would be noted with an old date, and end `unknown` if the rover had lost its log meanwhile.

| Considered | Why not |
|---|---|
| A topic outside `keys/` | An access list that names each topic would deny it, and some brokers then hang up |
| A date on the first sending too | The broker's keys say more of it, and an earlier gateway refuses the fields |
| Always waiting for a date | An earlier gateway gives none, and a sender may be allowed to read only `fate`. So a client that has never heard one at that address sends after 1 s, with a warning. One that has heard one waits |

**Tests.** `python/tests/test_mqtt_notes.py`. Those of a repeated key, reading and order, and of a correction that waited, fail with 0.12.0. The first version of this fix let a date of a later epoch hold up the whole queue, and failed for a user with no home folder. Each has a test that failed on it.

An independent test of the clients' dates then found these. Each has a case in `finds/dates`, which now passes.

| Fault | Mend |
|---|---|
| A resent reading lost to an older one of its run, and a stray rover's correction took from the next season at a spare | `keys/date` has the station's own date, with its readings and its season |
| A short outage of the broker dated a correction by the client's last call | It also keeps the dates that it hears between calls |
| A malformed call that was repeated never heard its refusal | An answer is matched without the date |
| An input that was refused as `shut-out` ended `unknown` at the spare | That refusal frees the key |
| An order that had arrived was called `withdrawn` from the notes | Only a gateway's last word is repeated so |

**Cost.** A new process's correction [can be refused after a wait](a-short-outage-refused-a-correction.md). One round trip and one or two syncs for each call. A program that shares its paho client no longer gets that station's `online` in `on_message`. If the notes cannot be written, every key is taken for a repeat, as by `Station`.
