# A scan after a change's time hid an open wait

**What happened.** A pickup's fact had expired, and it was due at 201. It was done at 110, while the closes stood at 100. A table from 100 on moved its deadline to 102, and no alert came. No release has it.

**Cause.** A shard drops a candidate as soon as it has a witness, closed or not. So the wait was open at the change's time, but on no list.

**Fix.** A refutation is a decision, and a change already could not begin before what the twins had decided. Each twin now also tells the stamp of its newest witness.
A change begins no earlier than that, unless the very same facts refute each of its rules (`TakeOver.refutesAlike`), as with a list of cancellations.
The fleet chooses the later time by itself. If the caller has named an earlier one, or the scan is over ten minutes ahead, the reply names the earliest.
So that parcel still gets no alert, but rightly: it was done before the table began.

| what lost | why. None was built |
| --- | --- |
| Keep a refuted candidate until its witness is closed | Each further witness of its key meets it again, which is quadratic for a busy key while a depot is behind |
| Move it to a side list | An earlier witness can come later, and then expire. The list would give a false alert |
| Hide witnesses until they are closed | The batch filter sees them too, and programs share its verdicts, so those cannot depend on one program's cut |
| Make every change wait for the newest scan | One scanner in a wrong time zone would put off each day's cancellations by hours |

**Wrong guess.** We took a run's start for a plain test of a time. It is a nested negation if the deadline is computed, so an unchanged rule passed for another. `TablesAfterExpiryTest` showed that.

**Tests.** `WaitsOnExpiredFactsTest.aChangeOfTheirDeadlinesBeginsAfterEachScanThatMayHaveEndedOne`, `soDoesOneThatCountsFewerScans` and `aListOfCancellationsWaitsForNoSuchScan`.
The chain checker now gives the old version all later scans before it lists, wherever the product says that they cannot matter.
