# A theft in three runs

A theft is to be in force with the third run, so its announcement has two runs to spread. A fence carries 1,500 bytes in two runs, and 750 in one.
In 0.9.0 an announcement grew by about 100 bytes for each station that had ever been shut out, and repeated every move while any station was off.
So the tenth theft of a season took five runs, and after a survey of three relays the second did.

## The floor

| Part | Bytes |
|---|---|
| The signature | 64 |
| The rovers' keys and the relays', each with a tag and a wrapped key | 275 |
| The numbers of the epoch, and its key id | About 40 |
| Shutting one of 800 out, with 15 keys in a station: one wrapped key a level | 160 |
| In all | About 540 |

That holds only for a station that has the last epoch. One that may have missed anything needs a wrapped key or more for each station shut out, under any scheme of symmetric keys that we know:
1,600 bytes for 100, before the roster's own 10 bytes for each. So no single message can be both short and whole.

## The options

All but the last were weighed on paper only.

| Option | After 100 thefts | Why not |
|---|---|---|
| More air for announcements | | 800 rovers take 0.96 s of the 1 s allowed |
| Subset differences | About 3,900 bytes | Still too long, and its keys cannot be hashed forward |
| A chain of changes, each under the last epoch's keys | 600, but 60,000 to catch up | The notice carries 84 bytes for each listener in a run |
| Two tiers: a short signed form, and the whole one afterwards | 600 | Two forms in the courier, the folder and the firmware. For ten runs after each theft no relay would have the whole one for a rover that comes back |
| **One signed form that changes little, and travels as a difference** | 650 | Built |

## The design

**Forks.** The tree is now a logical key hierarchy. A subtree that has only readers keeps its own key, as before. Each node that joins two branches of readers is a *fork*: its key is hashed from the left branch's,
and wrapped with AES under the right's. A fork is made under the keys of the epoch in which a leaf beneath it last changed, so its 24 bytes stay the same until the next such change. An announcement lists every current fork.
A station that has missed any number of epochs hashes its keys forward, and opens the forks on its path in order. It overwrites the same 15 keys, so identities keep their format, and a station that is stolen later still opens nothing earlier.
Rovers and relays have separate forks. The keys of new squares likewise stay under the epoch that granted them, and go only to the relays that lack them.

**Abridging.** Before the first run a station sends only what an announcement does not share with the one in force, or with one that the fence has delivered. The receiver restores the whole and checks the one signature.
This knows nothing of the layout, so the roster's rows and the repeated moves shrink with the keys. We wrote the 35 lines, since every station must make the same bytes, on a microcontroller too, and a compressor does not promise that.

These are from `provision` on `generate canyon --stations 800`, retiring random ids. Each cell is the bytes that travel for one more theft, by a script that repeats the abridging.

| Shut out before | 0.9.0 | Abridging alone | Forks alone | Both |
|---|---|---|---|---|
| 1 | 790 | 718 | 856 | 605 |
| 10 | 1,905 | 1,725 | 2,335 | 638 |
| 50 | 4,205 | 3,616 | 5,174 | 644 |
| 100 | 6,443 | 5,401 | 7,916 | 650 |

In a season of 110 random epochs, 54 thefts of rovers took 564 to 660 bytes, 25 of relays 641 to 829, and 30 replacements of rovers 664 to 869. Under 0.9.0 the medians were over 4,000 even when abridged. No block of the timetable changed.

**What it costs.** The whole is about 23% longer, and so is the time to catch up. Each epoch's forks must follow from those of the last one made, so the history records the leases: 148 MB of folders after 110 epochs, against 101.
Parsing that took minutes at first. Each distinct line is now parsed once, and the 111th `provision` takes 2.4 s where 0.9.0 took 7.1 s, on a busy machine.
An old copy of the operator's folder that lacks an epoch which has begun can now make an announcement that some stations cannot open. They refuse it and stay as they are.
The first announcement after an upgrade has every fork new, so it is as slow as before.

## One run after another change

A change used to wait two runs behind the one before. A short one now needs one. In the simulator, with 10% of frames lost, 700 bytes reached all 1,059 stations in one run from each of 20 stations.
900 bytes failed from 5 of 37, and 1,500 from 8 of 37. **In every failure no other station had it,** since a rover's way in is the narrow place.

**Our wrong guess** was that the epoch's own first run would do for that. A model that tested the build from outside saw 8 of 105 hurried changes come a run late, with no fault. In a first run the relays have no book,
and in a fleet of few cells a rover with the book won the cell's parcels. Now a rover that has both wins, and a short announcement also travels in the run before, beside the repeats of the earlier one.
Its four cases failed 19 of 24 plays before, and none of 24 after. The two cures were not measured apart.

A theft behind a long change cancels that, and makes it again afterwards.

## A station that alone has the change

It used to begin the epoch alone. A rover that is not invited sends nothing, so the fleet never heard. We had rejected waiting, on the belief that a late announcement would cut the fence as it crept along.
That was true of the old carrier. The figures above show that today's brings it to all or none. So a station that is handed an announcement of up to 1,500 bytes marks it `unspread`, and does not begin it until it has heard
a relay deliver it, or the notice of it. A late one takes force at the end of the run that delivers it. The chain's model needed no new rule, since any station may hear any epoch at any time there.

The same outside test found that an unspread epoch still erased those that it was to cancel, so the station could not follow a fleet that began one of them. It now cancels nothing until it has spread.

## Moving the ground

`fleet move` gave standing relays new places from the third run on, while the rovers were still on the old ground. A later first run would only move the gap, since relays that are being carried serve neither ground.
It now fences both grounds first, with new relays, and frees the old ones when it is repeated. That needs more hardware.

## What is left

| Fault | Why it stays |
|---|---|
| The small side of a broken fence begins a change by itself, and 1 to 3 runs abort once the break is mended | It would have to know that it is the small side. A count of rovers would let them change what a post hears, and a count of relays would block a theft while added relays are in their crates |
| Hardware that has left with a cancelled epoch begins that. 22 such relays cost 3 runs | It [hears the notice](bugs/a-spare-began-a-cancelled-epoch.md) only if it is on in time. `fleet` prints the step that mends it |
| A theft that overtakes a move of many standing relays must carry their old places, and can exceed 1,500 bytes | A station that misses the theft begins the move, and must be able to come back |
| A fleet that is late for a longer period waits for its run numbers | Only the operator can renumber runs, and playing a number twice can give two results. Such an epoch is therefore never spread late |
| A doubling that has got the vote cannot be taken back in one step | Four of eight are no quorum, and the other four may still be committing |
