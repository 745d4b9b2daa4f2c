# One planner plans every run, and a plan with longer waits gives way to a new version

**The problem.** Five builds made a bounded `min` wait for less, and one did so for `hop`. A run that goes on from a progress takes every row with an earlier stamp for given. So a new plan with shorter waits loses the rows that the stored one was holding back.
The planner therefore imitated each of those builds, through three hidden `ScopedValue`s. A caller that forgot to set them lost rows, as [once happened](bugs/b7-two-waits-that-a-rule-does-not-need.md). Each resume, change and `why` also compiled the text up to four more times to find out which build to imitate.

| option | why not |
| --- | --- |
| One flag for the longest waits, given to every old plan in doubt | Without the five ways we cannot tell which plans of formats 9 have today's waits. The usual bounded `min` would have become late after a resume |
| Begin the new run a look-back earlier, and let the log drop the repeats | It reads twice as far back, which the retention need not cover. A change would still divide at a time in the old stamps |
| Compare the stored plan with today's | Any improvement of the planner makes them differ |
| **Go on only as a new version, which catches up** | Chosen. The catch-up already takes a minimum to wait for its bound, and stored overlaps already resume in this way |

**The decision.** A plan of formats 10 is marked. One without the mark whose text has the word `min`, `hop` or `range` *may wait longer*. It goes on running, and can be planned again only from its author's start.
A resume or a change makes a version whose `Handover` says so, and that version's catch-up takes the old ranges to end at their limits. A word in a comment costs one needless version, and no row.

We first thought that the catch-up needed no more. But it skips an output whose rules and tables are the same, and the first test lost its row so.

Two choices remain, as fields of `Layout.Fleet`, since they are not imitations:

- `awaitsBounds`, for a program that cannot be planned with early minima. It now has one fallback in place of four.
- `numbersFacts`, since [old logs do not mark some repeats](bugs/a-replanned-count-could-tell-old-repeats-apart.md).

**Costs.** Moving such a stored program to another lane needs all its facts, or a replacement first. `why` stamps its rows by today's waits. One that an earlier build could plan only by a fallback is not known as such, so a change of it may be refused until it is added again.

**Tests.** `PlannedAgainTest` and `SlidingWindowStampsTest` store plans as formats 6 did, with five mutants.

`PlanRenaming` stays, though a review listed it. Without it, [a stored plan of format 2 stops](bugs/a-renamed-variable-suspended-a-stored-program.md) once its first facts have expired.
