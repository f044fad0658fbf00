# Batteries misled the crew

**Found by** an independent test of the clients and connectors.

| How it showed | Cause | Fix |
|---|---|---|
| The page said that none needed a visit while a parked rover had 10% | The gateway kept only relays' levels | It takes all that the station lists |
| A spare with no gauge kept its predecessor's 10% for good | Nothing forgot a level | The station and the gateway drop one at its second turn with no level, if that run heard of the relay |

**Tests.** `finds/bridge/page-omits-a-parked-rover-s-battery` and `finds/bridge/spare-inherits-a-low-battery`, which showed them and now pass.

**Cost.** A level that is lost in two turns running is unknown until the next.
