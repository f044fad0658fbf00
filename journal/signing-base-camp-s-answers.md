# Signing base camp's answers

**The problem.** A stolen rover holds the key of the window's rows, so it can send a row of answers. Each answer is hidden by a pad that the thief lacks, but there are only three verdicts, so one guess in three says "saved".

**What that costs now.** The record is called `delivered` too early. It is not lost: the rover keeps it, and sends it again when the true gateway says that it is behind. To have it erased, the thief must also forge a backup, while no true gateway answers, and the rover must hold over 256 KiB or 1,024 records.

**No new key is needed.** The gateway already signs its answers, and every rover has the public key. Only the signature's 64 bytes do not travel.

| Option | Cost for 800 rovers with 128 bytes each |
|---|---|
| Longer rows | Every row has one length, so all grow from 210 to 274 bytes, and the window by about 30%. The timetable of a running fleet would change at an upgrade |
| Two pages of answers | No air. But a rover that is on for two runs a day, at a fixed hour, could be on the wrong page for good |
| Signing only where the row has room | None up to 540 rovers, and no protection above |

These are counted, and none was built. Longer rows are the sound one, for fleets that are planned anew or changed.

**Test.** `known_issue_a_stolen_rover_cannot_have_a_record_called_delivered`.
