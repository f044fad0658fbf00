# A beacon that opens gossip

## The problem

With no fence the beacon ended a run. So a rover that had missed a change lost its first run back, and an added rover its very first. The seasons' judge had excused that. Once it no longer did, nearly every season with no fence failed, which is a quarter of all.

A fence has a silence for the change-over, and plans each block as it comes. Gossip has neither: the stand-in takes its plans 2 s ahead, which is longer than a small fleet's whole run.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| A beacon and a pause of 2 s before the entries, so that no plan is outdated | It makes a run of nine rovers three times as long |
| A beacon and a public silence of one save | It lengthens every run, and fits no stored epoch whose period is full |
| A rover that may be behind only listens at first | Posts would hear who has missed a commit |
| Go on by the old plans, with the new keys | It jams its neighbours all run, and new hardware has only plans to listen |
| **Give the beacon the first quarter of the time in which entries are saved, and plan again** | Chosen. No length changes |

## The design

- The opening is whole blocks, and at least one. Gossip is idle then, unless disks are quicker than the class allows for.
- A rover that has not just committed saves its entry as before, and keeps it out of the table until the opening is over. What it passes on of others binds it to nothing, so it can still start the run over.
- If the opening brings an epoch, the rover waits for that up to the entry slot. It then attaches to the stand-in again, which drops its plans. A modem asks for each plan shortly before its block, and is left as it is.
- In a rest, every rover listens to the opening.
- A change of the timing moves the runs earlier in the period, as on a fence. Otherwise the rover would have begun the run alone, on another frame length.

## What it costs

- A rover that changes over has three quarters of `save_ms` for the epoch's files and a second entry, or half in a fleet of long blocks. With a slower disk it is a run late, as before.
- It is off the air for as long as it takes to attach. Posts could already tell such a rover, which kept another schedule for a whole run.
- Each rover's receiver is on for the opening of every number that the fleet rests in.
- The virtual clock waits once more in each run.

## What it gave

Ten seeds had failed `rejoins`. Played again, nine passed it. In the tenth the rover committed, and sat out a season's first run as the promises allow.

## What is left

Rovers that have all missed a change still come back by hops. The opening was not played on a modem or a slow card.
