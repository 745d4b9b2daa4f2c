# W69: listings passed for whole when they were stale, empty or wrong

**Found by** independent, model-written tests of the readers, the connectors and the office.

| how it showed | cause | fix |
| --- | --- | --- |
| At a node that was cut off, `export --current` listed a released parcel and exited with 0. Python's `current` gave no warning, also none of an undefined result | Only pages of answers said `cut_off`, and only their readers acted on it | Every listing says how far it goes (`ListingExtent`). Both clients try the other nodes, and Python's `current` shares the warnings of `answers` |
| `held` was empty, and not `incomplete`, while the office was behind | Each stream was supposed closed as far as its leading site, and a reference has only one | The office is supposed to catch up with the depots |
| After an edit of a state, `held` listed 90 insertions that never came, and none of the 10 deletions that did | It showed the plan's rows, of which only the log makes a difference | `DifferenceForecast` runs the log's own `DifferenceStep` without writing |
| `_held` was empty where `held` had no rows and was `incomplete` | The flag stood only on rows | `_progress` has `held_at` and `held_incomplete` |
| `_held` stayed empty in a database that publishes its changes | It had no replica identity, so each deletion was refused | It gets one |
| `_now` kept a deleted tuple for good, after its table of changes was dropped or a second state was added | It was emptied only if the sink had a cursor to compare with | It is emptied whenever the sink reads from the beginning |

Two stops of the sink (N63) lay in the same lines. It knew its `_now` and `_held` tables by their comments, so a user's comment stopped it. It now knows them by a column (`SideTable`).
And an output named `held` wanted the name of such a table, which now gives way.

We thought of calling `held` incomplete while a difference is due, and dropping the state's rows. That is honest, but the list would be empty in just the outage that it is for.

**Tests.** `HeldRowsComeTest` holds the list against the rows that then come, with the office behind and through one or two edits, with and without a lateness. `StateOutputIT` has the sink's cases, and `CutOffListingTest` the client's.

**Cost.** While a difference is due, each call of `held` passes over the state's tuples, a thousand to a step of the node. After 512 steps it stops, and says `incomplete`.
