# X4: replies had no bound in bytes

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
