# The gateway's words misled

**Found by** independent tests of the gateway against Mosquitto, and of the pages.

**How it showed.** A self-signed broker gave `CaUsedAsEndEntity` for ever. A certificate of X.509 version 1 gave "--mqtt-key does not suit --mqtt-cert", though it did. `mqtts://[::1]:PORT` never connected. After two aborted runs the crew's page said that nobody was missing.

**Cause.** The TLS library's errors were passed on raw, or all blamed on the key. The brackets of an IPv6 address were taken for a part of its name. The page drew the last census as if it were of the last run.

**Fix.** Each fault of a certificate is told in words, with the `openssl` options that mend it. No check is skipped: accepting an authority's certificate as a broker's would need a verifier of our own. The brackets are removed. The page has a banner whenever its census is older than the last run, and then says that who is missing is not known.

**Tests.** `test_a_certificate_that_will_not_do_is_explained` in `python/tests/test_broker.py`, which also follows the advice, and `a_census_that_aborts_have_followed_is_shown_as_old`.

**Cost.** None.
