# N57: tally nodes that had only paused kept a rebooted site down

**Found by** an independent, model-written test of a site and its line, on real processes.

**How it showed.** One tally node was dead, and a site had a power cut. Meanwhile each other tally node paused once. The site then took no scan until the dead node was back.

**Cause.** A rebooted site leaves a silent node out only if another has watched it without a break. A node took itself for broken when a timer of 10 s came 1 s late, which one in ten pauses of 2 s does. And a watch that was broken stayed so until the site reported again.
The same timer missed most pauses of 6 to 10 s, which do lose news: a sender hangs up after six silent seconds.

**Fix.** `SiteWatch` looks each second, and only a pause of over 3 s is a break. After a break or a start, the node asks the others, and takes over the watch of one that has kept it, in one message with all the points that this one knows.
So nodes may also restart in turn while the site is off, which the guarantees used to except. Reports that a node reads in the first second after a break no longer count, since they may be from before it.

`reboot.pml` has the new step, and fails if the watch comes without the points.

| option | why not |
| --- | --- |
| Believe that a paused node reads all its messages when it wakes | Not once its senders have hung up |
| Hand over only "I was awake during your pause" | The other node may have had a later report, which shows the rollback. The paused one would then speak with its older report |
| Ignore a pause during which the dead node was already silent | It may have come back, seen more and died again. That would be a new case in which a rolled-back site serves |

**Tests.** `RestoredSiteTest.norDoShortPauses…` and `norDoLongPausesOrRestartsOfTheOthersInTurn` failed before the fix. `norByAWatchThatWasHandedOverBeforeItStoodStill` has a mutant.

**Cost.** A tally node wakes once more each second. After a start or a break it asks a silent node ten times.

**What is left.** If all the nodes that run pause at once for over 3 s, as the one survivor of two does, the site still waits for the dead one. They cannot tell what it saw meanwhile. `norDoesAPauseOfTheOtherWhileTheSiteIsOff` stays a known bug.
