# An image of a machine sent an order again that had been delivered

`under_random_faults_no_run_is_undone_and_every_order_arrives_or_is_said_not_to_have` found it with seed 31, once longer saves had changed that seed's history. It fails without the fix.

An image was taken in the run that carried an order. The rover restarted, and saw the receipt while it was still claiming its row, so the book dropped the receipt. The image was then put back. The row had not
changed since, so the disk looked sound, and it offered the order again.

A receipt now stays in the book until its sender enters as the owner of its row. That entry moves the row past any disk that lacks the receipt, and such a disk gives its orders up. It costs a receipt's room for the runs of a recovery.
