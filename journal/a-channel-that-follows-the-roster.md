# A channel that follows the roster

After `fleet add` the stations changed to a roster that was larger than the channel's scenario, and were all refused until someone restarted it on the new one. The channel lacked only the places of the new stations.

| Option | Verdict |
|---|---|
| `fleet` tells the channel | It knows one station's folder. That station's channel may be across a network, or one shard of many, and a restart would forget |
| The channel watches the operator's folder | That has the operator's key, and is on another machine |
| **New hardware says where it stands as it attaches** | It needs no new path, and is said again to a restarted channel. Shards pass it on with their beat |

The place is in the new folder's `stand-in.json`. A thief of that hardware learns from it where the operator had meant it to start. Only the fleet that is playing may grow, so a fleet on the wrong scenario is refused as before.

A relay that an epoch moves stays where it was until `steer` moves it, as it would until a crew came.
