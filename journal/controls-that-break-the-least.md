# Controls that break the least

As the fence grew stronger, several controls stopped failing, and were made to break more. They then showed only that gross faults are caught. We measured the least damage that each check should catch.

| Control | Was | Is | Measured |
|---|---|---|---|
| A deaf post hears rovers alone | No callers, no spare cover, less muffling and less margin | No callers | 1.12 against the bound of 0.75, and 0.20 with them |
| A flood breaks a heedless fence | A fence for k = 1, with bounds of 3% and 6% | The usual fence, with 0.5% and 1% | 0.1% if it is laid for floods, and 1.5% if not |
| A fence is frail | Every second relay gone | Every fourth | 98.6% are served. With every fifth gone, at least 99.4% are, so that fence is not frail |
| Callers are too quiet | 3 dB | 2.75 dB | None of 1,000 fences leaks at 2.25 or 2.5 dB |

The controls of the audit and of the simulated fences were not measured again.

## Three changes of 0.12.0, read again

These verdicts are model-labelled.

| Change | Verdict |
|---|---|
| The export's test kept a rover away for 780 runs, and not 44 | As strict, but it took 100 s. The rover is away for 44 again, and comes back out of reach, so the export must also prefer another's commit to its abort |
| Tests drop heartbeats from a command's errors | It dropped any line of that shape. An error or a warning is now always kept |
| A start skips a damaged result that is over 32 runs old | As strict as 0.11.0, which did not read those. The unchanged `a_stalled_read_…` shows that the damage is told when the result is asked for |
