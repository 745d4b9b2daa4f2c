# A program is saved between any two rows

**Problem.** Only an engine at rest could be saved, so a checkpoint [paused each busy program](a-checkpoint-pauses-busy-programs.md) until it had drained. At [the full size](where-the-time-goes-at-the-full-size.md) a killed node was not `whole` after 310 s.
The complete alert's backfill never drained while the depots sent, and a join with no key would not for an hour. Once it began, saving wrote 0.4 to 12 MB/s.
The limit is the encoding, at about 4,096 rows a millisecond or 80 MB/s on one core, by the code's own estimate.

## Where an engine may stop

| option | verdict |
| --- | --- |
| Pause better: hold back the depots' shared tuples too, and run the program until it rests | Not built. A backlog of millions still has to drain, and the program gets no cut meanwhile |
| Save the queue, stop at the end of a batch, and suspend a program whose batch is too long | Our first plan, not built. A close is one batch, and an honest one decides millions of candidates. Any limit that stops a runaway within a minute would stop those too |
| Keep the program's last save, with a log of its input since | Not built. That log is the unbounded queue again |
| **Stop between any two rows. Chosen** | It took about as much code as the second |

The agenda has only three kinds of task, and between two rows each has a state that a snapshot nearly held already.

| what is left to do | how it is saved |
| --- | --- |
| tuples in the queue, and postponed ones | in ordinary blocks. The postponed ones used to be in the header, which could not be read beyond 256 MiB |
| rows that a table has yet to join | as other rows, with a mark. No later layer lies on them |
| candidates that are ready | not at all: the deciding cut was saved before, and makes them ready again |
| a cut that is not finished | not at all: it is given again |
| rows of an arrangement that were not handed over | not at all: they lie beyond the settled cut |
| the static relations, half computed | the engine has looked at no input, so it is made anew with its queue |

A save may be asked for at any time. If a row is open, the engine ends that row and takes the picture itself, inside its ordinary turn. So there is no pause, and nothing for the scheduler to know.
Stages are taken one after the other. They need no common moment, since all between them passes through the outboxes, as between shards. So only one stage at a time keeps forgotten rows for a save, and a save that is put off finishes that stage first.

**One row can still be endless.** Our first limit was a quarter of the work quota. An independent, model-written test broke it within half an hour, with one late row that joined 200,000 stored ones.
A row may now take what it could if it came alone: the whole quota, its state's savings, and what it finds. Where nothing expires, such a program with one stage is still left out after 20 s.

## A budget of time

Outside the critical lane a step now writes for as long as the twin's other work took, between 4 and 24 ms, and for 2 ms just after a close. It keeps to the quiet part of a second only while no large program is being written.
The rest between checkpoints was up to a hundred times their cost, so four seconds of saving bought five minutes without one. It is now at most 40 s, or six times the cost.

## A restored checkpoint counts, and `whole` compares the twins

A restarted twin had to save again before it counted, since its disk might be older than what it had vouched for. Now opening a flow lowers that receipt, at outboxes and at depots, and a receipt names its flow, so a late one cannot raise it again.
So once every sender has accepted the twin, its checkpoint stays usable. That counts for `whole` alone. A move still waits for a new checkpoint before it erases anything, because one gap remains: a depot may commit an expiry that it decided just before the flow opened.

That alone would have made `whole` come even sooner than the truth. In a rehearsal a node had said it with the complete alert 40 hours behind, and the alert stood still for 32 s when the other twin was killed.

| `whole` waits for | verdict |
| --- | --- |
| every program to rest | A runaway never does, and a large fleet always has a backfill |
| the programs that were live in its checkpoint | It misses those that became live while the node was away, and those that have become runaways never end |
| **the programs that are live at the other twin, to within 5 s. Chosen** | Every node has both twins' reports anyway (`TwinLags`). It is not latched, so a twin that falls behind later says so |

## Measured

On 32 quiet cores, in turn: a02b73fad, and that with these changes, the shards' credit and the new copier of answers. **No change was measured by itself, and the rate of saving was not measured again.**

```sh
lab/bench/tally_rejoin.py kill --seed 7 --depots 6 --hub-share 0.4 --rate 120 --tallies 2 --shards 2 --office \
  --programs missing,alert --analysts 200 --warmup 0 --seconds 42 --sample 4000 --up=--tally-heap=4g
```

| s after its start, in each run | before | after |
| --- | --- | --- |
| a killed node serves | 3.2, 3.2, 3.3 | 3.4, 3.6, 3.4 |
| it is `whole` | 13.3, 8.1, 10.5 | 6.0, 6.0, **14.4** |
| it is `whole`, with one join over 4.8 million parcels and a short absence | 6.0, 6.0, 6.5 | 6.0, 5.3, 5.2 |

The worst run after was waiting for programs that were behind, which the old `whole` did not always ask. The last row's 2,380 answers were right in every run.
Our limit of 135 s ended the benchmark before its own check and its report, so **those runs have no checked answers, no wait of `missing` and no calm cost.**
On four shared cores, four programs had the right answers after three kills during their catch-up. Beside the join with no key, facts expired after 7 s, where they had not after 100.

## What it broke

**A runaway of ticks was no longer suspended.** On two shards `tick(1ms, w)` sends itself each tick, and those tuples counted as input that explains state. It had been stopped only because its queue filled the heap.
With credit and a queue that spills, it grew on the disk, to 556 MiB a twin in a minute. `RunawayIT` noticed, in the half that does not win a race with the output quota.
We first blamed the restart in that test, and were wrong: the same happened without one. Tuples that follow from ticks alone now explain no state, and it is suspended after 7 s, where 005b38da9 took 14.

The wrong guess was a bug too. A restored program's whole state counted as explained and its debts were gone, which did no harm while no runaway was ever saved. One that is saved at work now keeps its `Arrears`.
The same run showed that the only program of a lane could keep a restarted twin from hearing its senders. `SavedRunawayTest` and `SlowReceiverTest` have all three.

A sound table of ticks that pass between shards now has the limit that it always had on one shard: it stays on the heap, up to 512 MiB beyond what its facts earn. Ticks that are made in steps are exempt. We read that through and left it, since nothing tells such a table from the runaway.

## What stands in the way

- A returning twin derives again all since its checkpoint, on one core for each stage. With 6.6 million parcels missed and its state on disk, that took 72 s, and the program worked for 80% of the time.
- A step of saving holds the twin's thread, and a program's stages are written one after the other.
- A long queue is written again by each checkpoint.
