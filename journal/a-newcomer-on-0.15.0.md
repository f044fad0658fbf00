# A newcomer on 0.15.0

The manual had just been rewritten, and its authors knew the product too well to test it. So a model that wrote none of the code
followed it, on a dev build of d321c8a8. No person took part. It read only the README, the three pages for a crew and the console's page
before it started a fleet. It read the architecture's page and some source while it played.

## What the README's first screen told it

- **It does:** count the rovers and sum their numbers every 10 minutes, and carry messages, while a rival's posts learn neither numbers nor places.
- **It needs:** a line of loud relays, and GPS time and a disk in every rover and relay.
- **It does not hide:** the relays or the fleet, nor the rovers' places from any real radio. It has never run on one.

Nothing later contradicted that. It did not learn why a fleet elects a coordinator, or what the attenuator of the later sections does.

## As a field lead

It played the walk-through's 60 rovers and 29 relays as real processes, on the virtual clock, with the console in Chromium.
Every command of the walk-through worked as written, and the result's line was the page's. The audit took 94 s on three threads of a busy machine.

| Trouble that it caused | Did the page's advice work? |
|---|---|
| A rover switched off, and one carried out of reach and back | Yes |
| A stolen rover, and one with damaged keys that was replaced | Yes. The new rover had the old one's 19 samples |
| A store that was missing, damaged, another station's, or removed while it ran | Yes, and the season's sum stayed at 142 |
| A copy of a running folder | Yes. The copy was refused |
| A damaged record of the folder's machine | Yes, with `bind` |
| Base camp's rover stopped | Yes |
| 16 of 29 relays off | Yes. An urgent message from the same side arrived meanwhile |
| Base camp moved to another rover, from an old backup | Yes |
| A relay moved | Its `status` said so. It was not put back |

It did not cause a wrong clock, a dead radio, a full or slow disk, a flat battery, lost records, a disk with no permissions, or an undone run.

`plan` read files as a spreadsheet saves them: with semicolons and decimal commas, in UTF-16, and with other headings and empty rows.
It refused swapped coordinates by line and column. Repeated commands did no harm.

### Where it was lost

| What happened | Change |
|---|---|
| `fleet stolen` said "retired: station 41", and then "That station passes it on", as if the thief carried the change | It says "The --via station" |
| `--total 3` on a tally of 7 said "saved the total" | It says that the tally stays, and how to correct it |
| `backup` to a drive's folder gave SQLite's "Error code 14" | It asks for a file in that folder |
| `restore` from a mistyped path said that a gateway makes one as it starts | It says that there is no backup there |
| The walk-through stopped its fleet, and the working day began with a folder `camp` that nothing had made | The fleet stays up, and the page names the folders, the clock's command and the season |
| The page's "rover 41" is named R42. The commands say "station" and "epoch", which the walk-through never explained | It explains all three |
| "A red banner" was said to be an urgent message. Relays that are down also get one, with no Clear | The page tells them apart |
| A rover whose store had been removed showed as "It is on", for which the advice was to wait. It was still missing after four runs, until a restart | The page says to look at its alarm first |
| A rover that was carried away as others stopped showed only as the end of a shift | The page says to search if no shift has ended |
| A theft dropped a replacement that was under way. The command said so, and the page did not | The page says to repeat it |
| A changed record under its old key is refused. A replaced rover has an alarm about a wiped disk. A cleared urgent message came back after `restore`. A moved relay showed as down | The pages say so |

### Left as it is

- `plan` answers in about 60 lines, with words that the walk-through does not explain: class, degree, cut, muffled, HDOP. It recommends a radio whose row says that it breaks Europe's limits.
- A result's `follows null` and `coordinator` mean nothing to a field lead.
- `order` and the console show different ids for one urgent message.
- `status` itself prints the alarm "`quiet-mesh status` says which to mend first".
- A damaged key file's message advises `rekey`, where the page advises the simpler `fleet replace`.
- The other messages of `fleet` still say "that station" for the `--via` one.

## As a developer

It added a byte to `RollAnswer`, set it at the sender and read it at the hearer. The README led to the architecture's page, and that to the frames' README, with no search.

| File, in `crates/core` | What told it to go there |
|---|---|
| `src/fence/frames/roll_call.rs` | Step 1 |
| `src/fence/transport/relay/roll.rs` | The compiler, which named one place. The hearer is the next function |
| `src/fence/frames/tests.rs` | Step 3 |
| `tests/golden/frames-24/long-fence-timetables` | Step 4, and then its failing test |

The core's 22 unit tests of the fence then passed. It played no whole run with the field, and reverted it.

It was lost in two places:

- The failing test printed the sign's three bytes before the fields, though the example leaves them out, so the bytes could not be pasted as they were. The test now compares the two apart.
- Step 4 gave paths with no root, no command to record with, and no name for the simulator's test. It now has all three.
