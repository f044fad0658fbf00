# Errors and logs quoted secrets

**Found by** an independent test of the documented guards on access.

**How it showed.** If the file of `--tls-key` or `--mqtt-key` had lost its line breaks, the gateway printed the whole private key as a list of bytes. With `QUIET_MESH_LOG=trace`, its log held every answer of the station, tallies included.

**Cause.** Both times a library's words were passed on unread. The PEM parser's error quotes the line that it could not read, and the HTTP library traces every byte.

**Fix.** A PEM error is now told in our own words, unless it is one of the operating system. That goes for certificates too, since a key may be given in their place. The logger drops all `debug` and `trace` lines that are not Quiet Mesh's own, so a library that is added later cannot bring the fault back.

**Tests.** `test_no_error_quotes_a_key` and `test_the_fullest_log_quotes_no_answer` in `python/tests/test_secrecy.py`.

**Cost.** The libraries' debugging lines can no longer be turned on.
