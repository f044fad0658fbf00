# A survey was trusted though its file showed that it was poor

**Found by** a model that used `plan --built` as a crew would. A relay that stands further from its surveyed place than the bound lets posts hear rovers, so this is a leak that starts in a file.

| File | Was | Now |
|---|---|---|
| A waypoint with `<fix>none</fix>` | Taken as good to 5 m. The GPX reader kept only names | Refused, with its line |
| Four decimals, shown as seven | Taken. The refusal of the same numbers with four decimals had advised just that: "save with 7 decimals" | Refused. The advice is to export from the receiver again |

**The cause of the second** was that the check counted digits, and digits are how a number is shown. What matters is the lattice that the numbers lie on.

| Option | Verdict |
|---|---|
| Trim the last zeros, then count | Mends the case, and not its kin: whole seconds of arc (31 m) written as `44.200278`, or `44.20010000000001`. It also refuses a sound survey of one relay whenever its fifth decimal is 0, which is one time in five |
| Look for a lattice, and weigh it against luck | Chosen. The steps tried are the decimals of a degree, a minute and a second. Three quarters of a column must lie on one, with odds under 1 in 1,000 |

My first version tried every step. By calculation, a sound survey of 18 relays with five decimals then lands on thousandths of a minute about one time in ten, since each cell has a chance of 0.6. So only steps of about ten last digits or more are tried.

**The receiver's notes** are `fix`, `sat`, `hdop` and `accuracy`, in any of the three formats, and in a GPX extension too. An `hdop` is a ratio and no length, so it refuses only over 5, and over the bound in metres: a corrected fix with an `hdop` of 1.5 is good to centimetres.

**Cost.** A survey with a poor fix needs that relay visited again. Metres that were rounded are not looked for, since a planned place may be round. A file that hides its error still passes.

**Tests:** `more_digits_do_not_mend_a_survey_that_was_rounded` and `a_fix_that_its_receiver_doubted_is_no_survey`.
