# A key counted twice if the own entry outlived `taken-keys`

Found by the search, on seeds 832049 and 820839 with `--own-entries`, and then shown on stations.

**How it showed.** Two stores of one rover took the same key, and the own entry brought one taking back. The client asked after the other, was told `lost`, and sent the input again.

| Seed | The two takings | Then |
|---|---|---|
| 832049 | A write failed but landed, and was backed up. The key was taken again | The backup came back beside the own entry, which had the second. The client's repeat found the first |
| 820839 | The first was backed up, and the store was lost before a run. The next store took the key again | The backup came back, and was lost in its turn. The own entry had the first, and the client's receipt the second |

**Cause.** An input is not called lost if another taking of its key counts. A station knows of those from `taken-keys`, and took that file to be whole.
The search kept the own entry with no such file. With both files, stations count both cases once. With `taken-keys` removed, they counted both twice.

**Fix.** The own entry has a sum of each session's keys. If a recovery has brought back inputs of that time whose keys do not add up to it, the answer is `unknown` in the place of `lost`.
The search now keeps the keys with the own entry, as every station does.

**Tests.** `an_input_is_not_called_lost_if_an_own_entry_with_no_log_may_have_its_twin`, in the station's `fates.rs`, whose two cases were each seen to count twice.
`a_key_that_two_stores_took_counts_once_whichever_comes_back` plays them with both files, and the search's `seeds.rs` plays the two seeds.

**Cost.** If the store and `taken-keys` are lost together, a keyed input that is in fact lost can be `unknown`, and its client does not send it again.
A key that is repeated with no receipt [can still count twice](a-lost-store-took-its-keys-and-fates.md) then.
