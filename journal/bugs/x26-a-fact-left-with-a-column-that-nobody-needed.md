# X26: a fact left with a column that nobody needed of it

**Found by** an independent, model-written test of what the project's own records admit.

**How it showed.** One program reads routes from hour 199 on, and another reads all scans but no route. A scan of hour 90 lay in a tally node's files with its route.

**Cause.** An arrangement had one first clock for all its columns. `ArrangementChoice.widen` gave a new one the columns of all the readers of the same rows, from the earliest of their times. `FilterSet` merged two filters in the same way, and `Filter.reading` dropped the time.
The same mistake had two more forms. A new reader's column was fetched for the whole look-back of the others. And an old reader's column was fetched again for facts that it had long done with.

**Fix.** A row has the values of the filters that its fact passes, by their clocks too. `FilterSet` keeps a filter for each clock at which the values grow, and `floorFor` takes a table in place of its equalities, so the choice, the moves and the copies cannot ask about rows alone.
A reader that is to move asks for its values from its present floor. When a reader goes, the others' values are cut back to their own first clocks.

| also | why |
| --- | --- |
| A table's searches begin at its floor after a move or a restart | Only then can rows with blanks in its columns come into view. No test showed a search that reaches them, since a floor means that no such row is of use. It is the same as if they had been dropped |
| Each reader that is restored from formats 10 adds its own filter | Those formats left a filter out if one filter had its rows and another, later one its values. Read by today's rule, that would have given it blanks: a wrong answer at the upgrade |

We did not keep readers apart whose columns begin at different times. Programs that are deployed together differ in both, so each would have had an arrangement and a backfill of its own.

**Tests.** `ValuesThatNobodyNeedsTest`, four in `UnionOfFiltersTest`, and `SupplyTest.aReaderFromFormats10…`, with four mutants.

**Cost.** A new program that reads a column further back than any other does now needs a backfill, even if the rows are there for others. A depot tests a fact's clock for each column that begins later than the order.
