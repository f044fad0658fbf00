# A child kept a stopped station's lock

One play in eight of the station's tests could not restart a station that it had just stopped: "a station is already running". Those tests run their stations as threads, and another of them starts `tar`.
Until it executes, a child has a copy of every handle, and `flock` lasts as long as any copy. We inferred this from the code, and did not catch the child.

A program that embeds a `Daemon` or a channel could meet the same. Both now unlock their folders before they close them. The test keeps a copy of the handle.
