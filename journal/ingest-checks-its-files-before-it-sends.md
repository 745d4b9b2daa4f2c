# `ingest` checks its files before it sends

**Problem.** A bad line stopped `ingest` after the rows above it were stored. If the fault was in all rows, such as a wrong unit, those could not be taken back.

**Decision.** Regular files are read twice: once to check, once to send. A spool would put private values on the disk, and holding the rows would bound a file by the heap; neither was built.
Only a depot knows whether a time is too far ahead, so if the latest row is over a day ahead, it is sent first and alone. A pipe cannot be read twice. It loses the batch in hand, and earlier ones stay stored.

**Speed.** A million scans to two depots of a new fleet, on a quiet 32-core AMD EPYC. Each line is its own trial, with the old build (1803a769) and the new one in turn, three times. The figures are seconds for the whole command, of which 1.5 are its start.

| the new build has | CSV, old | CSV, new | NDJSON, old | NDJSON, new |
| --- | --- | --- | --- | --- |
| the check, and three batches in flight (the host was busy) | 8.7, 7.2, 7.3 | 8.3, 8.6, 7.9 | 7.0, 6.5, 6.3 | 7.8, 7.6, 7.5 |
| and a nursery of 128 MiB | 5.2, 5.7, 5.3 | 5.9, 6.3, 6.2 | 4.7, 4.9, 5.0 | 6.4, 6.2, 6.0 |
| and rows handed over by the batch | 5.2, 5.0, 5.4 | 5.2, 4.8, 4.4 | 5.0, 4.6, 4.5 | 4.6, 4.7, 4.2 |

The check alone takes 0.9 to 1.1 s. `--history`, which always read everything first, went from 10.8, 11.1 and 11.8 s to 9.1, 8.5 and 9.3 s, since it no longer parses each row again for its clock.

I first took the depots for the limit, and added batches in flight; on a busy machine that showed no gain by itself. The limit was a blocking queue that woke a sender for every row. Replacing it gained about 1.5 s.
A nursery of 64 MiB saved 0.4 and 0.9 s of the check in single runs on a busy machine, but the table shows no gain from the small nursery. Neither it nor the batches in flight was measured alone after the queue had gone.
