# Shortening the manual

The README and `docs/` had 34,622 words in 0.10.0, by `wc -w`, and 38,860 in 0.13.0. The fixes between took exceptions out of the promises, but each also added a sentence on its mechanism.

About 750 words were cut that another page, the known issues or a command's own message already said. About 3,750 were **moved, and not cut**. Those are rules that only someone who changes the code needs, such as the channel's faults, the proof of a clock and the marks on a receipt. Each now lies in a README beside its code, and the manual links to it.

So the manual is shorter than that of 0.10.0, but the project's prose as a whole is longer.
