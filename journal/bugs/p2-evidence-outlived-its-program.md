# P2: evidence outlived its program

**How it showed.** `TallyApiIT` failed once on a busy machine. One node had confirmed the removal of a program, and the next call at another still got 200 for one of its seals, where 410 was due. The marks were true.

**Found by** `TallyApiIT`.

**The cause.** `GET /v1/seals/{id}` went by the node's own copy of the catalog, which can be a moment behind.

**The fix.** It begins with a confirmed read, as the calls for answers do. If there is no quorum, it still gives the evidence that the node has.

**The test.** `ApiTest#evidenceIsGoneOnceAnotherNodeHasConfirmedTheRemoval`. `TallyApiIT` is unchanged.

**What it cost.** Each lookup takes one read of the catalog, and two seconds while there is no quorum.
