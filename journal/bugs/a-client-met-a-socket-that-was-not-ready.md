# A client met a socket that was not ready

**Found by** an independent test of the clients, in the shipped unit's layout.

**How it showed.** As a station restarted, `submit --wait` and the Python client ended with "Permission denied". It took a pause at the start: 400 plain restarts did not show it.

**Cause.** The socket had its name before it was opened to the group.

**Fix.** It is made under another name, and renamed once it listens.

**Cost.** None.

**Test.** `a_socket_has_its_name_only_once_its_group_can_use_it`.
