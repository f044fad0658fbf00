# A few hundred waiting MQTT calls never returned

**Found by** an independent test of the gateway's waiting requests. Release 0.15.0 does the same.

**How it showed.** 400 threads each sent an input through the Python MQTT client. All were counted, and no call had returned a minute later, on a busy machine.

**Cause.** Each call asks for a date every 5 s, each answer goes to every call, and each call read its notes for each. The work grew with the square of the calls.

**Fix.** A call reads them only for a date that differs from its last. Each date still goes to every call's queue.

**Cost.** None.

**Test.** `test_a_call_reads_its_notes_for_no_date_that_it_has_seen`.
