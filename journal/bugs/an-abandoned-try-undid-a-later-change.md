# A try that had been given up undid a later change

**How it showed.** A tally node was paused. `programs delete p` gave its try there up and succeeded at the next node, and a new `p` was deployed. The first node went on, and deleted the new program. Over a stalled line, a deploy, a priority, a replacement and a table were undone in the same way. That breaks P1 and P3.

**Found by** a tester of the clients, on real processes.

**The cause.** A request said nothing of its age, so it was a new call whenever a node read it. The catalog's own guard begins only there.

**The fix.** Before a change, `BoundedTry` and the Python client read that node's clock from its health, and send their timeout as a deadline by that clock. No two clocks need agree. A client that gets no reply does not go on before the deadline, and a node takes no further step of a call after it (`CallDeadline`, `Session`).
Two kinds of work outlast a step, and may be slower than any timeout, so they are not cut off. A late addition, retention or placement carries the version that its node had in time, and the catalog makes it void if it was undone since. A late replacement goes on only while its programs or its table have had no other version.
We did not give each call an id for the catalog to remember. That would change how every node applies its log, and would not cover a depot's clock.

**The tests.** `LateTryIT`, `CallerCatalogTest` and a case of `CatalogTest`.

**What it cost.** Each change takes one more round trip. If its connection breaks, it waits out its timeout: 10 s in Java, 15 s for the commands that change the fleet, and 45 s in Python. The interface has two more headers.

**Limits.** A caller that sends no deadline is as before, and so is a node of an earlier build. A case of `LateTryIT` is marked as a known bug for such a caller. The deadline does not hold if the node's clock is set back meanwhile. Behind a balancer that sends the two calls to different nodes, their clocks must agree to within a few seconds. A cap on disclosures or a depot's clock can still be set late by a node that is paused between its last look at the deadline and the change itself.

**Tried by a tester.** A deploy, a delete, a priority, a replacement and a table that stalled after the reading of the clock, and arrived after later changes, undid nothing. The same commands, and Python's deploy and delete, still worked at a node whose clock was two days fast or slow, at one that stood still for most of the time, and at nodes of commit 08e68a77.
