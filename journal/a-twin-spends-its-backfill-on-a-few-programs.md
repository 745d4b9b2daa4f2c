# A twin's backfill is made cheaper where a few programs spent it, and its bookkeeping gets a budget

**Problem.** [At the full size](five-runs-at-the-full-size.md) a twin took in 330,000 rows a second, and needed three times that. We blamed appending, and meant to move it to other cores.

**A small fleet that is true to one twin.** It has 12 depots, two shards and 100 million facts over 50 hours, and runs all 3,011 programs.
With so few depots, each narrow program would match fifty times its real share of the facts. So the programs name the depots and routes of the full fleet, of which most do not exist.

    bin/tallymark bench --seed 1 --depots 12 --shards 2 --rate 556 --analysts 3000 --depots-named 600 --sample 200 \
      --up=--busy-depots --up=--tally-heap=12g

It was as slow as the real one. Our first version had one shard, and misled us: `missing_unless_contained` then gets a plan that keeps every packing.
All figures here are single runs on a machine with a load of 40 to 90 on 32 cores, so we compare CPU time and not the clock.

| build | a twin's CPU-s for its 50 million facts | all live after |
| --- | ---: | ---: |
| before | over 271; 225 when all but `skipped_step` were live | not after 385 s, when we stopped it |
| with the first three changes below | 190, with about 10 for dropping the run before | 268 s |
| and the fourth | 138 | 240 s |
| four shards and all five, so 25 million facts a twin | 93, with 100 s of steady state and another backfill | 281 s, on ten cores for eight twins |

The times by the clock include 65 to 125 s of deploying.

## What the profile showed

**Our guess was wrong: appending was 30%, and programs were half.** Three shapes had nine tenths of the programs' work.

1. **`skipped_step` handed every scan to its engine.** It joins scans with its state, so only rows with watched keys should pass. But a watch that had lost rows, or had too many keys,
   fell back to all rows, which made the program slower and so kept it there. Now such rows are tested against the watch by their keys, and a full watch gets a further one (`JoinedKeys`).
   At the full size its state has over two million keys, which was the old limit, so we think that this is why it never moved there.
2. **It also judged every delivery in history.** A program that reads everything got no guard for its start, since none was needed for its answers. Now it keeps the guard (`WindowGuards`).
   The guard is part of the plan, so both twins leave out the same answers. `LeastClocks` carries it through a join, so the deliveries' arrangement needs no history.
3. **Watches form groups,** each with one filter of all its members' keys (`KeyWatches`). Their share of the thread fell from 7% to between 2% and 3%.
   One filter for all would have to be made anew from every engine at once, since a Bloom filter cannot forget.
4. **Each cut showed the new rows to 1,100 waiting readers,** which was a fifth of the thread. A first backfill now keeps its cut through live closes, and its own cuts are spaced by what they cost.
5. **Each new `downstream` ordered all dispatches again,** five times in one burst, because the arrangement's floor had risen past the first hour. It now stays whole while that costs under a quarter of its window.

What is left is spread evenly: appending 25% to 30%, `skipped_step` about as much, and `moved_while_held` and `downstream` about 13% each.

## Other cores: we chose more shards, and that failed at the full size

| way | what it could gain | |
| --- | --- | --- |
| decompress, parse and hash on another thread | 12% by the profile | not built |
| append on another thread | 30%, and readers would need locks or snapshots | not built |
| run programs on several threads | 55%, but searches share scratch memory and watches | not built |
| search the depots' logs in place of an arrangement of everything | little here, since broad programs need 48 of the 51 hours anyway | not built |
| twice the shards on the same nodes | about half of each twin's time; the depots took 27% to 36% more CPU | tried |

More shards need no new code, so we ran the full fleet with eight (45731013). **After 12 minutes only `missing` was live, and twins had appended next to nothing.**
Twelve depots could not show what grows with depots times shards, or with shards squared. One node sent 160 MB a second, nearly all of it statements with dozens of cuts of 600 depots each.
The depots' machines were full with 16 twins' flows. A twin's thread went like this:

| share | to | now |
| ---: | --- | --- |
| 29% | reading other twins' statements | they are spaced so that a twin gets about 5 MB a second in all (`Outboxes`) |
| 18% | making cuts | what a cut takes beyond 15 ms is followed by a rest 16 times as long, not 4 |
| 17% | looking at cohorts | looks get about a twentieth of the thread |
| 17% | the depots' live seals | one that moves no program costs nothing for each |

Each deploy also opened every depot's flow anew, five times a second. While changes keep coming, the wait between those now doubles, up to 5 ms for each depot.
Our first version went by the deploys alone, and two tests caught that a small fleet's new program was no longer live at once.
**We have not measured these five changes.** The simulator's clock stands still while a thread works, and one machine cannot run 600 depots.

## A backfill beside live programs

We added `missing` over all history to the 3,011 programs. It was live after 7 s, with some 800,000 answers. The p99 wait of the lane's other programs went from about 0.1 s to 1.0 to 1.3 s, at a load of 90.
The twins were only 14% busy, so we guessed that other answers queued behind the flood, and made a flooding program wait much sooner ([patch](alternatives/small-window-for-floods.patch)).
With 3 depots and 60 programs, side by side, the p99 of broad answers went from 22 to 166 ms without that and from 20 to 123 with it, and that of narrow programs' progress was 271 against 296.
That is no clear gain, so we left it out. The target of half as much again is missed, and we do not know the cause.

## Steady state

With two shards, ten programs replaced a minute and none suspended, close to progress had a p99 of 0.12 s, of 0.14 s at five times the traffic, and of 0.17 s at ten times.
The last is a full-size twin's ordinary rate. It took about a tenth of the twin's thread, and its worst close in 380 s, with the end of an hour among them, took 0.44 s.

The first two runs' checked answers were right. In the third, 59 of 145,292 were not, and all were counts. It ran on the same fleet and in the same hour as the second,
whose extra traffic the benchmark forgets, as [its page warns](../docs/performance.md#on-separate-machines).
We infer that this is the cause. A fresh fleet of four depots then ran those counts at five times the traffic across the end of an hour, and all its 132 answers were right, as were all 10,397 of a sped-up run.
