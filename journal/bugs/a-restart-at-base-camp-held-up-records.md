# A restart of base camp's rover held up records

**Found by** an independent test of base camp.

**Seen.** After that rover restarted, the others sent no new record for eight runs.

**Cause.** Rovers tell gateways apart by a tag, and wait for each that has lately answered. The tag was drawn at each start, so the last one passed for a second gateway that had fallen silent.

**Fix.** The gateway derives its tag from the camp key and its rover's id, and signs it with the answers.

**Cost.** None.

**Test.** `a_restart_of_base_camp_s_rover_holds_up_no_record`.
