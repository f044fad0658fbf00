# `dropped --key` failed when it was repeated

**Found by** an independent reading of the clients. The manual calls each option safe to repeat, but a second `dropped --resend --key K` exited 2.

**Cause.** A key that is not listed was taken for a typing mistake.

**Fix.** It is one only if the log does not have the key at all. That costs one request for each key.

**Test.** The last test of `tests/epochs/taken_back.rs`.
