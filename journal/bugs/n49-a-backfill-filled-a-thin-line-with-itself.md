# N49: a backfill filled a thin line with itself

**How it showed.** On 256 kbit/s a backfill of 2.4 MB had not ended after 660 s. On any narrow line it held the critical alert back, for 6 to 110 s.

**Causes.**
- Each flow handed the socket up to 256 KiB, and all lanes share one connection. That is 8 s of the line for each twin, and nothing could pass it.
- A twin gave a pass up after 5 s of silence, and ordered it again while its rows were still queued. The patience doubled only if the depot was heard, which on a full line it was not.
- A seal overtook messages that waited for the flow's window, so the twin named them as missing.

**Fix.** [One scheduler](../one-scheduler-shares-a-sites-line.md) keeps the queue at the depot, where greetings and the critical lane pass it. A seal waits for its messages.
The doubling patience of [N18](n18-work-began-again-too-soon.md) is deleted. A pass is given up after 5 s of silence only if the depot has answered it before, or is silent on the live flow too. So a round trip of any length gives no pass up.

**Tests.** All four cases of `ThinLineTest`'s backfill failed before the fix, with waits of 12 to 198 s. `NarrowUplinkTest`'s known bug now passes.
