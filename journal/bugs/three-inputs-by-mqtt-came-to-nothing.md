# Three inputs by MQTT came to nothing

**Found by** an independent test of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new addition ended `unknown` at a spare that was on before its epoch | Its gateway had had no date, and offered run 0 as a fresh one | It offers none | `test_a_spare_that_waits_for_its_epoch_…` |
| A new correction ended `unknown` at an image | The date was the image's last run. The gateway knew that its own date made a key new, but used that only for additions | It does so for corrections | `test_a_new_correction_counts_at_an_image` |
| Python's `Station` got `bad-request` for a key that it had first sent by MQTT | It copied the gateway's fields from the notes | It copies only a station's | `test_a_key_that_went_by_mqtt_…` |

**Cost.** None.

A new reading still ended `unknown` at an image, and was [mended later](three-more-faults-of-senders.md).
