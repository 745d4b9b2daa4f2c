# Two twins erased their states to copy each other

**Found by** a model that attacked [the fix of K27](k27-a-twin-refused-a-receiver-for-ever.md).

**How it showed.** Facts had expired, and both twins of a shard went back to old disks. Each lacked what a different sender had trimmed, and either could have gone on with the other sender.
Within seconds the program was suspended, with its state lost.

**Cause.** Each found that the other's copy would help it. A copy begins by erasing the twin's own state, so both were left with nothing.

**Fix.** If the other twin is not good either, and some state cannot be had again from the depots, the copy is fetched beside the twin's own state and takes its place only when it is whole.
Nothing is given up meanwhile. If both copy at once, the one with the later name stays as it is.

**Test.** `OldReceiversTest.twinsThatAreEachRefusedByADifferentSenderKeepTheirState`, and its mutant.

**Cost.** Such a copy needs room beside the old state. A disk that lacks the room erases first, as before, so two nearly full disks can still meet this case.
