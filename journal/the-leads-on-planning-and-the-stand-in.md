# The leads on planning and the stand-in

Each had been read in the code of 0.3.0, or seen once.

| Lead | Outcome |
|---|---|
| `fits_radio` for a radio that falls short | [Fixed in 0.4.0](bugs/short-radio-fits.md) |
| Nothing writes the scenario back after `--retire` | No bug. I made a second epoch from the unchanged scenario, and the station stayed retired. The scenario is the operator's own file, and `provision` says to mark it where retired relays leave floor unserved |
| `plan` refused its own output | [Fixed](bugs/two-parked-rovers-were-refused.md) |
| A floor 10 km wide at one point ran for over a minute | [Refused since 0.4.0](bugs/far-and-stray-shapes.md) |
| `delivered` for an addressee that was down | [Fixed in 0.4.0](bugs/check-passed-a-delivery-to-a-dead-rover.md) |
| A record that spans another length of run | [Fixed](bugs/check-failed-a-new-length-of-run.md) |
| A stranger that reaches a restarted channel first, and a shard with an empty folder and few stations | [Fixed in 0.4.0](bugs/channel-lost-the-beat.md) |
