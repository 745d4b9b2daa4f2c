# X26: a fact leaves with a column that nobody needs of it (open)

**Found by** an independent, model-written test of what the project's own records admit.

**How it shows.** One program reads routes from hour 199 on, and another reads all scans but no route. A scan of hour 90 lies in a tally node's files with its route.

**Cause.** An arrangement has one first clock for all its columns. `ArrangementChoice.widen` gives a new one the columns of all the readers of the same rows, from the earliest of their times. `FilterSet` merges two filters in the same way, and `Filter.reading` drops the time.

**Two fixes were worked out on paper, and neither was built.**

| fix | what stood in the way |
| --- | --- |
| no sharing where the reader with more columns begins later | It must hold for programs that are deployed together too. Those differ in look-backs and in columns, so each would get an arrangement and a backfill of its own |
| a first clock for each column | This is the right one. But `floorFor` says from when an arrangement has a table's *rows*, and the choice, the moves, the copies and the narrowing all go by it. Each must ask about the columns too. If one does not, a reader takes a blank for a value, and a leak becomes a wrong answer |

**Test.** `ValuesThatNobodyNeedsTest`, marked as a known bug.
