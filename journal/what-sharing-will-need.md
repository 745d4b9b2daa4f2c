# What sharing between programs will need

Nothing is shared yet ([what that costs](what-unshared-programs-cost.md)). One design was thought
through and set aside before it was built. This says why, so that it is not tried again unawares.

**Cohorts.** Programs that differ only in constants are compiled as one plan joined with a *static*
table of those constants. A new program starts alone; now and then a new cohort is started over all
programs of a shape, backfills, and replaces its members once it has caught up. It is attractive
because answers are sets: the old and the new can run side by side with no handover at all.

It fails on history. Every merge reads the logs again from the oldest member's `since`, which is two
billion facts for ten changes a minute, and it becomes impossible once facts expire.

So the table of constants has to change under a running engine. The hard part is then that a new
member's backfill gives it another cut than the rest, while an engine has one cut. Either a member is
backfilled in an engine of its own whose state can be merged in, or needs must be met for each member.
