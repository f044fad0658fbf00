# Batteries misled the crew

**Found by** an independent test of the clients and connectors.

| How it showed | Cause | Fix |
|---|---|---|
| The page said that none needed a visit while a parked rover had 10% | The gateway kept only relays' levels | It takes all that the station lists |
| A spare with no gauge kept its predecessor's 10% for good | Nothing forgot a level | The station and the gateway drop one at its second turn with no level, if that run heard of the relay |

**Tests.** `a_parked_rover_with_a_low_battery_…`, `a_spare_with_no_gauge_…` and `a_level_is_forgotten_…`, which [replace two cases](../where-the-finds-went.md).

**Cost.** A level that is lost in two turns running is unknown until the next.
