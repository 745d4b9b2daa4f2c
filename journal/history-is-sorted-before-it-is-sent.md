# History is sorted before it is sent

**The problem.** Years of files could be loaded only by founding a fleet with a manual clock, sending them with no close, and setting the clock by hand.

| option | verdict |
| --- | --- |
| Send the files as they come, and close at the end | rejected. Facts in no order are [slow once a depot's index outgrows its memory](internal-limits-and-missed-targets.md#depots), and a log with no closes makes a program keep all of it at once. It remains as plain `ingest` |
| **Sort on disk at the client, send in order, and close behind** | chosen. A line that cannot be read also shows before anything is sent |

A small file records the sorted runs and the time up to which all is stored. Sending a row twice is safe, so that file may lag.
On a very busy machine, with a heap of 400 MiB, 597,000 shuffled rows of three years were being sent when the command was killed after 14 s. Run again, it sent the last 205,449 in 5 s.

It closes only the depots that have rows, because a depot that a connector closes is manual too, and a close cannot be taken back.

**A depot that joins a running fleet cannot be given history.** Answers that were final have relied on its having no facts before it joined (I7). We found no way round that which keeps them true, so such rows go to the `_late` companions.
