# `--key` with no value took the next option for the key

Found by an independent test of the tools, by a model.

**How it showed.** In `option-taken-for-a-key`, a script ran `submit --add 5 --key $KEY --json` for two samples with `KEY` unset. Both exited 0 under the key `--json`, and the sum was 5. 0.3.0 refused that line.

**Cause.** So that advice could name a key that begins with a hyphen, `--key` took whatever followed it.

**Fix.** A key that is one of the command's own options is refused.

**Test.** `an_option_is_not_taken_for_a_missing_key`.

**Cost.** `--key=--json` is refused too. The API takes any key.
