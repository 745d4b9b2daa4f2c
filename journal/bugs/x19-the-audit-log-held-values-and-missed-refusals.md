# X19: the audit log held parcel numbers, and missed refused calls

**Found by** an independent, model-written test of roles and teams.

**How it showed.** A filter on a restricted program's rows put a parcel's number into a file that every user could read. A monitor's refused read left no line, nor did anybody's after 200 refusals in a minute.

**Cause.** The whole address was noted. A role was refused before anything asked what the call read. The limit on refusals applied to a log of any size.

**Fix.** Only the known parameters of a call that changes something keep their values. Every refusal of a role is noted. Only an overgrown log sums calls up. The file is closed to others.

**Test.** `TeamsIT`, where it reads the audit log, and `AuditAllowanceTest`.

**Cost.** A flood of refused calls can now make the log overgrown, as one of allowed calls always could.
