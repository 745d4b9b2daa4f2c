# The simulator removed a program whose lane it was changing

**Found by** `LineSeedsTest`, whose seed 50000023 ended in a `NullPointerException` once other changes had moved its timing.

**Cause.** The fault was the simulator's. A new table stranded the program `p0`, so the simulated operator removed it. A change of its priority was still under way, and the reply's handler took for granted that the program was there.

**Fix.** It now makes the check that a change of quotas already had: a program may be gone only if it was stranded. Any other absence is a violation, so the test is as strict as before. The seed is unchanged, and runs to its end.
