# Private files followed the umask

**Found by** an independent test of the documented guards on access.

**How it showed.** With `gateway --state DIR` in a folder that `mkdir` or systemd had made, `gateway.redb` had mode 644. Every user of the machine could read each rover's tally, every result and every order in it. A station's folder that had been through a zip file stayed open too, apart from `identity` and `state`.

**Cause.** Six places each had their own few lines for making a private file, and each forgot something else. The gateway set a mode only on a folder that it made itself. The station closed only two parts of its folder. `history.jsonl` was never private, and an operator's folder that a copy had opened was never closed.

**Fix.** The crate `private` now makes and checks all such files. It closes a file that was there before, reads the mode back, and refuses a file system that keeps none. A folder that the user names, such as that of `--state`, may be shared, so its files are closed and the folder is left alone. An operator's folder is closed whole, and so is a station's that everybody can read. The first fix closed any station's folder, and an independent test showed that this shut the group out of an `--api` folder within it. One that only lets others pass now has the station's own files closed instead. Closing every file there let a note of root's keep the station from starting.

**The same mistake elsewhere.**

- With no secret, the page and `/metrics` answered every user of the machine. The gateway now looks the other end of the connection up in the kernel's table of sockets, and answers only its own user and root.
- The folder of `--api` followed the umask the other way: under 077 it shut out the group that the socket is for. The station now makes it with mode 750.
- The station locked that folder itself, so whoever could read it could take the lock and keep the station from starting. It now locks a private file there, `api.lock`. The file also tells the commands that the folder is one of `--api`. They had guessed that from the number of its entries, so `submit` gave up on a restarting station if two other files lay there.

**Tests.** `python/tests/test_secrecy.py`, all of which fails on 0.10.0, and the unit tests of `crates/private`.

**Cost.** A Prometheus that runs as another user now needs `--secret-file`. `simulate`, `cluster` and `plan` no longer write to a file system on which everybody can read everything.
