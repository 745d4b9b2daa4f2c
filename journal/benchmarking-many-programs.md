# Benchmarking 3,000 programs and two billion facts

**The problem.** A benchmark of sharing is easy to flatter: one shape with 3,000 constants shares perfectly. And its answers
must be checked without our engine, at sizes where a ledger of every fact is out of reach.

## The programs
We wrote 49 questions that an analyst of a carrier would ask, before any of them had run with sharing. Some are hard on
purpose, because people do ask them: 5% have no narrowing constant, and every kind of "missing" needs every scan as a witness.

Shapes are dealt by the golden ratio along a list that is sorted by family. Drawn at random, about one in five sets of 30 would
have no fleet-wide program (0.95^30), and the ratio of 3,000 to 30 would mostly measure that luck. Dealt, each family is within two of
its share. Constants are still drawn, so whether the hub is among the 30 is luck: compare more than one seed. Repeats are drawn again,
which makes late programs a little less skewed than early ones.

Over 90 hours of the 600 depots' traffic at seed 1, by the SQL alone: 1,020 of the 3,000 are non-monotone, 156 fleet-wide, and 2,173 have
an answer. There are 41,349 answers, 460 for each second of a run; the median program has 3 and the largest 1,386. The first 30 have 269.

## The check
- **One query for each shape, joined with a table of constants,** was the first idea. Not built: each program has its own `since`
  and perhaps its own end, which every atom of every query would have to carry.
- **One query for each program** is what we built. Views put `since` on the streams, so a shape's SQL is as plain as its Datalog.
  We feared minutes. Those 3,000 queries over a million facts took 15 s, and 62 s of CPU, on a shared machine.
- **Our own oracle** shares the parser and the rewrites of the language with the fleet, and is naive. Not tried at this size.

## The history
A history has no late uploads, so the seed alone says which facts it holds. The check makes the facts of a sample again. The
sample is of bags, not parcels, because the generator can skip a bag without making its barcodes.

Loaders need to keep in step and to resume. A timetable would have to guess the fleet's speed, and a coordinator is one more
thing to run. They use the depots' closes for both. We assumed that the reply to an older close names the newer one. It only
echoed the request, and the loaders waited for ever; it now has `already`.

One depot took 99,000 to 110,000 facts/s (`--depots 1 --speed 1 --rate 3000 --history 1 --only-load 0/1`, on a shared machine). At that rate
the hub's 200 million take over half an hour however many loaders there are, hence `--hub-share`.

## Flink
The 20 shapes that read only scans and need no self-join are model-written on its DataStream API, over binary records that need no parsing.
Flink could express most of the others; they were not written. Analysts would each submit a job, so that is the comparison. But 100
jobs read Kafka 100 times, so we also run them as one job with one source, which nobody could add to without a restart.
Flink's fetches wait 100 ms and its buffers 50, to spend our target for the wait on saving CPU.

One small run, to try the harness: `bin/versus-flink analysts --depots 12 --rate 3000 --warmup 25 --seconds 10 --seed 1`, on a machine
with twice as much work as cores. Evaluating took 0.29 cores here, 1.42 as a job each and 0.50 as one job; ingest took 0.50, 0.51 and 0.25.
Every answer was right on all three.
