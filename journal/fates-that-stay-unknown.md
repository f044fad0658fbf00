# The fates that stay `unknown`, taken again

Earlier entries call six of these beyond a fix. A review doubted that, and named a design for each. Two were mended: [stale dates](bugs/a-gateway-offered-stale-dates.md), and [a doubt with no end](keys-with-no-date.md). The rest were only worked through on paper, and none of these designs was built.

| Input | Design | Why not |
|---|---|---|
| Queued at a gateway that was off, and the log is lost | Each route has keys of its own, so the gateway knows that nobody else sent it | One key would then count once by MQTT and again by `submit`. That is a wrong sum in plain use, in place of an `unknown` after two faults. A restored gateway would still not know what a later state had sent |
| The same | The row's [makeup](totals-beside-additions.md#the-design) now bounds what a gap can hold, so a greater addition is provably not in it | It helps only where the lost log added less than this one input, which a wiped rover seldom has. Rows of 0.15.0 and short rows give no bound, and a wrong `lost` counts twice |
| Taken by an image whose run numbers are ahead | Acknowledge nothing until the calendar is confirmed | The image cannot tell itself from a sound disk after a night off. Every rover would refuse inputs each morning until its first commit, and all day if it is out of reach |
| Sent on a wrong clock that had passed its proof | Keep both runs for every date | The earlier run of a proven clock is the station's last start. After any early row, every input since then would be in doubt |
| Taken by a copy, a replacement or a second lost log | Number inputs by writer, and keep the highest in the row | It takes 32 bits a writer in every entry, and a new way to send. A running total is that number already, for one writer |
| Asked after by its run alone | Require the receipt | The answer is already true, and every acknowledgement has a receipt. Taking the question away stops programs that get a right answer today, and gives nobody a fate |

The addition of season 150000101 was not traced. [A true date that passed for a wrong clock's](bugs/a-true-date-passed-for-a-wrong-clock-s.md) and [a season's first commit](bugs/a-season-s-first-commit-left-an-input-unknown.md) give the same symptom, and both are mended. That season cannot be played again.

## With a list of the keys

The first and the fifth row ask one question: did the lost log take this key? [A list that outlives the log](keys-with-no-date.md#the-second-design-know-of-the-loss-and-keep-the-keys) answers it, and was built.

| Input | Now |
|---|---|
| Queued at a gateway that was off, or sent with no answer, and the log is lost | An addition counts if its key is on no list. It stays `unknown` if the whole disk is lost, by the two histories of [that entry](bugs/an-unsent-queue-ended-unknown.md). A correction stays so too, since a later date took one into the next season |
| Told `lost`, and the log is lost again before the resend | Still `unknown`. The list has the key from its first sending, and does not say whether a resend followed. It would need each sending's run. Not built |
| Taken by a copy or a replacement | The same as before, since the list is the other machine's |
| Taken by an image whose runs are ahead, or on a wrong clock that had passed its proof | The same. An image takes the list back with it, and the second has a receipt, which the list is not held against |
| Asked after by its run alone | The same |

## With the row's makeup

The second design was built after all, in its narrowest form. A row that has had no addition beyond the log's own adds no unknown key, so it counts as listed. That took one function, and the model of mixed inputs passes with it. A queued or unanswered addition now counts after a lost disk, if the rover had added nothing since its backup or in this first season. With any other addition in the row it stays `unknown`, and that is the expected failure now.

| Input | What a further attempt came to |
|---|---|
| Taken by an image whose runs are ahead | The failed attempt dated it to when the image went back, which is too late: another log may have called it `lost` in between. A safe date is that run less the runs since it was taken. Across two calendars that is one run too early, which is just the run of the gap. Worked out, not built |
| The same | A folder that is put back now knows that, and could refuse every input until its first commit. That stops a restored rover that is out of reach, to spare an input that is listed under an alarm. It refuses only keys with no date |
| Asked after by its run alone | Outside checks of three earlier releases ask that way, and get true answers. It stays |

## Old leads

| Lead | Now |
|---|---|
| Python with no notes counts a key twice, also if its repeat gets no answer | Mended. Such a sending says "at any time" |
| Two corrections share one cover | [Mended](bugs/two-corrections-shared-one-cover.md) |
| A coming season that may be taken back refuses a correction | [Mended](bugs/an-uncommitted-change-refused-inputs.md) |
| While a recovery overflows, even an old season's correction is taken | Its date now refuses it. That was read, and not played |
| The MQTT client with no notes has every new input end `unknown` at a spare | It now sends additions bare, and the gateway's doubt ends |
| Additions to one tally cover a correction of another, at the gateway | Read: it now goes by the field |
| A new season's mark outlives a wrong clock | Read: that field is gone |
| A correction that carries its sender's date is never a late one | Real at an image, and [mended](bugs/three-inputs-by-mqtt-came-to-nothing.md) for a date of the running gateway |
| A correction that waits where there is no `api.date` gets no note | Real, and a known issue. A note that names no fleet would have every later repeat of that key refused |
| A Rust client with no notes does not date a correction's wait | Read: with no home it refuses any correction after the first season |

The other leads were not played.
