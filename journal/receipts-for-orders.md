# Receipts for orders

## The problem

An order was called carried once it was in a result. Its addressee could die in that run, stay away for longer than missed results are kept, and never
see it. A sender that lost its disk and used a key again was told of the first order's run, and the second text never left. An order that had waited out a
day's cut looked as new as the one that replaced it. And the log that kept orders from being carried twice grew with every sender, until no run could pass it on.

## Options

| Option | Verdict |
|---|---|
| The book holds an order until its addressee has it | Not built. The book must fit a run, so one order to a dead rover would take the room for good |
| The addressee answers with an order | What users were told to do. It takes room, and the answer needs a receipt too |
| The sender holds it, and the next run's entries are the receipt | Built |

Every entry already names the last run that its rover committed, for the sake of [the book](the-book.md). If that is the run which carried the order, the
addressee has it on its disk. So a receipt costs an entry nothing. The book keeps it, at about 15 bytes, until the sender's own entry shows that it has seen it.
In a calm fleet the list is empty two runs after an order. It holds 64 at most. A motion that is short of room first dropped them all, and with that forced on, no order ever ended in 57 of 60 seeds of the
search. It now keeps the newest, and new orders wait a run.

A receipt names the order's id, addressee and text together, so a second text under one key is another order.

## The price

An order now arrives at least once, where it was carried once. An addressee that commits the run and then misses the next is sent the order again, and
`inbox` hides the repeat. To keep that rare, a sender offers an order again only after a run has heard its addressee. An order to a rover that stays away for 40 runs is in two results.

An order to all is not repeated for the last few. That would show an old order to 799 rovers whenever one came back. It is repeated until a quorum has
it, and the sender is told how many did not say so.

The log also told a rover with an old disk which of its orders had gone. Now the row does: if a later disk has entered runs, the orders from before are
given up as `unknown`, since any of them may have been withdrawn.
