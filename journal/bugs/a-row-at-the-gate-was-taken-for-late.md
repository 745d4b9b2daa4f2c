# A row that waited at the gate was taken for late

**Found by** the model-written promise check, scenario `moves`, seed 5401, at f78fafb6b, as a breach of P8. No release has it.

**How it showed.** After every tally node had lost its disk, all three suspended a healthy program: "an answer came after the progress that covers it". No row was wrong or missing.

**Cause.** Twins give a row the same stamp, but not always the same need. One that names a depot which has not joined rests on every depot if all have closed, and else on the listed ones.
`VersionGate` keeps the first kind until the earlier versions have ended, and lets the second pass. So one twin's copy waited, its run's progress went on, and the other twin's copy then entered the log as new.
The check compared that with the run's progress. The lost disks only made the earlier versions slow: the test needs none.

**Fix.** A row is not late if the gate has it, with that stamp or an earlier one. That is looked up only once the check would fail.

| not built | against it |
| --- | --- |
| Keep the second copy at the gate too | a row that streams could then wait for a silent depot, behind a copy that catches up |
| Skip the check while any row of the version waits | it would miss a row that is really late |

**Wrong guess.** We first suspected the twins, since programs had just begun to sleep through more closes. The order of the rebuilt log showed the cause: the later versions' rows that rested on every depot came last.

**Tests.** `JoinQuorumTest.aRowThatTheTwinsSealDifferentlyIsNotTakenForLate`, which failed first, and its mutant.
