# Every finding has an age

## The problem

The crew's page took its figures for current unless it had heard of a later run. A dead station tells of none, so the page said that nobody was missing, under the present time. Each sentence had its own test for being old, and most had none.

The live page used "down" for three things: relays with no power, the unheard relays next to the heard ones, and all that were not heard. After a break it gave 24, 10 and 48.

## What was built

The crew's page is drawn from a `Situation`, in which each finding is wrapped with its run, that run's age, and whether it is current. Current has to be shown: the station answered in the last 5 s, has a clock, and has seen no later run end. The calm sentences are printed only then.

- Who is missing comes from the last run with members, of any season. Only the totals end with a season, and they end as soon as the station's season is past that of its rows.
- An absence is given as "or earlier" unless the run before it is known to have counted the rover.
- The live page's data splits the unheard relays by whether they are running now, which the launcher knows. Its list, legend and table all count from that, and only a relay that is not running is to be mended.

| Option | Verdict |
|---|---|
| Add the dead station to the template's test for old figures | Not built. It misses a hung station and one with no clock, and the next page would need it again |
| Call a figure old after one period by the wall clock | Not built. The stand-in's clock keeps no pace |
| Hide old findings | Not built. The last known list is what a crew goes out with |

## What stays

A browser shows the page that it has for up to 30 s, with the time at which it was drawn. The crew's page still says "down" of a relay that was not heard, since a rover cannot tell why.
