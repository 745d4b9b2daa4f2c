# W15: Clients passed a part off as the whole

**Found by** the review of 08e68a77.

**How it showed.** Python hid that answers had expired. Sinks believed another fleet's cursor, and went on past expired answers (K26). Subscribers ran on into another program of the same name. `verify`, the Java client, pages and `ask` dropped the label of a write-off (K22).

**Cause.** A cursor did not name its fleet, and one of another program was taken for no cursor. The clients ignored members and events that they did not need.

**Fix.** Cursors and seal ids carry the fleet's identity. A cursor of another fleet gets 400, and one of another program 410. A stream names its program in a header, for an attachment that has no cursor yet. Python warns or raises, `export`, `tail` and `ask` exit with 5, and a sink stops rather than pass expired answers. Each client shows `written_off`, and `verify` has a result for it.

**Tests.** `CursorsIT`, `PartialResultsIT`, `ClientFaultsTest` and `SinksTest`.

**Cost.** Cursors are about 9 characters longer, and seal ids 7. Those of older builds name no fleet, and are still believed. A sink that was down for longer than answers are kept needs an operator.

**Attempts to break it.** `ask` still exited with 0 when expired facts had narrowed a question that had a `--start` or `--since`. `programs compare` never said so, though its two questions may be narrowed differently, which shows as differences. Both now say so and exit with 5 (`PartialResultsIT`).
By reading only: a leap of progress does not stop a sink that keeps up: answers expire by the progress of 10 s before. A sink that is further behind than that stops even if it has missed nothing, since no node can tell.

After a write-off, `export` said nothing if no row bore the label, though rows were lost with the site. `programs compare`, `why` and the console's explanation dropped the label too, and `ask` and `tail` exited with 0.
All now name the site, and all commands but `why` exit with 5 (`PartialResultsIT`). That has a cost: once a site is written off they do so for good, since every later `progress` bears the label.

The Java client, and so `ask` and `programs compare`, asks again when a node is lost. If facts first expired between two tries, the second covered less than the first had announced, and passed for the whole. That now fails (`PartialResultsIT`). It was found by reading.
The console's label has a step in `journey.test.ts`.

The exit with 5 after a write-off was left as it is. A command knows only the label of the latest `progress`, which is about all depots, and a question that is asked later reads none of the site's facts, whatever their time. So it also comes for rules that name only other depots, where nothing is missing.
