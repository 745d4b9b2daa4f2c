# Overloads are checked on real processes, against SQLite

**Problem.** The simulator's work takes no time and no memory. So a node that died of its backlog, and a runaway that stopped every checkpoint, were found only by scripts that the repository did not have.

`bin/long-checks overloads` now plays [five scenes](../lab/checks/README.md#the-campaign-of-overloads) with heaps of 320 to 512 MiB. A model wrote it.

| choice | why |
| --- | --- |
| SQLite judges every answer | It comes with Python and shares nothing with the product. The benchmark checks a sample, and cannot kill a node at a moment that depends on its state |
| A manual clock, paced where a rate matters | Hours of backlog take a minute, and no scan is refused because the machine is busy |
| Waits are printed, and not judged | Only a step that takes 300 s fails |

| seed 1, on four to six busy cores, one run each | result |
| --- | --- |
| `backlog` at 9e5374a43 | **The returning node ended with `OutOfMemoryError`** |
| `backlog` | It was whole 6 s after the small backlog, and 68 s after the large. 13,240 answers over 6.7 million parcels were right |
| `rate` | The emptied node was whole after 15 s. A close waited 0.65 s at most, and 490,187 answers were right at three nodes |
| `busy-keys` | Whole after 6 s, and 181 answers were right |
| `storm` | Whole after 19 and 10 s, and 1.2 million answers were right at three nodes |
| `runaway` | The killed node was whole after 36 s. The live program waited 0.67 s at most, and 5,778 answers were right |

**Our slip.** It first demanded that the runaway be suspended. Three million scans had earned it hours of work, so the scene now deletes it.

**It found no new bug.** It has no retention, nearly full disk or many depots.
