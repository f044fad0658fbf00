# A catch-up blamed a sound clock

**Found by.** An independent test of wrong clocks.

**Seen.** `rekey --catch-up` at a stopped rover said that a wrong clock had erased its keys, and asked for the secret `ratchet`.

**Cause.** It compared a file's date on one computer with the signing time on another.

**Fix.** It refuses only if the running station's radio is behind its keys.

**Cost.** A rover that really was misled, and is visited while stopped and with no `ratchet`, needs one more epoch.

**Test.** `refusals::a_stopped_rover_catches_up_although_its_computer_s_date_is_behind_the_operator_s`, in `tests/epochs`.
