# A lost plan was blamed on another build

**Found by** the simulator, seeds 67530517 and 900530752 at 1ba85ae45.

**How it showed.** After a write-off and the loss of every tally disk, a changed program was suspended, since "another version of Tallymark planned it". No other version had run, and the message named no remedy.

**Cause.** Depots keep only a plan's digest. A node makes a catch-up's plan again from the program's history, but that is refused once facts that it reads are written off. Any plan that a node could not run then had the same reason.

**Fix.** Such a catch-up says that its plan was lost, and how to add the program again. It is still suspended: its state went with the disks, and its facts with the site.

**The judge** takes that reason only after every tally disk was lost, before the fleet is idle, and for a program with a catch-up that reads a written-off site, or with another planner's plan. The first of those two is new leave, and nobody else has read it.

**Test.** `LostCatchUpTest`, which got the old reason without the fix. The two seeds were not replayed with it.
