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

That missed one row typed with three decimals among rows with seven, which passed for a row that had lost its last zeros. Each row's two cells are now weighed too, at odds
divided by the number of rows. A row that repeats its planned place is exempt, since that may be round. The first version reckoned from the digits, and refused a sound survey of five decimals that was padded to eight. It now reckons from the column's lattice,
and a row must also stand out from those with one decimal more. A lone row of five decimals among finer ones is still refused one time in a hundred.

**The receiver's notes** were first four columns with lists of names. A second model wrote 37 poor surveys with makers' headings and units from memory, and 27 passed: `Lateral RMS`, `Horz_Prec`,
`±45m`, `2D/DGPS`. Six still pass. The lists also made any table with two columns `accuracy` an error, which 0.7.0 took. Now every column that is not otherwise read is judged by the words of its
heading (`doubts.rs`), in any of the three formats, and in a GPX extension too. Bare numbers under `fix` mean different things to different makers, so only 0 refuses. An `hdop` is a ratio and no length, so it refuses only over 5, and over the bound in metres: a corrected fix with an `hdop` of 1.5 is good to centimetres.

**Cost.** A survey with a poor fix needs that relay visited again. Metres that were rounded are not looked for, since a planned place may be round. A file that hides its error still passes, as does one whose converter dropped the notes: GPSBabel's GeoJSON has none.

**Tests:** `more_digits_do_not_mend_a_survey_that_was_rounded`, `one_rounded_row_is_found_among_fine_ones`, `a_fix_that_its_receiver_doubted_is_no_survey` and `a_receiver_s_doubt_is_read_under_its_own_headings_and_units`.
