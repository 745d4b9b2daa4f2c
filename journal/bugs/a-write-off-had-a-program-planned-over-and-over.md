# A write-off had a program planned over and over

**Found by** the simulator's seeds 20500103, 24871181 and 64871041, which did not end within minutes.

**How it showed.** After a write-off, the thread that loads every program's plans stayed busy with one program that could not be resumed.

**Cause.** A twin that lacks a program looks for a start that reads no lost fact. It doubled the step until the look-back had moved past them, and gave up at once only if that had no bound at all. A look-back that a `since` bounds never moves. So each attempt planned the run some forty times, up to the last clock, at every node and at every retry.

**Fix.** `StartSearch` first tries a start a century on, and gives up if even that reads lost facts. `RestartPlans` keeps the last few plans, so a retry from the same progress plans nothing.

**A wrong guess.** Every stack showed the prover of bounds, so these seeds were filed as single plans that take minutes. None took over four seconds.

**Test.** `StartSearchTest`, and a mutant.
