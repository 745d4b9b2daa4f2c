# An upgrade misjudged old purges and write-offs

**Found by** an independent, model-written test of the operator's tools, which upgraded fleets of 9e5374a43 on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| `purged_through` was past a customer's deletion while tally nodes had her row, or a question that named her | Until the office says that a purge has taken a row, only its own members report, and no store is erased. Formats 10 never said so | A member whose log has been purged says so if the catalog has no report of any purge |
| An alert that had been changed beside a silent site 30 days earlier was suspended by the upgrade | Each start of a twin judged the last write-off again, by the run's first fact | A twin judges it once, when its state is chosen. The suspension is in its checkpoint. A later write-off judged the old one again, as an attack on the fix showed, and now does so only at a twin that starts during its round |

**Not chosen.** To take an old record of the retention for one with ended rows misses the voters, who may replay their log and never read that record.

**Tests.** `PurgeReportTest.alsoIfAnEarlierBuildHasPurgedTheOffice`, with a mutant. The second needs an earlier build's wrong run, so only that test's own script has shown it at an upgrade. `ChangesBesideALostSiteTest` shows that a suspension outlives a restart. Its `aSecondWriteOffDoesNot…` has a sound run that looks the same, and fails if a later write-off judges the old one again. Writing it showed [another bug](a-second-write-off-takes-a-state-for-lost.md).

**Cost.** An upgraded fleet whose office had been purged erases its tally stores at each step from then on, even if no row had ended.
