# The fence and blind relays, tested from outside

A model that had written neither tried to break both. The fence held. A stolen relay showed rovers' places in three ways, which are now fixed.

## The fence

**Method.** On the default fence no ground should be bare, so two meshes with the same keys and the same faults of fixed stations must give the *same* recording: slot, post and length. That is stricter than a classifier.
Both had 40 rovers in about 34 relays on 3 km. One stood still at one end, with no inputs. The other moved before each run, into one depot or along the floor and up to 350 m off it. It had large inputs, and rovers that crashed,
paused, lost power, or lost or rolled back their stores, so that a quarter to two fifths of its runs aborted. About 160 posts stood beside every listener, in pairs 5 m apart, and beyond both ends.

| Fixed stations, in each run | Runs of each mesh | Runs that differ |
|---|---|---|
| No faults | 20, and 12 on processes | 0 |
| Two crash, pause or lose power on the air | 60, and 20 on processes with 4 parked rovers | 0 |
| The same with 10 parked rovers; on a winding floor of 250 m; with 15% shadowing | 30 each | 0 |
| Ten crash, pause or lose their stores | 30 | 0 |
| Three at random lose power just after the roll call | 300 with 50 posts, and 30 on processes | 0 |
| Fourteen at random do | 20 | 0 |
| Control: fourteen round one cell do | 20 | 17 |

Over 12 epochs on processes, no frame of 51,139 was heard in two slots. No byte's bits were biased: the greatest z of 1,403 was 3.0.

**A wrong guess.** A fault's time is a share of the run's time, not of its slots, and four fifths of that is silence. The first faults mostly missed the air. Only a control that failed to leak showed it.

### Four attacks on the old fence

| Attack | On this fence |
|---|---|
| Listeners get an epoch a second before its run | Its script reports z = 4.4, and exactly the same with the rovers at the other end. It counts slots that now belong to other phases. No frame of a contest was heard |
| A depot of 300 shares one seat | Its script takes the muster for the poll, and flags both meshes in every run. Three runs on processes gave equal recordings. Under the plain rule, 21 counts over 30 runs differ by at most z = 2.3 |
| Relays lose power after the roll call | The table above |
| Three listeners return on an old fence | No frame of a contest was heard, and the classifier named 10 of 20 runs. But the channel refused them at first, so this shows little about stale frames on real air |

## Blind relays

A relay's folder as provisioned has no rover's place. Reading the sealing found no harmful reuse of a key, nonce or tweak, and no length or open column that follows a tally.
The leaks were in when and where frames open. The audit's test robs the centre of a fleet of 60, where none of them shows. These figures are from single runs on 30 km with 50 posts, as in `crates/sim/tests/sim/theft.rs`.

| Leak | Before | Fix | After |
|---|---|---|---|
| Each relay that had counted a quorum said so at once, under the key that all relays hold | With 800 rovers in the last quarter, the first slot's frames opened from km 11 to 24. In the first quarter, from km 0 to 11 | That word starts only within a reach of the root, or at a break | The same frames open for rovers in the third quarter as in the fourth |
| All votes fell due at once, but 800 fill several frames | Their order named the nearer of two far rovers in about 70% of pairs | Votes fall due by their numbers, as entries do | 46% and 49% |
| Rows spread outward from their cells too | A relay at the end named the nearer of two of 100 rovers in 77% of pairs by entries, and 88% by votes | Rows go outward only within a reach of the root | 50% |

None costs air. For the third, it was not enough to hold a row until it could have come back from the root: that left 75% and 83%, probably since rows move slowly against the waves.
The price is some slack. A part of the fence that holds a quorum, and is cut off during the count, may no longer tell its rovers of the commit.

## Not tried

- Orders, and an announcement as it spreads, against the posts.
- Deafer posts, posts in mapped hollows, and the real clock under load, where a relay's work might depend on the rovers.
- A thief on lossy links, on loops and branches, or pooling many runs of one epoch. The timing of parcels, which may show how far an order came.
- A running relay's memory.
