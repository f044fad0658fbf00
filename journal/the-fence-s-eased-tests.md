# The fence's eased tests

[Five tests were weaker](tests-that-changed-in-0.13.0.md) after 0.13.0, and [some more](tests-that-changed-in-0.15.0.md) after 0.15.0. This is what became of each.

| Test | Now |
|---|---|
| The live page's row that turns from "no answer" | One cluster is paused and woken, and the same row must get its outcome. The pause comes at any moment, so that may be an abort |
| An epoch's first run on a running clock | Back as it was, as `so_it_is_on_a_running_clock` |
| A slow algorithm on the real clock | Back, as `so_it_does_on_the_real_clock`. It has twenty tries, since a busy machine can spoil one. The two others that left that clock stay in lockstep |
| A rover that comes back with an epoch from before its clock was mended | Not put back. The old answer brought erased keys back |
| An edit that only its date shows | The rule and its test are gone. `tests/epochs/unasked.rs` tries edits by their contents |
| The audit's control with no roll call | Not put back. It still plays a fence with no spare caller |
| A relay's assertion that a whole proposal stays | It asserts that its own acceptors' text stays. It must still give up another list's text for that, whether it is a proposal or a reason, or posts would hear which it was |
| `rows_come_in_from_both_ends_of_a_detour` | It also floods 8 km with 600 rovers, where all relays vote. With the detour taken out, two of those floods cost rovers |
| Floods in which only the survivors vote | Left, but only where a flood would take the quorum. Those test routes that no fence with all voting has. `centre`, `aftermath` and the test above play the default fence with all voting |
| `check` | [Stricter again](bugs/check-was-lax-on-delivered-and-hard-on-shards.md) |

The simulator and the processes are now also compared on a fence that has detours and retries, through a flood, a cut, power cuts and lost stores. Their results are the same in every run.
