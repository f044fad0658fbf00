# A result nested 124 deep committed, and then no page of reports could be read

Found by a model that did not write the code, in an independent test of the clients (`deep-result-breaks-inbox`).

A result was tested for reading back from two levels down, as in the store. A learned result in a page of `/v1/runs` is four down. It is now tested there, so such a run aborts with an alarm.
The test is `a_decision_that_can_be_stored_reads_back_from_a_page_of_reports`.

**Cost.** A result may be nested two levels less deep than before.
