# A benchmark read an old gateway's address

**Found by** CI, on a commit that had passed it on another machine.

**How it showed.** `benches/history` said that the gateway had started in 0.00 s, and `curl` then found nothing at its port.

**Cause.** The script starts a gateway twice, and reads the address from `gateway.log`. The shell empties that file only in the child, after the fork. On a busy machine the parent looked first, and read the first gateway's address.

**Fix.** The script removes the file before it starts the gateway.

**Test.** `.ci/steps/benches` plays the script. With a pause of 0.1 s before the child's redirection, the old script failed every time and the new one never.
