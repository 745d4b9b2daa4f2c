# A backup can lack facts that streamed ahead of their seal (open)

**How it shows.** In the simulator's seed 10000290 an answer streamed from a site's facts, and the site lost both disks 52 ms later. It was restored from a backup without those facts, passed [the check](d7-a-restored-site-acknowledged-facts.md), and served.
The answer was true of what had been acknowledged. But a twin keeps such tuples, while its sibling, or a later program, may not have them. So later answers can contradict each other, and none has a label.

**The cause.** Only a seal names a point of the log, and without closes one comes at most every 2 s. So the backup must have all that was sealed, and lack only what came in the site's last two seconds, or whose seals were lost on the way.

**What we considered.** A twin could report that it has had tuples beyond its last seal. But it cannot tell whether the backup has their facts, so whole backups would be refused, and their sites written off.
A seal before each batch would multiply the seals by the rate of facts (I6). The fix is a point of the log in each message of a flow, which the twin makes durable before it passes on what follows, as it does for closes.
That changes the flows' messages, which are shared between twins and read by older builds, and adds a sync to each streamed answer. It was not built.

**The test.** `LostSiteEdgesTest`, marked as a known bug. The simulator's drills now let a site outlive its backup by 2.5 s, so they meet this only where seals are lost.
