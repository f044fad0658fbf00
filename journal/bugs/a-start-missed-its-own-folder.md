# A start did not sync a later epoch's identity, and missed an epoch that came while it started

**Found** by independent tests of the operator's tools, by models, on 0.3.0.

In `new-hardware-power-cut-bricks`, a folder was moved onto the card and the station took inputs. A power cut then left its identity
empty. Only a start that removed `never-started` synced the identity, and only epoch 0 has that mark. Now every start syncs it, with any
epoch that waits. A station's first start fails if it cannot. That costs about six syncs of clean files. Only the case tests it, since it needs a real
file system whose power can be cut.

In `rekey-while-starting-is-ignored`, `rekey` found no socket, and so left the epoch for the start to find, which had looked already.
The station now looks after it has made its socket, and again whenever it makes a lost socket anew. The test is
`an_epoch_that_is_installed_while_the_station_starts_is_found`. The case itself no longer sets up, since `rekey` now refuses an announcement
at a station that cannot tell the time.
