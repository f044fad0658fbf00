# Two starts drew one salt

**Found by** the search: `search --machines --stations 4 --runs 16 --cells --replay 358`. It was a known issue of 0.15.0.

**Seen.** A rover lost its log twice, and an input that no run had counted was told `counted`. Two live copies could also displace each other's counted inputs.

**Cause.** A row and a receipt named a start by 16 random bits.

**Fix.** [31 bits](../a-row-with-a-wider-salt-and-a-check.md), which also has the cost.

**Tests.** `a_later_start_with_a_like_salt_makes_no_lost_input_counted` and `a_copy_with_a_like_salt_displaces_no_counted_input` search for two starts whose salts share their low 16 bits. Their controls give both starts the same seed. `old_rows.rs` plays a receipt and a table that 0.15.0 wrote.
