# A returning tally node says what it awaits, and its checkpoint's programs run first

**Problem.** At [the full size](where-the-time-goes-at-the-full-size.md) and five times the rate, a killed node was no full copy 170 s after its start. An emptied one had its files after 113 s and was a full copy after 238. Neither said why.
And the closes after the two kills waited 1,071 and 398 ms, where a small fleet's wait at most 72.

## What the run's records show

| the killed node, s after its start | |
| ---: | --- |
| 3 | it listens |
| 14 | its critical twin has every depot's current seal |
| 29 | it serves |
| 34 | its normal twin has every depot's current seal |
| from 42 to the record's end at 55 | the twin's thread uses 0.7 cores and its workers 1.1, where they used 0.5 and 0.55 before. It never comes to rest |

The emptied node had the same figures for the last 50 s of its record, with a flat 7 to 8 GB of its own memory. So neither waited for the depots, and nothing shows a lack of memory. The killed node's machine was lost after its record ends.

Health now has `awaits`, and a twin that waits for 15 s also logs it. With that, a small fleet showed the rest: 1,000 programs, 5.5 million facts and 4,000 more a second.

## The checkpoint waited for programs to pause

A restored twin counts as a copy once it has saved again. But first its programs catch up: shared counts are never saved, and candidates that were sifted ahead are sifted again. That work grows with the stored rows, and was about 10 CPU-s here.
So most programs are awake, and the checkpoint [pauses them](a-checkpoint-pauses-busy-programs.md). A pausing program finishes the range of rows that it has begun, which took up to 130,000 steps.
It got one slice in each round of all 600 awake programs, and the turn's end often cut that slice to 600 steps. Programs that had been saved went on, and kept the rounds long.
So the checkpoint ended when nearly all had caught up, or after the 20 s at which it leaves out a program with one stage. For one with several it waits without limit. That is slow, and not never.

**Each step of a checkpoint now puts the programs that it waits for before their authors' others.** Shares between authors, and between quick and slow programs, stay as they were.
This also passes the longest backfills, which otherwise keep their author's other programs from any slice.

| from having caught up to being a full copy, s | each restart |
| --- | --- |
| before | about 10, 32 and 3.1; with a build that also had the first option below, 21 and 20 |
| after | about 6, 3.1 and 3.2 |

That is one fleet, on eight cores that others shared, with a load between 47 and 120. The node was away for 8 to 25 s, and only the last two restarts of each build alternated. **So the gain is not shown:** the slow restarts did not recur, but one without the change was as quick.

```sh
lab/bench/tally_rejoin.py kill@3 --seed 5101 --depots 4 --programs missing --analysts 1000 \
  --rate 800 --history 3 --peak 8 --warmup 0 --seconds 62 --sample 4000
```

On a quiet machine, five of six such runs met the limit of 150 s that we had set for the whole command, and left no output. The sixth had the change. Its node served after 3.9 s and was a full copy after 14.1, on three cores, and its 32,210 sampled answers were right.

**That this was the full size's cause is inferred,** from the same use of the threads. The next run's `awaits` will tell.

| option | verdict |
| --- | --- |
| [Twelve steps at a time, and no checkpoint before the twin has caught up](alternatives/longer-steps-for-a-returning-twin.patch) | Built first, on the guess that writing was slow. The checkpoint still took 20 s, and was writing nothing |
| Move pausing programs to the quick round | Not built. In a mass backfill, hundreds would compete with live programs |
| Count a twin's own old checkpoint, and save nothing | Not built. A disk that has gone back in time may have vouched for a later one |

## The two slow closes

Each node had recorded when it took each step of each close.

| close | what the records show |
| --- | --- |
| 1,071 ms | One site sealed after 1,064 ms, and all but four within 150. It changed its pair just then, began the close after 542 ms, and its commit with the new member took 520 more. Three sites changed their pairs in that second |
| 398 ms | Every depot had sealed after 33 ms, and the critical twins decided within 20 ms of their usual time. The benchmark had one subscriber of `missing`, and by its order of deploys that was at the killed node. It slept 100 ms, and connected to the next node together with about 375 others |

So no step of a close at a tally node grew with the depots or the programs. The 72 ms were measured with a subscriber at two nodes, as the manual advises. `bench --attach-missing 2` now does that for the alert alone. That changes the benchmark, and is no gain of the product.

The first kill may still have caused those three changes. In the two seconds around it, each of the four depot machines that we looked at used 2 to 4 CPU-s more than usual, mostly in threads of low priority. The second kill cost them 0.4. Each machine had 49 nodes that all met a lost connection for the first time, and the peak had begun 10 s before. We did not tell the two apart.

## What stands in the way

- **A returning node's first thread has little to spare.** Taking the peak's 66,000 answers a second from both twins costs it half a core. Both returning nodes ran it at 0.93 for as long as they were recorded.
  A repeat that is more than about 3 s old costs a read of the disk, and [a filter may not stand in for that](bugs/d24-the-guard-sampled-answers.md). Reads of identities were a fifth of that thread in a calm profile of the full size.
- **Programs are made one by one** on the twin's thread: 3.3 CPU-s for 1,000 in a cold JVM, and about 12 s for 3,011 at the full size, to judge by its threads.
- **An emptied node must work through all that came during its copy,** since the lender saves nothing meanwhile. With 113 s of copying at the peak, the target of 120 s is out of reach.
