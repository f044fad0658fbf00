# Which records a broker has had

**The problem.** A gateway kept one mark for each rover, and published what had a higher place. Independent tests of base camp and of the known bugs broke that in four ways. A record that only one gateway held was skipped once the other published a later one. A record that a rover took with an old clock was skipped, or published twice. After a restart of the broker, a second gateway published everything again.

A place comes from a rover's clock, and a mark says nothing of the records before it. The fact that is needed is the set of ids that the broker has had. The history now has that set. The question was how one gateway learns what another has published.

| Option | Why not |
|---|---|
| A lasting subscription to all records | They share the broker's queue with inputs, which is 1,000 messages in Mosquitto. A new or restored gateway has no such queue |
| A retained list of each rover's last 2,048 ids | 16 kB with each record. At 144,000 small records a day, that is 2.3 GB |
| Hashes of the last 2, 4, 8 and more ids | It reads thousands of rows for each record, and a gateway with a gap repeats up to half |
| Refusing a record while its rover has no clock | It cures only one of the four, and a rover with no sky could file nothing |

These figures are estimates. None of the four was built.

**Chosen.** A rover's records already form a hash chain. Each published record carries its point, and a `depth`: how many records before it on that chain the broker has had. A gateway that holds the same point holds the same records, and notes them all. That is exact, and about 40 bytes. Each connection also leaves its last claim for each rover under `records-turn/`, for a broker that has forgotten.

A first form had the place of the earliest such record, and not a count. A record that is handed in again has the same point and another place, so that could have passed over one that was never published.

A gateway that is catching up hears a claim before it has the record that proves it. It holds that rover's earlier records until the proof comes, a later record comes, the rover has nothing left to send, or the rover has been silent for 16 windows. It then publishes them. So a place can delay a record, and never skip one.

The records of 0.15.0 first had no links, and an independent test of upgrades saw a second gateway publish them all again. The upgrade now works their chain out from their ids.

**Cost.** Two rows for each record in the history. The promise is "at least once", and docs/gateway.md lists where a repeat is left. The upgrade takes an old mark to cover all before it, so a record that 0.15.0 skipped stays in the export only.

**Tests.** `a_record_is_passed_over_only_on_a_proof_that_the_broker_has_had_it`, `a_gateway_that_catches_up_waits_for_the_proof_only_while_it_can_come`, `test_a_second_gateway_repeats_no_record_after_the_broker_has_forgotten`.
