# M24: an append that was stored got 412

**Found by** an independent, model-written test of a site's failovers.

**How it showed.** A source sent one append with `before`, once. The owner died while it synced. The reply was 412, "Nothing was done", and all its facts were stored.

**Cause.** The node that held the call repeated it at the new owner, which found the call's own offsets. A lost answer within the site did the same with no failover.

**Fix.** A node marks its repeats. If the log has all the offsets of one, and carrying it out would store nothing, it gets 200. If it would store something, a standby may have been there first, and it gets 503. A client's own second try gets 412, as before.

**Tests.** Two in `SourceAcrossFailoverTest`, and a mutant.

**Cost.** One byte in a forwarded call.
