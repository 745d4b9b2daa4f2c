# N61: more ordinary changes were refused, or had their program suspended

**Found by** independent, model-written tests and the promise check. The first two were known issues.

| how it showed | cause | fix |
| --- | --- | --- |
| A program read a reference as of each pickup, and waited for its `due`. A finished pickup that was due next year barred every change, and a write-off did so for good | The shards could not tell which waits were open. The reference's row passed for a fact that might be the older one, and a candidate that had moved between shards for one that might be under way | A reference's row never expires, so the pickup is the oldest. After a short wait, the candidates of old facts have all moved |
| A table just after a resume suspended the reader "for facts that are gone" | The old version was planned from the least progress of any node, and one had lost its disk and was still copying. The resume had no part in it | Such a change gets 503 until that node has caught up |
| An edit that was put off with a later `start` kept its earlier one, and the call succeeded | The same rules make no version | 422, with the way to put it off. The promise is that it overrides the earlier one, so that stays a known bug (`RefusalsOfChangesTest.whichShouldJust…`). It would take a fence at the earlier time |
| A version whose look-back had expired was refused with no remedy | | The reply names one |

**A wrong guess.** We first wrote the read in the rule that waits. Under a retention such a program is refused at its deploy, so only a read in a rule of its own matters.

**Tests.** `RefusalsOfChangesTest` takes each refusal, and then follows its remedy. `OrdinaryWorkAfterExpiryTest` has the reference. One mutant.

**A fix that was undone.** A reader that looks back further than the retention has each table refused, so we had the table suspend it. An independent test then lost a weekly report's open week for good, to a table that a later `from` would have passed with every total right. A refusal is less harm than a loss, so it is back, and names that remedy. `RefusalsOfChangesTest.butItShouldNot…` marks it as a known bug.

**Cost.** None was seen.

**What is left.** A wait at the depots still goes by the latest deadline of all facts, since to ask their engines would make each table need every depot. A retired depot and a holiday still put changes off: their rows have been delivered with stamps that lie ahead, and [each way out](a-holiday-puts-off-changes-of-tick-reports.md) gives up a promise. We also weighed stopping the old version at its progress, and letting the catch-up give all rows up to that stamp. The logs hold a catch-up back until its version begins, so that would need another gate, and it was not built.
