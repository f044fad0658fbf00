# A key counted twice once its sender had forgotten it too

**Found by** reading, and then shown on processes. A gateway or a Python client has `{"add": 5, "key": "old"}` counted. The rover's log is lost, and so is the gateway's state or the client's process. The key comes again, and release 0.9.0 calls it `counted` a second time. By default the gateway's state is in the rover's folder, so one lost card was enough.

**Cause.** A resend is safe if it says when the key was first sent: the log then refuses it within its horizon. Only the sender knew that, and a sender that had forgotten sent the key as a new one.

## What no design can do

Take two histories. In one, key A is counted, and in the other key B, with the same amount. Then everything that has seen a key is lost, and A comes. The row is the same in both, since it has no room for keys. So the answer is the same: A is counted twice in the first, or is refused in the second, where it is new. A rover that refused would refuse every plain key for the rest of its life after one lost card.

So something that has seen the key has to survive. The choice is only what that is.

| Option | Verdict |
|---|---|
| Refuse every key after a gap, unless its sender dates it | Not built. `mosquitto_pub` and every program written for 0.9.0 would stop working at that rover |
| The broker retains only a mark that some gateway has taken keys | Not built. A new gateway would know that it has forgotten, but not what, which is the row above |
| One retained topic for each key | Not built. A new gateway would have to take a season's topics in one burst, and brokers bound a client's queue |
| **256 retained pages of hashes** | Chosen for the gateway. The broker is on another machine, and has seen the keys anyway |
| The Python client saves each last answer | Not built. It would answer for a rover without asking it, also for a stand-in's fleet that is played again |
| **The Python client notes each key and its run in SQLite** | Chosen. A program can repeat a key only if it has kept it, so notes on the same disk last as long as they are needed |

## The fix

Both note a key before its first sending, with the earliest run that could count it. A key that is found there is sent as `unanswered` since that run, and the station's old rules do the rest: a log that has it gives the first answer, a log with a gap over it says `unknown`, and any other takes it. Nothing changed in the core or in a format.

The gateway's store and the broker each have all the pages, and they are joined at each connection. So either may be lost, and the other later. A state of 0.9.0 gives its requests' keys, with run 0.

The first version could have lost inputs. A gateway that died between the broker's page and its own request would take up to 64 new keys for repeats, and a lost log would then leave them `unknown`. The store now names those keys in the same write as their pages.

**Cost.** For each batch of new keys, the gateway has one more sync and one round trip. A page takes about 23 bytes a key, so it is 9 kB at 100,000 keys, and each connection reads all of them. The client has one SQLite commit for each key. If it cannot write, it warns, and treats every key as a repeat from run 0.

**What is left** is the proof's case: the log, the gateway's state and the broker's retained messages all go before the next connection, or the notes go with the log while the program's keys do not. `submit --key` and the Rust client keep no notes. They hand their caller a receipt to keep.

**Tests.** `python/tests/test_losses.py`, whose five cases failed on 0.9.0.

## Two faults at the broker

| Fault | Fix | Not taken |
|---|---|---|
| MQTT 3.1.1 acknowledges what an access list drops, and only `online` was checked | The first message of a connection on each topic must come back within 10 s, or an alarm names the topic. One of `runs/` and one of `keys/` stand for the rest. While `runs/` is dropped its cursor stays at 0, so a mended broker gets every run | MQTT 5 says so in its acknowledgement, but not every broker has it |
| Two gateways of one rover have one client id, and took the connection from each other for ever | Both are on the rover's machine, so the first holds an abstract socket, and the second exits. It misses a broker that goes by two names, and gateways in different network namespaces | An id for each state would lose the inputs that the broker has queued, whenever a state is lost |
