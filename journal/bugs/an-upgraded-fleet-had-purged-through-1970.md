# An upgraded fleet had purged through 1970

**Found by** the model that added the reports of purges, when it upgraded a fleet with an office on real processes.

**How it showed.** Both members of the office halted a second after their start.

**Cause.** `cluster.json` has the founding retention, mapped from the catalog's own record. Members that formats 11 added to that record are missing from an earlier file, and were read as 0 and null. The null halted the office. And `purgedThrough` was 0, a time, where it should have been "never".

**Fix.** The file has only the members that it always had, and the rest is made anew on reading.

**Test.** `FleetConfigTest`.
