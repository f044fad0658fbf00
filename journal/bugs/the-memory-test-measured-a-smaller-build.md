# The test of memory measured a smaller build than users get

**Found by** an independent reading of the tests that changed after 0.7.0.

**How it showed.** The test holds a station to 16 MiB, and ran the test build. Each time the code outgrew that, more crates of the test build were compiled for size, until eleven were. The manual then gave that build's 14.4 MiB as a station's.

**The cause.** Nearly all of a station's memory is pages of its code, so the figure belongs to one build, and the test had the wrong one.

**The fix.** `.ci/steps/memory` holds the release build to the same limit. The ordinary test still asks that private memory stays flat. No crate of the test build is compiled for size any more.

| Peak over 1,000 runs, once each | KiB |
|---|---|
| The shrunken test build | 14,040 |
| The release build | 15,648 |
| **With one unit of code for each library and the station** | 14,896 |
| With one unit for every crate | 14,492 |
| The limit | 15,872 |

**What it cost.** A clean release build takes longer. We left the largest crates in many units, which is where most of that time would go.

**What is left.** The same release build counted 17,228 KiB after `cp` had written it. Probably the kernel then caches the file in larger pieces, and maps more of it at each fault. Those pages are clean and shared, and private memory was 1.8 MiB either way.
