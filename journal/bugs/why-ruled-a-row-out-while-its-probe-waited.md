# `why` ruled a row out while its probe waited

**Found by** a tester of the fix that gave probes [the further rewrites of blinded lookups](blinded-programs-could-not-be-planned-again.md). That fix caused it.

**How it showed.** `why` said `no candidate` for a row that was waiting, and that became an answer with no more facts. Before that fix the same call was refused.

**Cause.** A lookup that is joined to a fact also waits for that fact's own close. `Candidates` takes its waits from the written rule. While those were met and the added one was not, a candidate had no successor, no failure and nothing to await, and was dropped.

**Fix.** The compiler says whether a plan took the further rewrites (`Compiled.mayWaitLonger`), whether for being a probe or for the guards of a start. That such a probe lacks a row shows nothing. So:

- A row is ruled out only if the probe's rows refute each candidate, as with loose ticks. Those rows are final.
- The program's answers are searched first, however many they are, since the row may be one already.
- A node of the tree is `incomplete` if such a probe was to list all its children, or found none.

**Test.** `MixedColumnQuestionsTest.aRowIsNotRuledOutWhileOnlyTheProbeWaits`.

**Cost.** For those programs, a row that is neither seen to wait nor refuted in each candidate gets 422. That mostly ends when the candidate's facts are closed. It lasts if a candidate's fate rests on private values, or on a relation that the probe does not unfold.

**Tried by a tester.** On separate processes, the row that had been called `no candidate` got 422 and then became an answer, both with one stream closed and with all closed before the fact. No new shapes were tried.
