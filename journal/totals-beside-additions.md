# A total names the revision of its tally

## The problem

A total raises a tally to a maximum, and an addition or a correction sums. The two do not commute, and the manual called totals always safe. Independent tests showed five wrong sums, all in plain use or with one fault.

| History | Meant | Counted |
|---|---|---|
| Add 5, then a total of 7 that was counted from 0 | 12 | 7 |
| Total 1,000, correct by -900, and a late copy of the total | 100 | 1,000 |
| The same, with the total retained at a broker and the gateway's state lost | 100 | 1,000 |
| Total 1,000, -900, total 150, and the log is lost. The correction is resent last | 150 | 100 |
| Total 1,000 and -900 at hardware that is replaced. The spare counts 1,200, and `dropped --resend` follows | 1,200 | 300 |

Nothing in a total said which additions and corrections its writer knew of.

## The options

| Option | In each row | Verdict |
|---|---|---|
| Keep the greatest total and the net of all else apart, and count their sum | 32 bits | Everything commutes, and nothing is refused. But a writer that follows the old manual starts its count at the tally, and would have each addition counted twice with no word |
| Take a total with no statement if it is below the last wrong one | 1 bit | It keeps old programs working. A total of 990 that was sent before the 1,000 and arrives after the correction looks the same, and undoes it |
| The same guess in the clients, from notes of the totals that they have sent | 1 bit | A sync for each total, and still a guess about any total from another process |
| A total says how many additions and corrections it includes | 4 bits | A count names no set. If correction 1 is lost and an addition takes its place, "includes 1" hides that addition. Four bits also wrap at 16 |
| **A total names a digest of them, as `If-Match` does** | 2 bits | Chosen |

## The design

The log keeps a **revision** for each tally: 0 until the season's first addition or correction, and then a chained digest of their numbers. A total is taken only at the revision that it names, and the refusal gives the tally and its revision.

The row cannot hold the digest. It holds two bits, the **makeup**, which answer all that a new log must ask:

| Makeup | Does a total with no revision pass? | May a total have overtaken a correction? | Which undated keys may it have? |
|---|---|---|---|
| Totals | Yes | If the tally is above 0 | None |
| Additions | No | No | Additions up to what the log cannot account for |
| Corrected | No | No | Any |
| Mixed | No | Yes | Any |

We first asked for one bit. The second came from the last two columns. After a gap the revision follows from the row's name, so a writer that mixes is refused once, and shown the tally.

The other direction needed no new mechanism. A correction is held against the last total as a reading is against later readings, by its receipt or its date.

## Wrong guesses

- **Every total overtakes.** A waiting total is repeated each second, so a fresh correction would lose the race. A total that the tally already holds is now not logged at all, unless it is lower and the log has had a gap: it may then allow for a correction that was lost.
- **A correction by MQTT is dated by the gateway's last date.** One that came behind its total in the queue was then refused as overtaken. One with no date is now dated as it is first sent to the station.

An independent test of the first version found four more.

| Find | Mend |
|---|---|
| Total 150 and its correction of -30 were lost together. The correction was resent alone, and took 100 down to 70 | A correction behind an uncounted total keeps the tally that it took from in its receipt, and is refused at any other. A date shows such a loss by the total's name. We first took it at an equal tally, whatever totals had come since, and a second test made that a later total of the same value |
| A total that runs counted ended refused, since an addition came while its writer was still following it | A repeat of the last total that was taken gets its fate, whatever has followed |
| The Python MQTT client dated a correction by the first date of the run, from before the total | It takes the run's last |
| After a restart, a total's correction was refused as overtaken. Its client could not vouch for the key, and so gave it a bare run for a date | A correction's date vouches for no key, so it is always the station's |

## What it costs

- A program that mixes totals with additions or corrections must send `revision`. One that sends only one kind needs no change.
- Two bits for each tally in each entry and row, which is one byte in a sealed row of the census.
- A correction with a date is refused if it was dated before a total that the station then took first. Its sender makes it again.
- Rows of 0.15.0 read as "totals" until their rover's next entry, and so do the short rows of a fleet whose period is tight. If the log is lost then, or was lost on 0.15.0, a late total can still undo a correction of that season. We weighed taking such a tally as mixed. That would stop every unattended writer of totals at such a rover, so it only doubted undated keys. [That was later reversed](bugs/an-unknown-makeup-passed-for-totals.md).

## The outside cases

`resent-correction-eats-a-counted-total` no longer gets as far as its fault: its total of 150 has no revision, and is refused. `a_lost_correction_takes_nothing_from_a_total_that_has_overtaken_it` plays the same loss with the total sent after it.

## Tests

`crates/search/tests/ledger/mixed.rs` plays a writer, additions, corrections and late copies of every message through wipes, images, spares, cuts and seasons. Each amount has two bits of the tally to itself, so each sum shows how often it has each. Its control is a writer that takes a refusal's revision and not its tally. The single histories are in `totals.rs`.
