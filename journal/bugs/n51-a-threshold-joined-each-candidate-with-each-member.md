# N51: under a start, a threshold joined each candidate with each member

**What happened.** `scan{route: r, at: t}, w = hop(t, 6h, 3h), count : { ... } >= 4` took 146,148 steps for each of 4,000 scans after one edit, and 58,048 for each of 3,000 under a wall clock.

**Why.** A row is later than the start if its candidate is, or if some member of its threshold is. `StartGuards` wrote the second case by adding the member to the rule's body, which joins a route's scans with themselves.

**The fix.** The second case takes only candidates that are not later themselves, and `ThresholdMembers` looks for a member once for each group. The same runs take 678 and 21 steps, against 827 and 18 with no start. A catch-up uses the same class.

The first half alone is not enough, by its plan: the shard still walks all the route's scans for each member, and only then tests their times. A group with a private value keeps the join, since no relation may hold it there.
