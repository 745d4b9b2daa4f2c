# Copies of long messages filled a slow line

**Found by** an independent, model-written test of slow lines, on real processes.

**How it showed.** With 4 Mbit/s between a site's members, an upload of 3.9 MB was sent eight times, and the site took no scan for 59 s.
With an uplink of 512 kbit/s, one background backfill of blinded values put the critical alert ever further behind.

**Cause.** `Lead`, `CatchUp` and `DisclosureClient` repeated a message after a few seconds at most, although it was still on the line. The copies came faster than the line carried them.

**Fix.** Each now sends a short question behind the long message, and repeats that only if the question's reply comes without it. The questions are messages that earlier builds know: a probe, a fetch of no entries, and a request for no tokens.
A spare no longer ends its copying when the owner is silent, since a long chunk may be the cause. It begins anew at the owner's next beat, unless the chunk comes first.

**What failed.** We first checked the digest of the empty chunk too. A node with an emptied disk can give one of another log, which broke an invariant in `SiteUnderFaultsTest`.

**Cost.** A long message that really is lost comes a round trip later. Not measured.

**Tests.** `NarrowLineTest` and `NarrowUplinkTest`. Four of their cases failed first. On real processes an upload and a refill each now send 3.9 MB.

**Open.** The uplink's case still fails. We had blamed the disclosures alone, but a simulation then showed 26 MB of repeats on the flow, beside 2.3 MB of first copies.
The likely cause was only read: a seal or probe of `Outflow` counts messages that wait for the window. The receiver names them as missing, and by the time that is heard they are on the line, and are sent again.
A seal should wait until all that it counts has left. We did not build that. `theRowsOfOneLargeCallCrossASlowLineOnce` is the expected failure. All lanes also share one connection, so even first copies delay a higher lane.
