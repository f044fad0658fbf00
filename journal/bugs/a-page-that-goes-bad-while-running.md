# A page that went bad under a running station made redb panic, and nobody was told

**Found by** an independent test of the code against what it depends on, by a model, at 89fbf0b. Case: `damaged-page-panics-unreported`.

**How it showed.** With one page zeroed, a request got no answer, there was no alarm, and inputs were acknowledged into a store that the next start refused.

**Cause.** redb verifies pages only as it opens. On an unknown kind of page it panics. Records have checksums of their own, but a page's keys and branches
had none, so a changed key would just make a record go missing, and a repeated input count twice.

**Fix.** Catching the panic would have cured the case and left the missing record. So the store keeps a checksum of each page in memory, from when it was
written or first read, and fails any read that differs. redb never sees the bad page. Any read that finds damage now ends the store's writes, whoever made it.

**Test.** `a_page_that_goes_bad_under_an_open_store_is_reported_and_ends_its_writes`, with a zeroed page and with changed keys. It fails without the fix.

**Cost.** A hash for each page read or written, and a map entry of 16 bytes for each 4 KiB in use. Damage is still found only when its page is read: a
station that looked sooner would mostly be shown the cache.
