# An export took its names from a relay

**Found by** an independent test of the clients and the tools, by a model.

**How it showed.** `result fleet/station-* --all --csv` had no columns of names if a relay's folder came first, or had seen the latest run.

**Cause.** The names came from the folder with the latest run, and a relay is given none.

**Fix.** They come from the latest folder that has any.

**Test.** `an_export_has_the_rovers_names_although_a_relay_s_folder_comes_first`.

**Cost.** Nothing.
