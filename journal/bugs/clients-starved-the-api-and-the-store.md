# Clients took the store's descriptors, and the API's thread

**Found by** a model whose clients kept within every documented limit.

## Descriptors

The limits allowed 960 connections, and a second descriptor for each of 448 requests, against systemd's 1,024. Saves then failed with `os error 24`.

`LimitNOFILE` in the unit would mend one way of starting. The station now raises its own limit to the hard one, sets 64 aside, and fits its limits to the rest (`Room`). Second descriptors
are counted, and at most 192. One cap on all connections would not do: with fewer places than its lobbies have, idle or waiting clients would fill them, and nobody would make way. Idle
connections shrink first, so under a hard limit of 1,024 every other limit stands.

**Test.** `clients_leave_the_store_its_descriptors`, under a hard limit of 200.

## Waiting clients

Each piece of news woke all who waited, and each looked in the store again before the thread read any socket. After 1,000 runs out of reach a fate takes about 5 ms to look up, so 100
clients held everyone up for 0.5 s a run.

A client whose last look took over 250 µs now takes turns with its like, and other work goes between them (`Turns`). Turns for all would put a wait for a run behind those 100 fates.
The looks cost as much as before, but a request waits for only a few of them.

| 100 clients wait for a fate by `first_run`, after 1,000 runs cut off | The slowest `status` in each of 5 runs, on a busy machine |
|---|---|
| Release 0.7.0 | 484 to 834 ms |
| With turns | 16 to 29 ms |

Our first try waited by receipt, and showed no stall even on 0.7.0: those waits end at once, with a new receipt.

**Test.** `a_request_does_not_wait_for_the_slow_looks_of_all_who_wait` counts looks, not time.
