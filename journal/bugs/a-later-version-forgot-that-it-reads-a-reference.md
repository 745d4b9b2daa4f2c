# A later version forgot that it reads a reference

**Found by** an independent, model-written test of the operator's tools, on real processes.

**How it showed.** A report counted a reference's rows at each tick, and read no stream. It was edited, a purge passed, and it was given another priority. Each tick from the edit to the purge got a second, false total of 0. No fault was needed.

**Cause.** A run that lacks its facts is marked by a `since` of the last clock, and its first read of a reference is struck out. But a run that reads no stream has that `since` anyway. So each later version of it lost its first read, and passed the check of purged rows.

**Fix.** The planner says whether a run is stranded, and no longer infers it. A stranded run with no stream gets a mark of its own, since it would have been evaluated. A run that takes waits over lost its first read too, and now keeps it. Those two were found by reading, and have no test.

**Test.** `PurgedTicksTest`, with a mutant.
