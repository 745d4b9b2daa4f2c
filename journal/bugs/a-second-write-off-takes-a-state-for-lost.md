# A second write-off takes a state for lost

**Found by** an independent, model-written review, while it wrote a test of [another fix](an-upgrade-misjudged-old-purges-and-write-offs.md). It showed in the simulator, and then on real processes.

**How it shows.** An alert with a window of 10 h runs on after d001 is written off. A program that reads a further column of the scans is deployed. Over 160 h after d001's last close, d002 is written off. The alert is suspended: "its state is lost", as built from facts of d001. A resume gets 422 for the facts of d002, so its open alerts never come. It takes no edit of the alert. 9e5374a43 does the same, so it is no regression. With no later program the alert goes on, in the simulator and on 9e5374a43.

**Cause,** by reading. The alert moves to the later program's arrangement, which has none of d001's log. Each round surveys all lost sites, and `WriteOffFence.survey` lists a program as `behind` if it has been sealed less than its lane. `SurvivingCloses.hasLessThan` takes that for a shard that was rebuilt. It asks whether the run has ever read those times, and not whether it still can.

**Open.** It was found after the last change of the product, and no fix was tried. A reader that moves could keep its reach of the sites that are written off.

**Test.** `ChangesBesideALostSiteTest.norIfTheFirstSiteHadClosed`, a known bug.
