# N10: After a power cut soon after `up`, no node started

**Found by** the review of 08e68a77.

**How it showed.** The power went 6 s after `up`. Every file in `runtime/` was empty, and `up` took the directory for whole.

**Cause.** `Image` renamed its draft into place without syncing it.

**Fix.** The files and the draft are synced before the rename, and the directories above after it. So are systemd's units and the mark of `--accept-state-loss`.

**Test.** `ImageTest`.

**Cost.** The first `up` of a build waits for its files to reach the disk.

**Attempts to break it.** We read every other file that `up` writes. The JVM's options, the start scripts, the configuration and the keys all go through a synced rename. Only pid files do not, and they mean nothing after a power cut.

The power was then cut at once after `up`, `add-depot`, `add-spare` and `add-tally`, on a file system that commits only when it is told to. Each time every node started and served.
