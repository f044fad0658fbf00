# Missed results expired on their way to a rover

**Found by** a check from outside, by a model. A rover was off for 27 runs, an epoch began just before it came back, and it never learned most of those results. Orders to all were `delivered` and never reached it, since it learns them with their results.

**Cause.** Every station forgot a result after 32 runs, which is also how far back a rover is owed one. So the oldest had no time to travel. Three earlier fixes each changed the order of sending, and raced the same clock. It was lost whenever:

- an epoch began, which emptied the relays' memory;
- the relays restarted, and rovers handed back the oldest first, which expired in the run that it arrived;
- results were longer than a cell's parcels, or than a slow radio's gather.

**Fix.** What is kept is no longer what is owed. Stations on a fence keep results for 768 runs, and through epochs. The latest goes first everywhere, so the rules for old, long and fitting results are gone.

No frame is longer. A run has 24 periods of roll call, and each now tells another page of 32 runs. A rover asks for the latest that it lacks and the 21 before it. Neighbouring cells hand back different results.

Twelve rovers. The figures are runs until the last result is learned, which in 0.7.0 was never for the oldest:

| Rover 0 missed | Spares | Then | Kept for 768 runs | And cells differ | Four parcels instead |
|---|---|---|---|---|---|
| 40 short results | None | An epoch | 3 | 3 | 3 |
| 32 short results | None | The relays restart | 34 | 14 to 20 | 11 |
| 32 of 3,000 bytes | None | The same | 78 | 77 | 37 |
| 32 of 16,000 bytes, beside one camp | Two | The same | | 145 | |
| The same | None | The same | All but 4 | | 206 |
| 30 of 8,000 bytes, on LoRa at SF5 | Two | Nothing | 76 | 76 | 76 |

A fence with no spares has one parcel a cell. Four took only 14 ms more, but a fleet whose run nearly fills its period then could not take back an epoch, so we left every length as it was.

A start at first read only 32 results from its disk. A second check from outside then lost the older ones whenever the rover restarted as it caught up, or all the others did while it was away. It now reads all 768.

**Tests.** `a_long_absence_is_made_up_though_every_station_restarts_meanwhile`, `results_of_any_length_are_learned_though_the_relays_restart_as_the_rover_returns`, `relays_keep_their_results_through_an_epoch`, `a_delivered_order_to_all_reaches_a_rover_that_was_off_for_a_day` and `on_a_slow_radio_a_rover_learns_thirty_long_results`.

**Cost.** A captured relay's memory has 768 results, where it had 32. They take about 100 kB for a census, and 12 MB at their longest. A page is told once a run, not eight times, so a lost frame can delay an ask by a run. An event's id has up to 208 digits while a run is open.

**Not taken.**

| Option | Why not |
|---|---|
| Relays save results | New hardware has none, and a stolen disk would show them |
| A relay fetches only what a rover asks for | A rover cannot tell a run that all aborted from one that it missed, so asks for those would block the rest. [The next carrier](../the-thin-carrier.md) has each result name the one before |
| An order to all is `delivered` only once every rover says so | With one rover dead it never would be, and `order --wait` would never end |

**What is left.** With no spares, results of over about 14 KB still come back too slowly for all 32. With no fence the window is still 32 runs. A rover that is away for longer misses an order to all, and is among its `unconfirmed`.
