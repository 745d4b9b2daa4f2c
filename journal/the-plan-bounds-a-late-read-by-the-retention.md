# The plan bounds a late read of a reference by the retention

Such rules [are now refused](bugs/w62-a-late-read-dropped-true-rows.md), and a program that meets a late read is suspended.

In `missing(p, t), booked{parcel: p, customer: c}, account{customer: c, tier: k} @ t`, a booking may come at any time and ask for the row of an old `t`. The model needs that row for ever, and erasing forbids it.
[The last design](every-read-of-a-reference-is-arranged.md#a-time-with-no-bound) checked each tuple that asks, and suspended the program. It had three faults:

- One second booking of an old parcel stopped an alert for good.
- Where no one tuple asks, the reader held the purge back for ever.
- Rows that passed a blinded test lay in the engine, where the check did not reach.

## Options

| option | why not, or why |
| --- | --- |
| extend the check to those two cases | the alert still stops |
| at the check, skip the tuple and count it | twins purge at different moments, so one gives a row that the other has passed with its progress. A restart would change the answers |
| read as of the oldest kept time | a customer who has changed since gets a false tier, and a deleted one is "unknown" |
| have the planner add `b <= t + retention` | it is the same on all twins. But the join then forgets the old tuples, so nothing could count what is lost. It also drops the alert of a customer who never changed |
| put the purge's time into the logs, as a hidden column or reference | it follows each change of the retention, but needs a new wait and a change of the schema. It was not built |
| **read as of `kept = max(t, b - retention)`, and take the row only if it is older than `t`** | that is the row of `t` exactly, whenever it still exists. The analysis of needs finds the bound by itself, for arrangements and for an engine's own rows |

A wrong guess at the start: that an unbounded join of streams reaches only facts that have not expired, so that a definition was there to copy. A running join keeps its tuples for ever. Only a new run is refused.

`LateReads` rewrites the rules before any guard of a start or an end, so the later passes see a program that could have been written so. `IS_KEPT` counts each late read.
A negation or an aggregate cannot tell an erased row from none, so a late one derives nothing. `HiddenClocks` adds a column where a derived relation has left the clock out.

**The rules then give a part of their model.** That is safe only while nothing waits on them: a count of such rows would be too low. So that is refused. Most such programs were refused already, since their need has no bound.
Catch-ups and questions are not rewritten. They end by themselves, and may begin only above the purge.

**The plan is checked too.** Under a retention, a run that goes on is refused if any wait for its purge has no bound. So a shape that the rewrite misses is a refusal, and no leak.

## What that check found

We planned 75 programs for one and three shards, three places of the work and three starts. It refused some that it should not have:

- The reader that was listed as a known bug had another cause than we had thought. `FetchLinks` had copied the reference's rows into a table of the engine, as it does a recursion's links, and that table was never spent. It now leaves references alone.
- A read as of a constant counted as having no bound.

It still refuses a negated read as of a constant beside later facts, which would soon derive nothing at all, and a read beside a count with no bound. The operations room's alert needs no rewrite.

## The price

The earlier entry had rejected this since the retention can change. A run stores the retention that it was planned for, and is planned again with that one, so it gives the same rows.
A longer retention harms nothing. A first or shorter one is refused while such a run goes on, since it would keep rows for too long. To make a new version for it, as a table does, would fail once facts have expired: these readers read all history.

The join also takes the booking's clock to the shards. We did not measure that.

## Checked by

- `PurgeCampaignTest` runs seven late shapes under faults. Each is held against a second text that spells the manual's definition out, whose model must also lie within the first text's.
- Scripts in `PurgeTest`, with seven mutants.
- `ErasureIT` holds four readers against a model on a real fleet, and searches its files. That found [three more leaks](bugs/three-real-files-kept-a-purged-customer.md).
