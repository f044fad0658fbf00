# A theft sent changes that nobody had asked for

**Found by** an independent test of the operator's tools, with cases in `finds/workshop`. On apertures, each of the first three left every rover beyond the ground, so that every run aborted and no command was taken.

| How it showed | Cause | Fix |
|---|---|---|
| The kept `scenario` was edited for a later season, and a theft sent its ground at once | `fleet` built on the copy that the manual has the operator edit | Each epoch keeps a second copy, `.as-made`. In an older folder, a scenario is refused if it is newer than the roster and at odds with it, and `--scenario` gives the true one |
| A theft sent the ground of a draft that no station had | Only a draft's season was guarded | So is its ground. The ground is also told against the epoch that the station holds |
| The advice beside a waiting epoch by hand brought its ground forward | It named no scenario, and rosters have no ground | It names the scenario with the rovers' ground, and `provision` lists a ground that it brings forward |
| That advice then failed if the waiting epoch also added a row, as a test of the fix found | No row can be dropped | The theft writes a scenario with the old ground and every row |
| An epoch from the first scenario put surveyed relays back, and named none | The list of changes had no places | It names each relay whose place changes |
| After an upgrade, a theft on a slow radio was refused as a change of the fence | Each release works `travel_m` out anew | A fence that differs in nothing else keeps its own, if invitations last no longer |
| A relay that was moved and surveyed again stayed down for good | It kept the soundings of its old place | `fleet move --built` forgets them, if the relay was surveyed before or is down. Otherwise the survey may only have found where it was sounded |

`fleet move --built` also warned of every relay that its file left out. It now warns only of those that no survey has listed.

**Tests.** `tests/epochs/unasked.rs`. Each fails on the program of 0.12.0. The soundings have only the finder's case, `resurveyed-relay-keeps-its-soundings`.

**Cost.** A second scenario in each epoch's folder. A theft beside a draft of another ground is refused until that is erased.

**An attempt that was undone.** To catch edits that no roster shows, any file that was over a minute newer than the roster was taken for one. An independent test found that a stray file or a copy then barred a theft, and that the advised `--scenario` stripped a waiting season of its changes. `a_later_date_alone_is_no_edit` guards against that, and passes on 0.12.0 too.
