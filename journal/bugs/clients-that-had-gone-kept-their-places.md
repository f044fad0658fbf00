# Clients that had hung up kept their places, and pushed live ones out

**Found** by an independent test of the clients, by a model: in `closed-streams-evict-a-live-one`, 16 streams that were each closed at once
ended a live one, and 128 abandoned waits did the same to a client that waited.

**Cause.** The server lets a client stop writing before it reads, and to hyper a client that has gone looks the same.

**Fix.** A `GET` watches a second descriptor of its socket for the kernel's hang-up, which a half close does not raise.

**Test.** `clients_that_have_hung_up_take_no_place_from_those_that_wait`. **Cost.** One more descriptor for each client that waits.
