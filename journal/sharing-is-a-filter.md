# Sharing is a filter in front of each program's engine

**Problem.** [Unshared](what-unshared-programs-cost.md), 3,000 programs fill a depot's thread at about 200
facts a second, and each one that reads all scans has them sent and kept for it alone. But all that makes a
program safe to run belongs to its own engines: its `since`, its backfill, its quota, its suspension.

These options were reasoned about, and only the last was built.

**1. Cohorts.** Programs that differ only in constants are compiled as one plan, joined with a static table of
those constants. A new program starts alone, and now and then a new cohort is started over all programs of a
shape and replaces them once it has caught up. Answers are sets, so the handover is free. It fails on history:
every merge reads the logs again from the oldest `since`, which is two billion facts for ten changes a minute,
and is impossible once facts expire.

**2. One engine for a shape, with a table of constants that changes.** This is the textbook answer. A new member's
backfill has another cut than the rest, while an engine has one. So it needs a merge of two engines' states, at
every depot and twin, at moments that they do not agree on. A shared row that only one of the two has received
must fire again for the other, or an alert is false. Meters and suspension would have to work inside an engine.
And it shares nothing between two shapes that read the same scans.

**3. Keep the engines, and filter what they are given.** An engine takes true tuples in any order, any number of
times. So it cannot tell that a tuple came late, as long as it comes before the cut that covers it, nor that a
tuple which could match nothing never came. That allows three things, none of which touches a need:
- At a depot, equal selections of a stream (*extracts*) are evaluated and sent once, and an index over the
  programs' constants takes a fact only to those that it may match.
- At a twin, a broad extract is kept once, and a program is handed rows only for the keys that it holds.
- An engine sleeps through the cuts that it does not await.

A program that is behind gets its own tuples, as before, and joining the others is only a change of address.
No state is ever merged.

**What it costs.** Each program still has an engine at each twin, so memory has a floor for each. Joins and
counts above the extracts are not shared between two programs that happen to have the same ones.
