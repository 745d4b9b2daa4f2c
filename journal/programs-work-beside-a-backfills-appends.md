# Programs work beside a backfill's appends, and a large one gets a wider read window

**Problem.** [At the full size](where-the-time-goes-at-the-full-size.md) the complete alert needed over 1,400 s to be live, on tally nodes that were half idle, and nothing said what it waited for.

## First, an account

Each twin now [logs](../docs/monitoring.md#why-a-program-is-behind) where its thread's time goes, and how long each brake holds the programs that are furthest behind. One function, `Twin.brakeOfAwake`, both decides whether a program may run and names the reason.
These are 10 s of a twin's log in two fleets, at e9066fe24. The second was a rehearsal on separate machines of 8 cores, with 577 million facts, 150 depots, two shards and 762 programs.

| fleet and phase | turns | the alert worked | it waited for |
| --- | ---: | ---: | --- |
| 40 million facts on 6 cores, while rows came | 15 | 0.3 s | the thread 9.2 s, a checkpoint's pause 0.6 |
| the rehearsal, while rows came | 460 | 0.5 s | the thread 6.2 s, the window 4.0 |
| the same, 45 s after the rows | 2,144 | 2.2 s | the window 7.0 s, the thread 0.8 |
| the same, in its last 14 hours of history | 2,511 | 4.9 s | the window 3.4 s, the thread 1.5 |

Memory, credit and disclosure never held it in those runs, the budget for under 20 ms, and a crowded outbox for under a tenth. So those brakes stay as they are, and we did not merge them into one scheduler: each guards against a fault that these runs did not have.

## What changed

1. **History pays for a long step** (`HistoryShare`). It was meant to get a fifth of a busy thread, but that was counted in turns, and one append took as long as dozens of turns of programs. It now runs into debt, and waits.
   It gets a fifth beside live programs that a turn was too short for, half beside busy ones, and four fifths beside those that are behind.
2. **Programs work while an append only reads** (`Workers.besideReaders`). Unpacking, decoding and the search for keys change nothing that a reader sees. Up to half as many further threads as there are workers give slices meanwhile, to the longest backfills first.
   A backfill now stays among the longest across its rests, and a cohort hands out up to 65,536 tuples ahead, since 4,096 lasted for one turn of half a second.
3. **A large program's window grows with the memory.** Every program could grow by 32 MiB a round. A quarter of what is left before state spills is now shared out by size as well.
4. **The window follows the hindmost stage.** On the rehearsal's slower twin the last stage ran on the other twin's tuples, 2 hours behind while the fifth was 40 behind, and the state was 880 MiB in place of 360. A stage that works on one batch for a minute is no longer taken for a silent shard.
5. **Turns are brief only after the depots' close.** Each later stage that passed a close on began another tenth of a second of turns of 1 ms. And a window's base is found again only when a cut has changed, where it was every 20 ms.

## The options for the thread

| option | why not, or why |
| --- | --- |
| Give programs equal time with the appends | A lone program then idles seven cores for half of the time, and delays all rows by as much |
| Run long programs on threads of their own all the time | Every append, poll, tuple, preview and checkpoint would have to wait for the programs that it touches, and one that was forgotten would be a wrong answer |
| **Run them only inside work that says it is safe** | Chosen. All else stays as exclusive as it was, and the simulator's check for races holds that work against the programs' accesses |

## What is measured

**No fleet that fits one machine showed a clear gain.** Changes 1 to 3 together, and the cached base of change 5, ran in turn with their parent a02b73fad on 32 quiet cores, over 71 million facts. All sampled answers were right, 140 to 200 a run.

```sh
bin/tallymark bench --seed 7 --depots 12 --rate 350 --tallies 2 --shards 2 --office --programs all,alert --analysts 300 --depots-named 600 \
  --line-delay 20-40 --warmup 2 --seconds 4 --sample 200 --up=--tally-heap=4g --up=--busy-depots
```

| | before | after |
| --- | --- | --- |
| all are live, s | 60.6, 46.0, 50.1 | 45.9, 49.2, 49.6 |
| half are, s | 43, 34, 36 | 36, 38, 38 |
| the tally nodes' CPU-s until then | 567, 432, 469 | 463, 463, 487 |
| `missing` is live, s | 16.3, 10.4, 10.4 | 10.4, 11.6, 11.4 |
| its close to progress afterwards, the median of four, ms | 47.9, 45.5, 48.6 | 52.6, 50.5, 48.0 |

The first run before and the second after lost time to their host. We did not measure the calm cost.

Changes 2 and 3 were then each switched off, at b74166993, where a program's stages also run at once. One tally node with two shards caught the alert up on 100 million facts, on 6 cores of a machine with a load of about 35.
The same work took from 112 to 181 CPU-s as that load rose, so only neighbours in time compare. The runs came in the order of the columns. The last seven gave the same 13,212 rows, and those of the first were not compared.

| | all | without 3 | without 2 | all | without 3 | without 2 | all | without 3 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| live, s | 42 | 52 | 61 | 64 | 72 | 74 | 67 | 68 |
| live, for each 100 CPU-s | 38 | 38 | 39 | 39 | 41 | 41 | 40 | 40 |

Without change 2 the alert waited 33 s for the thread, and in the next run 24. But six cores were full either way. The window held it for under 0.2 s also without change 3, so this size cannot show that change. Changes 1, 4 and 5 were not measured alone.

**At the full size,** in one twin's log at c0ed1d9ae, the alert worked for 5 to 6 of each 10 s while rows came, once it had that much to do. Its first stage stayed within 10 hours of the rows. Its later stages did not, [for another reason](bugs/a-slow-twin-took-the-later-stages-back-to-its-pace.md).

## Wrong guesses and slips

- **We expected the first change to show in a fleet of 70 million facts.** It did not: the alert has next to nothing to do until its candidates fall due, in the last 24 of 50 hours, and by then most rows are there.
- **Our first share went by who was awake when a turn began.** Among thousands of programs some live one nearly always is, which would have held the rows to a fifth of the thread. We found that by reading, and no small fleet shows it.
- **No existing seed had a program awake during an append,** since work takes no virtual time. A mutant that let programs in while rows are filled survived `RacesTest` and `ManyCoresTest`. The test that catches it needs a slow line and slow turns.
- **We took `missing` to be slow because it shares the cores.** In the rehearsal its twin was between turns for 44 to 94% of each 10 s, and `missing` waited for the depots for over 95%. Their machines were full. At the full size it was the same: its twin appended for 50 to 60% of the time, and its rows came at 2.5 hours in 10 s. Making the normal lane wait for it would gain little, and was not built.

## What stands in the way

- Outside appends, a long program still stops whenever the twin's thread does anything else. That was 15 to 25% of the rehearsal's time, and 30 to 60% on its slower twin.
- A live program with several stages can wait for one append at each stage, and an append of two million facts takes most of a second. At the full size a twin took as few as 17 turns in 10 s, and programs that were live still fell behind.
- A slower twin's later stages still take whatever the faster one sends, in large batches.
