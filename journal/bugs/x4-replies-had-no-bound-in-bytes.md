# X4: replies had no bound in bytes

**Found by** the review of 08e68a77.

**How it showed.** 300 ordinary pages at once ended a tally node. So did one page with long column names, one `why`, and 60 questions with long answers. Subscribers of a long answer, or lists of versions, froze the node for half a minute.

**Cause.** A reply was made as one string, mostly on the node's first thread, and its limits counted values but not JSON. Nothing counted the replies under way.
A program that was stopped for its memory kept it until its next turn, while the others took as much again, and answers that waited to be written were counted by number.

**Fix.** `LongText` writes a reply in pieces on a virtual thread, as fast as its client reads. `ReplyMemory` counts what replies are made from. Pages and trials count names, and a tree of `why` has a bound in characters.
An audit of facts is written in the same way. A stopped program is dropped at once, and unwritten answers are counted by their length.

**Test.** `LongRepliesIT` and `ReplyMemoryTest`. They show that no node ends, and that a list of versions is written in pieces. They do not time a freeze.

**Cost.** Under load a page is shorter or gets 429, a subscriber of long answers may be cut off and has to resume, and a question may end with 429. A long reply is chunked. Its speed was not measured.

## Attempts to break it
Unread replies to 1,500 calls of `held`, and to 400 for a large program, ended no node.
But 200 audits at once of facts that had come in one request of 4 MB ended a depot with 128 MiB. A page has a whole entry of the log, and all were read before the first was counted.

A depot now reads one page at a time (`ReadTurns`), which `LongRepliesIT` shows. So while a page waits for a partner that is down, the other audits wait behind it.

Later attacks found the same fault in requests, which were counted by their length alone:

| who | what | ended |
| --- | --- | --- |
| an analyst | 100 calls of `why`, each with 85,000 empty objects, whose trees were kept while they waited | a tally node with 256 MiB |
| a scanner | 250 closes that each name 16,000 streams | a depot with 64 MiB |
| a scanner | one body of 16 MB with an unknown column, or some dozens of long lines at once, which were kept in several growing copies | the same |

A body's tree now counts as a part of it, what has to be kept lies in small pieces (`BodyPieces`), and a long line leaves no copy behind. `LongRepliesIT` shows it. Such calls may now get 429.
One analyst could also keep every other from counting at a depot, since a second count got 429. Names now take turns (`ApiTest`).

These ended no node: trials and rules with many symbols just under the limit, floods of unknown tokens, of snapshots, of late facts and of blank lines, 40 large deploys at once, and 100 calls of `why` with long values.

## It came back with the workers

Once a twin ran programs on all cores, 60 questions with answers of 15 MB ended both twins again, on a machine of 32 cores. A program is weighed only after a step, and 32 such steps now ran at once.
The test had answers of 2 MB, which 32 workers could still hold.

A lane now has at most one worker for each 512 MiB of heap, and the test also has longer answers. We did not charge each allocation as it is made: that would put a shared counter in the engine's hottest paths, to gain cores only for nodes whose heap is too small to need them.
