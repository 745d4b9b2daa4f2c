# A backup could lack facts that streamed ahead of their seal

**Found by** the simulator, seed 10000290.

**How it showed.** In the simulator's seed 10000290 an answer streamed from a site's facts, and the site lost both disks 52 ms later. It was restored from a backup without those facts, passed [the check](d7-a-restored-site-acknowledged-facts.md), and served.
A twin keeps such tuples, while its sibling, or a later program, may not have them. So later answers could contradict each other, and none had a label.

**Cause.** Only a seal named a point of the log, and without closes one comes at most every 2 s.

**Fix.** Each message of tuples from a depot now ends with the point at which its committed log ended when it was sent. The twin gives that to `FurthestPoints`, which makes it durable before anything leaves the twin, as it does for closes,
and writes it before any checkpoint. The point is outside the body, so twins still share that, and older builds ignore it.

**Test.** `LostSiteEdgesTest`, also with a power cut at every tally node, and two mutants. The simulator's drills no longer let a site outlive its backup by 2.5 s.
`PrivateWireTest` now leaves the 8 bytes of the salted digest out of these messages, as it does for seals. It compares every other byte as before.
The mutant of a twin that forgets the points of seals now names a case of `OldCopyTest` that has no tuples.

**Cost.** About 12 bytes in each such message. A streamed answer waits for one more sync of its twin's disk, which it shares with all that came meanwhile. We did not measure that.
The point may lie beyond the facts that the message follows from, so a backup that lacks only those later entries is refused too, as it would have been after the next seal.

**Limits.** Only the nodes that heard the message know its point. A restore is not found out if each of them has since lost its disk or its twin, or if the depot still ran an older build.
