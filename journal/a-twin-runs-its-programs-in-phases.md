# A twin keeps one engine for each program, and runs them on all cores in short phases

**Problem.** A twin had one thread. It bounded every backfill, and at the peak the live work of 3,011 programs would have filled it.
Programs that sifted their history also held the live ones back, by 23 s in one run.

## The choice

| design | for | against |
| --- | --- | --- |
| [slices by key](alternatives/slices-by-key.md) | no barrier; spreads a single heavy engine | eight times the engines and visits; changes plans, exchanges and checkpoints |
| **phases**: append, then run programs, then collect their output | changes no plan, checkpoint or seal, and twins may differ in cores | Amdahl's law; one engine has one core |

In `SharingCosts examples/northgate '.*' 3011 1000000 60 start` (one run), the heaviest program had 6% of the live work, and appending 4%. So we chose phases.
The same run gave that program 33% of the work on history, and we counted on the planner to make it lighter. That was the weak point of the choice.

## How it works

`Workers` lends a state machine a pool of its lane's priority. The caller takes tasks too, and waits only for those that another thread has begun.
Workers take up to 16 programs at a time from `RunQueue`. A program's output stays with it until the twin's thread sends it on.
A turn of up to 32 programs wakes no thread unless the last one left work over, and no thread spins. `Kennel` and the watchdog were already made for several threads.

With fewer programs at work than cores, the others sift their next rows for them (`SiftAhead`). The verdicts go where those of a family of programs go, so the program's own path is unchanged.

## What it gains

`CoreCosts` gives the twins of two shards real threads, in a fleet of virtual time. These are the twins' seconds, at 9fbcbc35 or just before it.
Each figure is **one run**, in a cold JVM with a profiler on. Five such runs shared a machine of 32 cores that ran nothing else.

| | 1 core | 4 | 8 | gain |
| --- | ---: | ---: | ---: | ---: |
| backfill of 100 broad programs, 8 million facts | 64.6 | 28.1 | 23.7 | 2.7 |
| of which outside any phase | 5.6 | 4.0 | 3.5 | |
| of which running programs, with sifting ahead | 50.7 | 19.7 | 16.4 | 3.1 |
| backfill of 3,011 programs, 2 million facts | 53.2 | | 25.0 | 2.1 |
| of which outside any phase | 13.1 | | 8.3 | |
| those 3,011 live: last close to progress, p50/p99 in ms | 35/111 | | 15/50 | |
| the same while 302 more backfill | | | 20/105 | |

**We wanted a gain of five, and a backfill that moves the p99 by at most half. Both are missed.**

- The phases that run programs keep only 3.1 to 4.2 of eight cores busy, because for long stretches few programs have work. In a run of 160 programs, slices took 57 CPU-s,
  and would have taken 14 s on eight perfect cores, given how many programs were awake. `missing_unless_contained` alone had 9.8 s. No scheduler mends that.
- Starting programs is 28% of the serial part with 3,011, reviewing arrangements 12%, and saving 11%. These do not grow with the facts, so a full-size backfill should gain more. We have not measured one.
- An append's phases last 0.7 ms, and keep 3.3 cores busy. We suspect the waking of threads. Workers that spin for a while might help, at a cost in CPU; we did not try it.
- Members of a family wait for each other's lock on a page of verdicts: 3 s of 59 with 100 broad programs.

On real fleets of 3,011 programs that each shared eight cores with their depots, all were live after 164 s with two workers and 142 s with four. The runs with one and with eight had not
got there when we stopped them, at about 180 s. Two tally nodes, their compilers and the depots competed for those cores, so that shows no scaling, and it may show a loss where cores are oversubscribed: a worker that loses its core holds up its phase.

## What we got wrong

- **That a slice takes under a millisecond.** A step took 0.2 to 2.7 µs on a loaded machine, where we assumed 0.05. So slices took up to 39 ms, while the other workers waited.
  Now the clock ends a turn, and a slice can yield after each sixteenth.
- **That the serial part was outboxes and the notary.** They were a few percent. It was a list of old rows' chunks that each seal walked: 73% of the serial time in one run. The new reader of history has none, and with it that run went from 93 s to 24.

## Live programs go first

Four things made a live close wait for a backfill. We found them by reading, and have not measured each alone.

1. A new program counted as quick until it had worked for two million steps. Now one that wakes far behind the others, or has yet to finish a cut, is catching up from the start (`Present`).
2. The depots' credit counted all tuples since a program's last rest, and one that sifts history does not rest. Now only its queued tuples count.
3. Cuts and statements rest in proportion to the programs that are behind: 187 ms for 3,000, at each stage. A live close may now put those rests off (`Spacing`).
   With 302 behind, where the rest is 19 ms, that showed no gain: 31/403 ms with it, and 34/292 without. Deploying all 302 at once made the p99 of both.
4. Each message of a live answer waits for the end of a turn. So turns are brief for 100 ms after the last depot's close. The median went from 31 ms to 20, together with other changes.

A round of catching up also took rows for every core, but one message of a cohort. At 60 depots, rows had 64% of the twin's thread and cohorts 2%, and hardly any program was live.
They now get equal time (`EqualTime`). We have not repeated that run.

**Still open: a burst can suspend a program whose window fits.** A count of distinct parcels by the hour, sent 40 hours of scans at once to a node with 512 MiB of heap, was suspended for its own state.
By reading, a program takes in rows however far they are past its cut, and the stops of a large program hold back only its extracts.

## Races are found without threads

Real threads find a race by luck, and cannot say where it is. `RaceCheck` loads the system with every access to a field, an array or a collection recorded, runs it on fake workers, and keeps the
locks that were held at each place. On the old arrangements it named over thirty places at its first run, among them a cache in `Segment` that we had missed by reading.
Its one false alarm was double-checked locking, which it now understands. It goes by locks and not by happens-before, because every slice takes the lock of `Kennel`, which would order nearly everything.
