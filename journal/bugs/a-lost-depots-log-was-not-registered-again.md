# A depot that the catalog had lost never had its log registered again

**How it showed.** The catalog lost a depot, which was then added again. When both its members later started on empty disks, they began a new log and acknowledged facts on it. A whole backup of the real log was refused for good. That breaks F14.

**Found by** a tester of the fix that lets such a depot wait until it is added again, on real processes.

**The cause.** A pair registers its log only while its own disks say that it is not registered.

**The fix.** An owner that leads tells a fresh catalog that has no log for its site of its own, as it does of a pair that the catalog has lost.

**The test.** `RosterTest.andThenTellsTheCatalogOfItsLogAgain`, which fails without the fix.

**What it cost.** Nothing. It takes about 5 s, and two disks that are lost within those are still taken for a new site.

**Tried by a tester.** The script that showed the bug passed in its one run: none of 584 acknowledged facts was lost, the site took nothing on two empty disks, and its backup was accepted. The test fails without the fix. A founding site whose log the catalog has lost was not tried.

## A relative

The same tester saw a question wait for such a depot's next close. The depot is admitted again with a later time, but it was serving already, and only a starting owner closed through that time. So it went on taking facts that final answers had ruled out.
`Owner.closeAsAdmitted` now does so whenever the catalog changes. `RosterTest.andTakesNoMoreFactsUpToTheTimeAtWhichItJoinsAgain` fails without it. The facts that it took before it heard so are kept, but the answers of the time in between were given without them.

**Tried by a tester.** On real processes, a depot that was admitted again refused a fact from before its new time, which a question had ruled out. While its line was still down it took such a fact, and programs waited for it and gave no false alert.
