# A program waited for an outbox that others filled

**Found by** [the fifth run at the full size](../where-the-time-goes-at-the-full-size.md#the-fifth-run-at-c0ed1d9ae).

**How it showed.** A node that had been emptied derived six minutes of answers again. The complete alert got 1% of the time there for 90 s, and the node did not become whole.

**Cause.** A program that had sent 256 KiB since its last rest, to anywhere, waited while any outbox was crowded. The alert sends much to the shards and few answers. And the receivers read the answers slowly, [since each was an old repeat](old-repeats-filled-every-nodes-first-thread.md).

**Fix.** `OutboxShares` counts what each such program has put into an outbox since a receiver last had all of it. A program waits only once it has added more than half of their average.

| option, all only reasoned about | why not |
| --- | --- |
| Count answers and tuples apart, since the last rest | A long backfill passes any fixed number, however few answers it gives |
| A fixed allowance for each program in each crowded spell | 300 programs would put 300 allowances ahead of the live answers |
| Only those above the average wait | The smallest never waits, so nothing bounds the backlog |

**Test.** `CrowdedOutboxTest`. Its two mutants are the old rule, and no brake at all.

**Cost.** A crowded outbox's backlog can double before all wait. That was not measured.
