# K25: a resumed subscriber can get a repeat (open)

**How it shows.** At another node, or after a restart, an answer from before the last `progress` comes again. Nothing is lost, and the clients drop the repeat.

**Cause.** A cursor says what a subscriber has by a time, and by the digests of at most 512 answers that ran ahead of that time.
With more than 512 it names none. And a row with two derivations can have a different stamp at each node.

**What we considered.** Nodes hold the answers in different orders, so only a list can say which of them a subscriber has had, and a header cannot hold a long one. A filter in its place would lose answers to false positives.
Holding back the 513th answer would stop a program that streams whenever a depot is silent. Keeping the lists in the fleet would need agreement for each subscriber.
One stamp for each row would need every engine to pass a lowered stamp on through all its joins. We built none of these.

**Test.** `RepeatAfterResumingTest`, marked as a known bug.
