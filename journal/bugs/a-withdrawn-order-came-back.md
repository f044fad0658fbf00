# A withdrawn order came back

**Found by** independent tests of the core, and of the clients and connectors.

**How it showed.** An order was withdrawn while its gateway was down, and the rover then lost its store. The gateway sent it again, and it arrived. A rover that ran from an earlier copy of its folder sent a withdrawn order by itself. A resent order could also arrive after a later one that countermanded it.

**Cause.** Only the store knew of a withdrawal. A copied folder left the quorums, but trusted its outbox. The log knew an order's place only under the run that its client named, and a new log gave the first place of a period to whichever order came first.

**Fix.** The log, which outlives the store, marks the last 64 withdrawals in a spare bit of their places. It forgets the earliest given first, so it knows which orders it can no longer answer for, and calls those `unknown`. A start gives it those that an earlier release left in the outbox, which an independent test of the fix found missing. A copy calls its open orders `unknown` at its first start, and only then. The log finds an order by its id alone. A log that may lack earlier orders numbers new ones from 512, and resent ones from 0.

**Tests.** In `crates/station/tests/station/orders.rs`: `no_withdrawn_order_comes_back_…`, `a_copied_folder_offers_only_…` and `an_order_that_is_sent_again_stays_before_a_later_one`.

**Cost.** No new format. A folder that is moved to another disk is a copy too, so its open orders end `unknown`, and have to be given again under new keys. That cannot be helped: the same bytes start in the same mesh whether the original was deleted, or ran on out of reach and withdrew the order. If the log is lost with the store, nothing at the rover differs between an order that was withdrawn and one that was not, and a client that sends it again has it carried.

## After a lost log

An independent test of the core and the clients found two more ways.

| How it showed | Cause | Fix |
|---|---|---|
| A withdrawal was confirmed while `identity/own-entry` could not be written, and a lost store undid it | Only inputs checked the second copy | A withdrawal gets `not-saved` too. The order is no longer offered all the same |
| A restarted program repeated its order after a lost log, and it arrived as the newest | Orders were not noted | `order` and both clients note each order's `given`, and each withdrawal, beside their keys. They send no order again that they know to be withdrawn |

That costs one status request and one sync for each order.

What stays is a withdrawal that the sender has no note of. A rover takes an order, and in one of two histories another client withdraws it. The log is lost before the next run. Nothing that is left differs, and in the other history the resent order must be carried.

The tests are `a_withdrawal_is_confirmed_only_once_both_copies_of_the_log_have_it` and `test_orders_keep_their_age_or_stay_withdrawn_through_a_lost_log`.

## Through a gateway

The fault test of a season, with more faults of gateways, showed that a gateway had no such notes. An order was withdrawn while the gateway was off, the log was lost, and the gateway had the order carried. It now sends orders by its user's notes, which costs it the same request and sync. `test_an_order_that_was_withdrawn_unseen_stays_so_after_a_lost_log` failed without that.

Another season showed a spare's gateway carrying an order that the old one had told as `withdrawn`. A withdrawal is now kept at the broker, [like a refusal](a-restored-gateway-undid-a-refusal.md), and `quiet_mesh.mqtt` notes each that it hears. `test_a_withdrawal_outlasts_the_whole_machine` and `test_an_order_that_was_told_withdrawn_is_not_sent_again` failed without those.
