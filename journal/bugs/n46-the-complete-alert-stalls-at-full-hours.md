# N46: the complete alert stalls at full hours

**Found by** a model-written run at a tenth of the full size ([the complete alert](../the-complete-alert-narrows-first.md)). Progress stood still for up to 11 s at full hours, and after 4.6 days the state was 6.6 GiB and rising.

## The state levels off

Every table of the plan has an end, and the longest is under 39 days. The first run was shorter than the eight days of scans that the alert searches.
We ran one real depot and one tally node under a manual clock, with 200 parcels in each working hour, bags, voids and lost parcels, but no late scans. This is one run, of a model-written driver that is not in the repository.

| days | `state_bytes`, read once a week |
| --- | ---: |
| 7 to 21 | 5.8 to 8.5 MB |
| 28 to 70 | 8.7 to 15.3 MB |
| 77 to 112 | 5.7 to 13.5 MB |
| 147 to 168, with no new parcel since day 112 | 1.2 MB |

So it does not grow without end. We did not measure where it levels off at the full size.

## The stall is an hour's work

`deadline` gives all the scans of an hour one deadline, which is a full hour, and the latenesses are whole hours. Every parcel in a bag passes the first rules. So each later step has a whole hour's parcels ready at one close, and progress cannot pass that close until they are decided.
With 3,000 parcels an hour, the quarter of a working hour that held the full hour took 107,000 to 120,000 steps, and the other quarters mostly 17,000 to 19,000. The first run agrees: it kept up at 327 times real time, and an hour divided by 327 is 11 s. No alert is lost or wrong.

## What we tried

We refuted candidates ahead of their deadline, in the rules: two negations that end earlier by the scan's own minutes. That spread the work over the hour. But it took 43% more steps by the fourth day and over half more state, and its busiest quarters were no lighter.

The engine cannot simply look ahead. The negation of a scan that is not void has another inside it, so a witness counts only once its own voids are closed. That takes a second need for each witness, which plans do not have.

## What helped

Two changes to the rules, neither of which changes an answer.

1. A candidate whose deadline is at most 25 hours away no longer waits for it before its bags are looked up. The last rules test that time anyway. So on working days it goes on at its own scan's minute.
2. A sighting is first tested up to a day after itself, which is at its own minute too. Few are left for the deadline.

These are the steps of all stages on two shards, for 20,000 generated parcels in 200 hours, half of them in bags, with a weekend and some voids. The model-written driver is not in the repository. All five gave the same 1,319 answers.

| rules | at full hours | the worst of those closes | in all | longest search |
| --- | ---: | ---: | ---: | ---: |
| before | 1,668,314 | 12,636 | 2,995,230 | 14.4 days |
| the last negation split at the sighting | 1,987,056 | 14,865 | 3,412,580 | 8.4 |
| that, and 1 | 748,601 | 6,890 | 3,765,967 | 8.4 |
| 1 and 2 | 475,609 | 4,483 | 3,452,794 | 9.4 |
| **the same, with an `if` for 1, where those have two branches** | 397,205 | 4,232 | 3,314,039 | 9.4 |

So the stall should be about a third of what it was, for 11% more work. It is not gone, and we have not run it at a tenth of the full size again.

**Test.** `FullHoursTest` demands that under a quarter of the work falls on full hours. It failed before.
