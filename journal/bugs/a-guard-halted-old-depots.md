# A guard halted old depots

**Found by** a model whose run is not on record.

**How it showed.** In a fleet of commit 08e68a77 whose tally nodes had been upgraded, adding `reached` with a `start` halted the depot. Of about 180 usual programs, 48 had such a plan.
The operator is told to leave programs alone during an upgrade, but analysts cannot know that one is under way.

**Cause.** [The guards of a start](w1-a-withheld-derivation-hid-a-later-one.md) name the functor `WAIT_TIME`, and an old depot does not survive a functor that it does not know.

**Fix.** `PlainGuards` spells a guard with old functors if its time always has a value and cannot overflow. A sum with one unlimited part has that part clamped far from any clock. None of the 180 names the functor now.

**Test.** `EarlierBuildsTest`, and a case in `SplitByTimeTest` with a mutant. We also ran that upgrade again on real processes.

**Cost.** A guarded plan of the build before this one is [made again](w1-old-plans-kept-their-faults.md) once.

The other guards, and replacements, [now wait for the end of the upgrade](n15-old-nodes-were-sent-what-they-cannot-read.md).

`PlainGuards` was deleted when upgrades came to stop the whole fleet.
