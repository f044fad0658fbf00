# A request lost its date on the way

**Found by** independent tests of the clients, of the fates of inputs and of the core, on processes.

| How it showed | What the request had lost |
|---|---|
| A correction of -36 got `busy` in a season's last run, was tried again, and took from the next season: 64, not 100 | A refusal left no date at all |
| Python repeated a key at the old machine after a spare had taken it, and a client that followed `openapi.json` was told `lost`: 1100, not 600 | The epoch |
| A Python process repeated a lost reading of 10, over a later 20 | After `lost`, a reading with no acknowledgement went as a new one |
| A Python process was refused, another had its key counted, and the first sent it as new | It never read its notes again |
| A Python correction that had only got `busy` ended `unknown` | The notes said run 0 whenever the rover was recovering |
| A receipt from a clock that ran ahead was `counted`, and later `lost` | Its run was doubted only while it was still ahead |
| Of two lost readings with a restart between, the older won | Nothing ordered two starts of one run |

**Cause.** Each client worked its dates out by itself, from the status's clock, and each in another way.

**Fix.** The station hands the date out. The status has `resend`, with the fields to add to any later sending, and an `unsettled` refusal has the receipt to ask with. Its run is the earliest that can truly be next, from the keys, the books and the driver's proof. A receipt from an unproven clock has that run too. A new field, `date`, ties a correction to its season and a reading to its place. It holds digests of the readings that came before it in its run. The new parts of a receipt are written as marks of terms that no run reaches, so a client of 0.10.0 passes them on unharmed.

A correction in a season's last run is now refused for good. `retry` was true there, and a plain loop with `curl` carries no date.

**Attempts that failed,** the first two on paper.
- A date that is only a run refuses the newer of two readings in one period, whenever the newer gets no answer. Periods last ten minutes, so that is common. Hence the digests.
- Sending every retry as `unanswered` needs no notes of refusals. But on an old image the sure run is old, and a correction that only got `busy` would end `unknown`. The notes say instead whether a second process has had the key.
- The search first failed with sure runs that lagged: the core learned of the time only from books. It now takes a clock that counts on from a sure run as sure, as the daemon does.
- An independent test broke the first version three ways. A question on a proven clock moved one receipt's since past a later reading's, so a session's numbers now go before runs. A correction that waited for a new season was refused if its rover had missed that season's first run, so its date now names the season. That alone admitted the repeat of a refused one, so it also says how much the season had. And Python gave a key from its old notes today's date.
- The search, with its excuses gone, found two more in 2,000 seeds. A resumed reading took a fresh date, which had seen a later reading, so a receipt now goes before a date. And the machine in service took an input that a spare had dated, though no row of its own could cover that date. It says `busy` now.

**Cost.** An input that is taken on an unproven clock, and then lost with its log, is `unknown` if the row is later than the sure run. The same receipt and row come from a wrong clock that was taken back, where the input counts. A resend whose since is past gets `busy` from a recovering station, where it got `unsettled`.

**Tests.** `crates/search/tests/ledger/resends.rs`, and `python/tests/test_resends.py`, which plays each of its cases through `submit`, the Python client and the gateway.
