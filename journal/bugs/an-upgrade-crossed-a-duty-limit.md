# An upgrade took relays over Europe's duty limit

**Found by** an independent test of the fixes, by a model, before any release had it. `plan` gave a relay of 8 rovers on `halow`, with a period of 60 s, a duty of 0.72% in 0.5.0 and 1.22% after. The limit is 1%.

**Cause.** [The longer phases](phases-too-short-for-poor-links.md) come with the upgrade, and more than double a small fleet's air. Nothing held them against the band's limit.

**Fix.** A class names no band, but every profile at 868 MHz is under 1 Mbit/s. Such a radio gets the longer phases only if the run's whole air time is within 1%, which no station can then exceed.

**Test.** `a_slow_radio_gets_longer_phases_only_if_its_whole_air_is_within_the_duty_limit`.

**Cost.** Those fleets keep the lengths of 0.5.0, although a relay transmits for only a part of the air time.

**Left.** The limits at 2.4 GHz are not checked. In 15 small fleets on five such radios, `plan` gave the same verdict before and after. Their air and energy [do grow](../figures-of-the-earlier-fence.md#what-a-full-run-costs).
