# The log, checked from outside

A model that wrote none of the log, and read neither its design nor its code, played it on real processes against the brief, the manual of 0.7.0 and the manual of 0.8.0.
The last whole play, at `6a2e28e4`, found no input lost, doubled or falsely told. Ten more fleets on new seeds, at `95b35a08` with 2,150 inputs, then found a false `lost` after an upgrade, and one input that it doubled.
After its fix, eight upgraded fleets at `26ba1bd6` were right, with the two seeds that had failed. So late a find suggests that more seeds would find more.
**One scripted history still counts an input twice,** as it does in 0.7.0. See [what is left](#what-is-left).

## What was held to

| Promise | How a breach shows |
|---|---|
| One result for each run, kept, exact, and built on the last | All reports of a run are compared, at its deadline and after a last restart |
| An acknowledged input counts once, from its first run as a member | Input k of a field adds or takes 3^k, so a tally shows how often it holds each. Six fields give a rover 114 inputs |
| A fate is true and does not turn. A kept log says neither `lost` nor `unknown` | Every answer is compared with those digits |
| A resend is safe anywhere and at any time | Clients resend settled inputs, also to machines that are shut out, and lose answers on purpose |
| Nothing vanishes from a sound disk | What is not counted must be listed, and `dropped --resend` runs in the middle of the play too |
| A restart costs no whole run | Every rover that is up and in reach for a committed run must be a member |
| Readings never go back | Each is greater than the one before |

## What was played

Each fleet had 7 rovers on the virtual clock, for 36 runs and then until it was calm. Two rovers took 85% of the inputs and faults. The clients followed only the rules of 0.7.0: at once, seldom, or not at all. Others were the `submit --wait` of both releases.

| | All builds | At `6a2e28e4` alone |
|---|---|---|
| Fleets, and those with a fence | 132, 9 | 30, 3 |
| Runs with a result | 6,212 | 1,401 |
| Inputs, and questions about their fates | 26,617, 231,206 | 6,299, 52,407 |
| Processes stopped, pauses, cuts, full disks | 5,591, 243, 534, 187 | 1,312, 50, 126, 42 |
| One copy of the log wiped, put back or damaged | 290 | 89 |
| Both copies wiped or put back | 137 | 24 |
| Replacements, returns by `--replace`, take-backs | 156, 109, 90 | 34, 26, 21 |
| Copies, new seasons, upgrades from 0.7.0 under load | 47, 54, 29 | 9, 12, 7 |

The checker shares no code with the product. It caught 17 of 17 falsifications in each of three records. At first it missed up to four, since the input that was falsified lay where a loss is allowed, or in an earlier season. The control now picks one that the rules cover.

| Also played | Result |
|---|---|
| About 55 scripted histories of backups, swaps, and `dropped --resend` with stale, wiped or missing folders | The finds below |
| 13 upgrades of 5 rovers, whose conversions were killed or met a full disk, and then lost a file or got a store of 0.7.0 back | Every tally, receipt and key was right |
| 72 writes torn by sectors or bytes, and a trace of the syncs | Every start was a member at once. Both copies are synced before the answer |
| 17 histories with a clock that ran ahead | Each input counted once |
| 32 random scripts on both releases, answer by answer | A client that asks in every run never got `unknown` where 0.7.0 knew. Some stale receipts did, after two losses |
| Four fleets upgraded from 0.3.0 | Right tallies and fates, and the false alarm below |
| An earlier tester's harness of 57 processes, on six new seeds, three with both copies of the log destroyed | 47,044 inputs in 366 runs, and no breach. Its control caught 22 of 22, and its play of two copies passed |
| Disk, at `3b5b68f8` on a loaded machine | 53 KB in an idle run. A million keys started in 0.3 to 0.6 s, and in 1.5 to 1.9 s after one copy was lost |

That harness failed two of those seeds at first. Its search gives up beyond 20 doubtful inputs, and each difference was exactly the sum of those that it had left out. A copy that also tries whole runs passes. That change has had no second reader.
On the real clock it says nine times that a rover was counted while down. Each had started in the run before, so that rule still assumes the run that 0.7.0 sat out. It also faults `relays_down` there, as it does for 0.7.0.

## The finds

| Find | In 0.7.0 | Fate |
|---|---|---|
| The Rust client and `submit` of 0.7.0 could not parse the new receipts, so every input failed though it was taken | No | Fixed |
| A log said `lost` though a later sending of the key was in the row, and the resend counted twice. One receipt went from `counted` to `lost` | No: `unknown` | Fixed |
| After `dropped --resend`, the client's own `replaces` counted twice at other hardware, if it came late or while that recovered. Random play found the second | No such command | Fixed |
| `dropped --resend` refused inputs that the station itself called `lost`, after a second swap or a copy | No such command | Fixed |
| At returning hardware a receipt of 0.7.0 was `unknown`, and then `counted` in a run that lacked it | No: `lost` | Fixed |
| After an image was put back, counted inputs were listed as dropped, with no word that a run may have them | No list | The list now says so |
| A false alarm of a clone after an upgrade from 0.3.0 | No | Fixed |
| A rover that was recovering under 0.7.0 took inputs for two runs that did not count it, and was upgraded. The later input was `lost` on a sound disk though it counted, and its resend counted again at a replacement. It showed in 2 of 37 upgrades under load | No | Fixed |

The first three double counts have one cause. `lost` is about one sending, but it licenses a resend of the key, and the operator's command is a second sender that the client does not know of. None showed until the command ran in the middle of a play.

## What is left

| What happens | In 0.7.0 |
|---|---|
| **An input counts twice** if it is sent again and counted at the replacement, the first machine returns, and a holder of the first receipt asks there and sends `replaces`. The rules for a new process avoid it, and `submit --receipt` follows them. [The assumptions](../docs/promises.md#what-the-promises-assume) name the false `lost` | Yes |
| The price of the third fix: a client that was told `lost` can get `superseded` for an add that no run has. That happened to 2 of about 10,000 inputs since | No |
| A rover on a sound disk misses a run at its third start with no commit between, or at an upgrade if it was recovering under 0.7.0. At `6a2e28e4` that was 1 and 8 of 460 restarts | Every restart did |
| A store that passes for the later copy loses an input that `own-entry` holds, as `lost` and unlisted: a backup from the very run in which both copies were lost, or the store of a machine that ran later | Yes |
| `dropped --resend` leaves an uncounted input listed if a log is missing, or the other machine holds its key uncounted | No such command |

## Every `unknown`

| Cause, by a rule | Inputs |
|---|---|
| Two recoveries since the receipt | 4,986 |
| No receipt | 904 |
| A season in between | 806 |
| A copy | 2 |
| None of these | 36 |

No station that had kept its log and its id said `unknown`. About a third of the 36 were read one by one. They were answers of 0.7.0 before an upgrade, stale receipts that the rule took for fresh, and one input of returning hardware that had been sent twice. The rest, and 13 more in the last fleets, were not traced.

The other flags were the tester's own. The clock went on before a station had attached in a new epoch, `submit` was aimed at a stopped copy, or every store had been lost, after which a run may be undone.

## Not played

Epochs over the air, orders, keys that expire, inputs with no key, syncs that fail, a true loss of unsynced data, lossy links, several machines, and fleets of over 12 rovers. The real clock had one play.
The scripts are not in the repository.
