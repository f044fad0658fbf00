# Valid GPX was refused, and half of a joined file dropped

**Found by** an independent test of planning from the manual, by a model.

**How it showed.** In `gpx-dropped-or-refused`, a prefix, `magvar`, `url` or an empty `sym` gave an error with no line. Of two exports joined into one file, the second was dropped.

**Cause.** The `gpx` crate judges elements that we do not use and stops at the first root's end. We counted the text `<wpt` to find lines.

**Fix.** `xml-rs`, which that crate is built on, gives the elements, their lines and the encoding. Only points and names are taken. `gpx` still writes the crew's file.

**Test.** `any_valid_gpx_is_read_and_a_broken_one_is_named_by_line`.

**Cost.** Nothing. `xml-rs` was already built, for the `gpx` crate.
