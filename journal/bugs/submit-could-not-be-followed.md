# `submit` could end with its input saved and no way to go on with it

Found by independent tests of the clients and of the leads on loss, by models.

**How it showed.** Ctrl-C in `submit --wait` left neither key nor receipt (`interrupted-submit-tells-no-key`). With its output on a full disk it
exited 2 after the input was saved, and a retry doubled it (`submit-fails-after-it-is-saved`). Its advice `--key "lot$7"` named another key in a shell (`advice-changes-the-key`).

**Cause.** The key was printed only at the end, quoted as Rust does, and an error of printing was passed up like one of sending.

**Fix.** `submit`, `order` and the Python example print a random key before they send, and a waiting `submit` prints the receipt with each acknowledgement. A signal handler would
not have covered SIGKILL. A failed print is a warning, and the exit code stays that of the input. Keys are quoted by `shell-words`, may begin with `-`, and may be given twice,
since the advice is added to a command that may have one.

**Tests.** `a_client_that_is_killed_or_cannot_print_has_its_input_counted_once` and `advice_can_be_added_to_the_command_in_a_shell`. The second also shows that
the metric `inputs_acknowledged` no longer counts repeats.

**Cost.** One or two more lines on stderr.
