# A named change stopped a bare quorum

**Found by** an independent test of other tests' leads.

**How it showed.** Nine relays of 13 were up, and one of them was being replaced. Another failed in the run that named the change. Every later run aborted, though a quorum was up.

**Cause.** The one that failed may have voted, so every later proposal had to name the change. The relay that it replaces has no keys for it, and saved none of those.

**Fix.** While no quorum of the entries holds it, the name is deferred. Any voter may save such a proposal, and its commit begins nothing. It still keeps rivals out, and takes force once a quorum holds it.
Letting that relay vote for the change itself would have begun an epoch with no quorum.

[Later](../how-long-a-change-may-be-deferred.md) a theft was made an exception.

**Cost.** With no fence, an entry says that it holds a change only after a commit. So a change whose naming run fails there is one run later.

**Tests.** `a_command_is_named_and_committed_only_by_a_quorum_that_it_keeps`, and the control `NothingIsDeferred` in `crates/search/tests/commands.rs`.
