# `provision` took fences that were known to leak

**Found by** an independent review of the tests that had been eased, by a model. `--rule plain` loses to posts that hear 5% less far, in every run. With `--bears 0.05`, one post that hears a tenth less far heard rovers alone up to 1.6 times in 300 runs when relays lost power. `provision` took both in silence.

**Cause.** The plain rule leaves a hole round each listener by design. A sparse fence has no cover to spare for deaf posts, and the placer's last guards looked only at posts that hear as a rover does.

**Fix.** The placer now puts a guard behind each single post that three failures would leave alone with rovers, if it hears 0.9 as far, or two failures at 0.8. That matters because 0.05 is the default on LoRa. Its old guards are needless [now that k is 3](lost-power-added-up.md).

| Times in 300 runs that one post hears rovers alone, on 30 km | Relays | It hears 0.9 as far | 0.8 |
|---|---|---|---|
| The default | 276 | 0.002 | 0.06 |
| `--bears 0.05`, before | 201 | 1.6 | 24 |
| `--bears 0.05`, now | 216 | Under 0.001 | 1.0 |

Pairs of deaf posts still do better on a sparse fence, and no guard mends the plain rule. So `provision` needs `--unfenced` for that rule, and for a `bears` below the radio's default. A fleet that has such a fence already is only warned, so that it can still shut out a thief. Since 0.15.0 [the relays are measured](../judging-a-fence-by-its-relays.md), and `bears` is not read.

**Cost.** These guards are up to 15 relays on a sparse fence, and were none on the default ones that were tried.

**Tests.** `a_single_deaf_post_hears_rovers_alone_only_once_callers_are_gone_too` holds sparse fences to its bound again, and the bound is ten times stricter. `a_fleet_takes_a_flawed_fence_only_on_request_and_can_then_shut_out_a_thief`.
