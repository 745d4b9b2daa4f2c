# Seven mutants had lost their tests, and a merge's run saw one of them

**Found by** a run of all 613 mutants whose files had changed since they were last caught. A merge runs about 175 of those, and that run had shown one survivor.

**Cause.** The work on speed took the premises of their tests away. Shares of a count cross the shards later, a node copies missed answers sooner, and a restored checkpoint counts. The tests went on passing, and no longer met their subject.

**Fix.** Each test has its premise back, or a directed one has joined it, and `caught.txt` has the other 606. So a merge now runs all that have changed.

A new mutant also survived: "a restart forgives a runaway that was saved". Its test passed without the saved debts. `SavedRunawayTest.norDoesItForgiveItsWork` has a runaway suspended after 197 s, after 226 with a restart, and after 423 under the mutant.
Our first versions of it failed without the mutant too, because a twin that is given nothing new does not save. So a runaway in a silent lane still begins afresh after a restart, but with its state as of that checkpoint.
