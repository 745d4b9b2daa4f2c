# Late copies of a snapshot undid a later one

**Found by** an independent, model-written test of the clients, on real processes.

**How it showed.** Monday's snapshot was sent over a slow line while one of the office's nodes was paused. Tuesday's was confirmed after it. When the node woke, Monday's rows came back, and new bookings got them as final.

**Cause.** The clients send a slow call to a second node too, so copies of all three calls lay in the paused node's sockets. The office remembered only the id of the last snapshot, and took the old beginning for a new one.

**Fix.** When a snapshot begins, the one before it gets a receipt, as a request of changes does. A beginning that has a receipt gets 409. The receipt is written before the note of the new id, so no prefix of the log has forgotten an id.

| option | why not |
| --- | --- |
| Send each call to one node only | A retry after a timeout leaves the same copy behind |
| Keep the last few ids in the note | A pause can outlast any number of snapshots |
| Have the end name a serial number from the beginning's reply | Every client would have to do it, and a stale beginning would still end a running snapshot |

**Test.** `OfficeChangesTest.norDoLateCopiesOfAllItsCalls`, with a mutant, and the finder's script.

**Cost.** One small entry for each snapshot. A beginning that the office has never seen, from a sender that has given up, still makes a running snapshot fail with 409. It stores nothing, since no rows follow it.
