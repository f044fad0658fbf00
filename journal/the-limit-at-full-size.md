# The limit at full size

## What only more machines can answer

The manual allows 20,000 stations, and no more than 11,200 had played as processes. Do 20,000 commit exact sums and count those that are owed a run, under load and with 5% struck in each run? Which gives first?

They need 40,000 threads, where the kernel has 32,768 ids, and about 125 GiB. So one machine cannot tell. With 32 GiB each, five machines would only just hold them, so we ask six, each with a shard of the channel.
