# A checkpoint pauses busy programs, and a restart reads no answers twice

**Problem.** A node that was killed in the middle of [the whole target's backfill](the-first-runs-of-the-whole-target.md) suspended 159 programs when it came back, and was a full copy after 221 s. Later, a node with only 1 GB was killed at the peak. It served after 23 s, and was not whole after 69. The target is 30 s.
The roofline is the JVM's start, reading the saved state, and deriving again what came since the checkpoint: about 10 s, by our estimate.

## No program that shards feed is left out

Only an engine at rest can be saved. A checkpoint waited 20 s, and then left out whatever had worked for 5 s without a rest. That was meant for runaways, but it describes every large backfill. Depots can send such a program everything again. Other shards cannot, since they trim what the checkpoint claims.

| option | why not |
| --- | --- |
| Hold the receipts back while one is left out | It starts afresh, so it also needs what was trimmed after its earlier saves |
| Keep its last save | The checkpoint would need that save's places and rows too |
| Wait for it | Then nothing is saved for as long as a backfill lasts |
| **Pause it. Chosen** | |

After 2 s a checkpoint gives each remaining program no further cut, row or shard's tuple. Its engines finish what they hold, it is saved, and it goes on.
It counts as awake all the while, so nothing takes it to have finished. The tuples that wait need no saving, since they came after the checkpoint noted its places.
We first paused all at once. But while large programs keep every worker writing no other save begins, and thousands would have stood still. So only as many pause as the next step can take.
A program with one stage that cannot even pause within 20 s is still left out. One with several is waited for, as all are under retention.

**The cost** is that a backfill's state is now written, where it used to be skipped. In return a restart keeps that work, and a restarted twin's first checkpoint does not wait 20 s for somebody's backfill.

## Less to write, and to read

- **Sources and plans lie in one file** that checkpoints share, once they pass 1 MiB (`PlanFile`). The rest between checkpoints is fifty times their cost, so a cheaper one also leaves less to derive again.
- **Four threads check the files** at a start. We kept the check: without it a twin would count as a copy on the word of a disk that has just failed.
- **Repeats are sampled.** A restarted twin derives again every answer since its checkpoint, which at the peak is millions. Progress has covered them, so they are looked up only to notice a defect. A running node asks its filters. A restarted one has none, and read its cold disk for each, on the thread that takes all answers. It now reads the first 4,096, and then one in 64.

These three were not measured apart.

## What is left

One small run: 3,011 programs, 3.6 million facts, 5,000 more a second, and 15 processes on eight overloaded cores. The killed node had two shards. It served after 7 s and was whole after 34. From an empty disk those were 20 and 28 s, of which 14 went to copying answers.
After the kill, 9 s went to making 3,011 programs' engines on each twin's one thread, in a cold JVM, and about 15 to sifting stored rows. Making engines on the workers is the next thing to try.
