# A `bucket` of unknown width passed for a rounded time

**Found by** reading. `offsite` limits how long a fact's own time stays away from its depot, and a time that is rounded to a minute or more is exempt.
The check refused only a width that was a small *constant*. So `bucket(t, h)`, with `h = 1` from a table, let a recursion keep the exact time for ever.

**Fix.** A width now counts only if it is proved to be a minute or more, as `max(h, 1m)` is. Programs that are deployed already keep running.

**Test.** One more case in `OffsiteStayTest.aNewRecursionCannotOutlastTheLimitButADeployedOneIsStillPlanned`.
