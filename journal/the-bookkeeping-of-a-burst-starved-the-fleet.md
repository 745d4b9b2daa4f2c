# The bookkeeping of a burst of deploys starved the fleet, and now has a budget

After [the last five runs](five-runs-at-the-full-size.md) we made a twin's backfill about twice as fast, moved the hub's history to worker threads, and made room.
On a rig of 12 depots with the real density, all 3,011 programs then became live. The rig also showed that twice the shards halve a twin's work, so we founded the full fleet with eight.
These are the three runs that followed. Each had 600 depots on separate machines, TLS, the real rate, parcel numbers in the clear, and 3,011 programs deployed at once.

| build | shards | history | what happened |
| --- | --- | --- | --- |
| 45731013 | 8 | 50 hours, 2.05 billion facts | `missing` was live within 242 s of the first deploy. After 754 s no other program had any progress, and we stopped |
| 45731013 | 4 | 4.7 hours | the same after 205 s, and we stopped |
| b2ee5945 | 4 | 3 hours, about 125 million facts | 1,737 were live after 125 s, and all 2,861 that ran after 261 s. None fell a second behind in the 90 s that followed, at any of the benchmark's looks |

**The third run is not the target.** Its windows were an eighth full, and its tally nodes had 5 cores and a heap of 13 GB. It had 18 depot hosts where the others had 15, so not all of the gain need be the code's.
147 programs were refused, `missing_unless_contained` among them. We take that to be the estimates, which assume full windows, but did not read the replies. Three were suspended, and the one that we looked at had run out of memory at the hub.
**Its answers were not checked and its waits were not recorded:** the machines' time ran out while the benchmark was checking, and it prints nothing before that.
In the steady part the median machine was at 29% of its CPU and the busiest at 46%, measured from outside. A normal twin's thread was 43% busy. The subscribers got about 9,000 answers a second, far more than full windows would give.

## What the first two showed

No row was the problem. The twins appended almost nothing.

- **One tally node sent 73 GB in 13 minutes.** A twin tells every other twin its cuts. While programs backfill they have many different ones, each with a close for 600 depots. These statements were spaced by how many programs they listed, and not by their bytes or their receivers. Reading them took 28% to 38% of a twin's thread with eight shards, and 12% with four.
- **Every depot host was at 100% of its CPU.** An owner sent 52 seals a second, of 2.8 KB each. Its feed spent 70% to 88% of its time on replies from twins, each of which made it look at every program that was behind. Programs were only started in the turns that were left, and each few that started made another seal.
- **The new ledger cost as much as the whole feed,** though nothing was blinded. It visited every program for every flow that had been reopened.

## What we changed

Statements are spaced by their bytes times their receivers. Looks at cohorts and dear cuts have a share of the twin's time. While deploys keep coming, a twin orders again only every three seconds at 600 depots.
An acknowledgement that brings no room makes a feed do nothing, a burst is started in batches, and the seals of a backfill come less often on a larger fleet. The ledger adds flows up before it looks at programs.
We made all of these at once, so we do not know which mattered most.

## Wrong guesses

- **That a rig with one twin's true load predicts the fleet.** It had the rows and the programs, and a fiftieth of the depots. Statements grow with depots times shards squared, and flows with depots times shards, so it could show neither. The advice of eight shards came from there.
- **That the expensive run should come first.** The second run showed the same limits on a tenth of the facts, because they depend on depots and programs and not on facts. Trying 600 depots with little history first would have left time for the real one.
- One start was wasted on a mistyped option, since we sent the next commands without reading the reply to the last.

## What is next

Run the full history with four shards on this code. By the rig's 138 s of a twin's time for 100 million facts, the backfill should take 12 minutes or more. That is an extrapolation, and [room](rows-are-compressed-once-and-room-is-reserved.md) will be tight.
