# The simulator excused rows for tables that a program does not read

**Found by** a second reader of the checks that came with [a start after a shorter table](w3-a-start-after-a-shorter-table-lost-alerts.md).

**How it showed.** `VersionModels` let a first version give a row that was final before the start, if any table had been put before that start and the row had another derivation at any later time.

**Cause.** It cut the time before a start at the tables of every relation, so an "earlier table" could be the version's own. And it did not ask whether the earlier table makes the row final before the version ends.

**Fix.** It cuts only at the tables that the first source reads, and the earlier table must make the row final within the version's time.

**Test.** `VersionModelsTest` has three rows that it accepted and now refuses.

**Cost.** None.

**A second reader** found `VersionModels` at commit f3aad520 stricter than at 2643a939 in what it accepts. The one demand that it drops is for rows that were final before the start. It is still not as strict as at f5929b0c: it accepts a row that a table in between had handed over before the start, and one that a table older than the waiting one had given. A trial test showed both.

Both are now refused, and are in `VersionModelsTest`. Such a row is still accepted if the waiting table derives it once by the start and once after it, since a second derivation is owed.
