# The error for a GPX file in an undeclared encoding named no cause

Found by an independent test of the tools, by a model.

**How it showed.** In `gpx-error-says-nothing`, a file in Latin-1 with no declaration gave "description() is deprecated; use Display".

**Cause.** `xml-rs` gives that text as the `msg` of an error in decoding.

**Fix.** Such an error says to save the file as UTF-8.

**Test.** The last file of `any_valid_gpx_is_read_and_a_broken_one_is_named_by_line`.

**Cost.** Nothing.
