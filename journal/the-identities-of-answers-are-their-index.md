# The identities of answers are their index

## The problem
`where=parcel=P1` read every answer of the program: 3.3 s for 2.3 million. The target is 10 ms at p99 among ten million.
Every tally node logs 7,000 answers a second on its busiest thread, and five times that at the peak, so an index may cost that path next to nothing. The heap may not grow with history.

The floor is one seek and one read for each row, and a sync if the page shows progress that is not durable yet: about 1 ms.

## Options
| option | why not |
| --- | --- |
| A third key for each answer | Half as many writes again, at random places. Not built |
| A filter for each stretch of the log | 5,000 filters to read among ten million answers. Not built |
| A table on the heap | It grows with history, and must be made again at each start. Not built |
| **Use the keys that detect repeats** | Chosen |

Each answer already has a key with its output and its whole row, so rows with one first value lie together. That key's value was empty. Now it is the answer's position, which is one to five bytes more, and no further key.
It is written and erased in the same batch as the answer, so power cuts, expiry and mending need nothing new. One thing did: a tombstone that was copied from another node overwrote the position of an answer that was still kept here.

A search sorts the positions and reads them in the order of the log. So pages, cursors and `progress` mean what they did.
Each page finds all of a value's positions again. Beyond the square root of 1,000 times the answers, or 65,536 rows, reading the log is cheaper, and the search gives up.

Stores of formats 1 to 5 get their positions in the background, 256 answers every few milliseconds. Until then a search that meets a key without one reads the log.

## Measured
`lab/bench/parcel_lookups.py 1000000 1000` fetches ten rows among ten million answers, and checks them. This is one run, on eight shared cores of a machine with a load of about 150.

| | p50 ms | p99 ms |
| --- | ---: | ---: |
| HTTP, just after the backfill | 18 | 42 |
| Python, afterwards | 13 | 31 |

So **the target was missed there, and has not been measured on a quiet machine.** Each page also asks a quorum about the catalog, which took up to 4 ms at such a load. The search itself is one scan and one poll, as `IndexSearchTest` shows.

The cost on the path of answers was not measured by itself.
