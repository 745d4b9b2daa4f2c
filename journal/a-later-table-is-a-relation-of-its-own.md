# A later table is a relation of its own

**Problem.** Around a change of `region`, two runs of each reader are alive with different tables. Depots and twins share work between programs whose plans are equal,
so two runs of one source would have shared an extract that only one of their tables is right for.

| option | why, or why not |
| --- | --- |
| A version beside each program, looked up wherever rows are read | Every kind of sharing, present and future, would have to remember to compare it |
| The rows inside each plan | A table would be stored once for each of thousands of readers |
| A time column in the table, joined by each rule | An answer over a window would see two tables, and needs could no longer name a fixed group of depots |
| **Rename the relation in the plan, to `region@DIGEST`** | Chosen. Plans that read different rows are different plans. Needs follow, because a group of depots is read from that same relation |

A name always means the same rows, so a node may learn them from the catalog or from a twin's checkpoint, whichever comes first. An unknown table stops the node rather than pass for an empty one.
That check paid at once: the planner makes up names from those of relations, and our first test for a table's name matched those too.

All readers change in one entry of the catalog. Each new run needs an id, and ids are versions of the catalog, so that entry takes as many versions as it has runs.
The catalog cannot compile, so it finds the readers by whether their source contains the relation's name, and requires that each was examined. That closes the race with a deploy.
