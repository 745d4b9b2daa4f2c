# A burst stopped a lone program for good

**Found by** an independent, model-written test of a burst on real processes, in two runs of two.

**How it showed.** With no fault, a lane's only program stopped part of the way through a burst.
Every health was 200, and further facts and closes did not free it. In heap dumps the twins were
idle, the flows had credit, and the depot's readers stood at entry 271 of 400.

**Cause.** The twin held the program, so the depot expelled it from the pack, at an entry that was
already far behind. That turn's seal had the usual place at the program's own position.
`DepotProgress.claimed` starts a backfill only for programs before the usual place, so the twin
waited for the pack. In its next turn `LogReader` moved the empty pack to the end of the log, which
the `Sealer` did not take for news, and parked the program to wait for a backfill.

**Fix.** When an empty pack that is far behind moves on, a seal follows. The reader also asks for
the turn in which it moves, since nothing else need bring one.

**Test.** `LogReaderTest.aLoneProgramThatStopsFarBehindIsSealedAsBehindThePack` fails without the
seal: the usual place stays at close 50 of 200. It has a mutant. The test gives the reader its turns,
so it does not check the request for one.

**Cost.** One more turn and one more seal when a pack empties far behind. It was not measured.

The faulty lines are in 9e5374a43 too, but two runs of that release did not hang. Which later change
exposed them was not traced.
