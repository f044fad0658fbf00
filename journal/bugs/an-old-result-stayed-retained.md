# An old result stayed retained

**Found by** an independent test of the connectors, which read the first case in the code, and by the fault test of a season.

**Last year's result.** A gateway leaves a result with a higher number retained, unless that started before its own. The two times come from different computers. If the new fleet's clock was unset, or the old one's ahead, last year's census stayed all season. No run of a fleet starts after a later one has been heard of, and both of those times are by the gateway's own machine. So the first run that starts after the gateway has heard a higher number now displaces it. The test is `test_last_year_s_result_gives_way_though_its_clock_was_ahead`.

**A stale repair.** A gateway whose result has crossed a newer one retains that again. It did so even if it had just published a still newer one of its own, so subscribers saw runs N, N − 1 and N. It now repairs only with a result that is newer than its own. The season's rule `retained` showed that in 2 of 16 seeds, and is its only test. Two gateways can still cross for a moment, since MQTT has no conditional write.

**Cost.** An old fleet's result can stay retained until the new fleet's next run.
