# A theft failed behind a dropped replacement

**Found by.** An independent test of changes of the fleet.

**Seen.** A theft waited behind a replacement of the same id. Another theft dropped that, and the first failed with words about `--joined`, which nobody had given.

**Cause.** The command had fixed its target as the replacement's new hardware alone.

**Fix.** Both the present hardware and the pending spare are listed, and any change carries the list.

**Cost.** None.

**Test.** `stolen::a_theft_outlives_the_replacement_that_it_waits_behind`, in `tests/epochs`.
