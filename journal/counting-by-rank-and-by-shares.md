# Counts: ranks where an answer must stream, shares where a window closes

**Problem.** `count : { scan{at: t}, ... }` ranges over whole facts, so two scans that differ only in
`signer` are two. But `signer` may not leave its depot, tuples are sets that may be delivered any number
of times, and `count >= k` has to answer with no close at all.

**Options.**

1. Send a hash of the private columns. Rejected unbuilt: a signer's name can be found from its hash by
   trying names, and collisions make the count inexact.
2. Send running counts, and keep the greatest from each depot. It streams, but it is a lattice: a second
   kind of table, with its own rules for repeats and forgetting. Reasoned, not built.
3. **Rank.** For a group with n members, derive the tuples 1 to n. That set only grows, and is the same in
   any order and on either twin, so it is an ordinary relation. `count >= 20` is a join with rank 20. A
   depot sends `(depot, window, ordinal)` in place of facts, which says how many and nothing of which.
4. **Shares.** Each depot decides its own count when it closes the window; the shard sums those. It needs
   no new step either, but it cannot stream, and it is exact only if the counted tuple includes the owner.

**Measured** on 1,459,824 generated scans (200 depots, 4 hours, one shard; commit 2782235, with the
rewrite switched off in the source for the comparison). Bytes are the tuples' values, without framing. Memory
is the engines' own peak estimate, sampled every ten minutes of event time.

| scans in each hour | tuples sent | bytes | shard | all depots |
| --- | --- | --- | --- | --- |
| fleet-wide, ranks | 1,459,824 | 15,103,237 | 18.5 MB | 27.6 MB |
| fleet-wide, shares | 760 | 7,802 | under 0.1 MB | 50.3 MB |
| by region (no private column counted), tuples | 1,459,824 | 57,288,157 | 32.5 MB | 8.5 MB |
| by region, shares | 760 | 15,402 | under 0.1 MB | 36.3 MB |

**Chosen: both.** Shares (`PartialAggregates`) wherever they are exact; ranks for thresholds, and for
private columns in windows that a depot cannot name, such as overlapping ones. The price of shares is
that the depot holds the window's facts and its stage is no longer stateless. That memory is spread over
the fleet, but the hub has a tenth of it.

**What I missed at first.** The usual way to write a window, `w <= t, t < w + 1h` under a tick, gives the
depot no `w`. `AlignWindows` turns it into `w = bucket(t, 1h)` first. Also, a share may wait for a close
that the total does not: with two streams beneath, each from its own group of depots, the total could be
decided before a share arrives. So a count is split only if its need is a single wait.
