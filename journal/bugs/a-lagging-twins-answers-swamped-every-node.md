# A lagging twin's answers swamped every node

**Seen.** On 600 depots at five times the rate, about an eighth of the programs waited 2 to 4 s, and a restarted node was not whole after 69 s. The twins' threads were at most two thirds busy.
Fifteen programs gave about 80,000 answers a second, and every node takes each from both twins, on its first thread.

**Causes.** We reproduced both in small, and infer that they were the large run's.
- `DeliveryQueue` gave its kinds of work turns by task. So each subscriber that awaited only progress stood behind four tasks of hundreds of answers. An eighth of the programs are one node's subscribers.
- A node remembers its last few hundred thousand answers, which was three seconds' worth. Once a twin lagged by more, each of its answers cost every node a read of RocksDB, and the twin waited for those receivers. In a fleet of two nodes, such reads were half of the first thread's native samples.
  The large run's profiles had only Java samples, and made that thread look half idle.

**Fix.** The kinds share work, not tasks. And an answer that its run's progress covers is a repeat by I3, so it is looked up only to notice a defect. The log's Bloom filters now do that.

| for a covered answer | cost | a defect is noticed |
| --- | --- | --- |
| read the disk, as before | a read | always |
| drop it unseen | none | never |
| keep 64-bit hashes too | 8 bytes more an answer | all but always |
| ask the filters, and else the disk (chosen) | a cache miss or two | for all but a few in a hundred of such answers |

**Measured,** once each, side by side on a busy machine: `bench --depots 2 --rate 30000 --history 0 --programs none --shapes never_out --analysts 8 --seconds 45 --incident pause:t1@3+20`.
The median from close to progress fell from 699 to 266 ms, and the nodes' CPU from 1.22 to 1.12 cores. The p99 is the pause itself.

**Left.** A restarted node has no filters of its earlier answers, and reads the disk for their repeats. Every node still takes every answer on one thread.
