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

The addition of season 150000101 was not traced.

## Old leads

| Lead | Now |
|---|---|
| Python with no notes counts a key twice, also if its repeat gets no answer | Mended. Such a sending says "at any time" |
| Two corrections share one cover | [Mended](bugs/two-corrections-shared-one-cover.md) |
| A coming season that may be taken back refuses a correction | [Mended](bugs/an-uncommitted-change-refused-inputs.md) |
| While a recovery overflows, even an old season's correction is taken | Its date now refuses it. That was read, and not played |
| The MQTT client with no notes has every new input end `unknown` at a spare | It now sends additions bare, and the gateway's doubt ends |

The other leads were not played.
