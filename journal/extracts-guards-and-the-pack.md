# Extracts, guards and the pack

**Problem.** A depot compiled every program, kept an engine for each, and visited each for every entry and every
twin ([the cost](what-unshared-programs-cost.md)). A profile also showed one call of `LogReader.fill` running
for 600 ms at a hub when a twin came back, with acks waiting behind it. [Sharing is a filter](sharing-is-a-filter.md)
gives the idea; these are the choices at the depot. The options that lost were reasoned about, not built.

**A depot never compiles.** The first plan was to put ids and guards in the catalog, and compile a program when
a fact first matched it. But a witness extract matches at every depot, a hub matches most programs, and the compiler
would run on the thread that acknowledges facts. An extract needs a canonical form anyway, to be hashed. So the
form can be read back, and the catalog holds it (`Outline`). A twin that compiles the source to another outline
stops, because it would drop the depots' tuples and take them for absent.

**Guards are worked out at the depot.** It knows its own name, so `region(d, "north")` becomes yes or no, and
`route_stop(r, d)` a few routes (`Fitting`). The same pass picks the static rows that an engine needs, which
would otherwise be copied whole into each. Guards compare hashes, since a collision only lets a fact pass.
The index files a guard under the column whose lists are shortest so far, and so needs no statistics. Only
equalities make guards: a threshold such as `t > due + 2h` is tested by the extract.

**Only what is cheap is shared.** A leash for a shared extract would have to serve readers with different quotas,
and one reader's backfill could suspend the rest for a fact that they never read. So a shared evaluation gets
500 steps and 1 KiB for a fact, no more than a fact earns any program. Beyond that, each reader evaluates the entry
alone, on its own leash, as before. The price: 100 readers of one heavy extract cost 100 times.

**The pack is the largest group, not the foremost.** A new program starts at the end of the log, a little ahead of
a twin that has just restarted. As the foremost it would leave 3,000 others to be sent their tuples one by one.

**A stateful part sleeps.** `Dispatcher` reads the log for all of them, and wakes one for a fact that passes its guard
or a close that its engine awaits. One small record says how far the sleepers' old checkpoints still hold.
A part that can send something without any fact starts at the log's start, so that both members put that at one position.

**A turn is bounded by the clock as well as by steps.** Steps alone were our first try. Without the optimizing
compiler, on a crowded machine, they took far longer than we had assumed.

## Measured

Real processes: a few depots of a network of 600, with its static data and traffic at the real density, two tally nodes,
`missing` and 3,000 generated programs, ten replaced a minute, a close each second. One run each, of 20 or 30 s.
**The machine was shared, with a load of 50 to 85 on 32 cores, so the latencies are upper bounds at best.**
These runs did not check the answers.

| owner of | programs | facts/s | CPU | PSS, MiB | ack p50 / p99 ms |
| --- | --- | --- | --- | --- | --- |
| three ordinary depots | 1 | 8 to 25 | 0.5 to 0.7% | 60 to 61 | |
| the same | 3,001 | 7 to 23 | 1.0 to 1.5% | 77 to 81 | |
| one of them, before this change | 3,001 | 25 | 14% | 198 | |
| the hub, before this change | 3,001 | 1,173 | 98% | 455 | 901 / 1,472 |
| the hub | 3,001 | 1,162 | 26% | 207 | 7 / 190 |
| the hub, at five times the rate; turns bounded by steps (being profiled) | 3,001 | 5,750 | 101% | 411 | 64 / 422 |
| the same, bounded by the clock too | 3,001 | 5,767 | 79% | 344 | 18 / 140 |
| the same, with `--busy-depots` | 3,001 | 5,815 | 73% | 611 | 11 / 103 |

An ordinary depot's live heap was 15 MiB. In the hub's profile the stateful parts' engines took 41% of the samples,
more than half of that in inserting into large sets; all extracts together took 18%.

Northgate's eleven, by `bench --depots 1 --rate 30000 --warmup 10 --seconds 15 --seed 1`, all answers right: the owner took
55% of a core before and 42% after. At 100,000 facts/s it still did not keep up on this machine (ack p50 1.8 s).

## Still open

- The aims of 64 MiB and of acks within 50 ms at the hub are not shown.
- Equal stateful parts are not shared, and each is saved in one piece, on the thread that acknowledges facts.
- Acks come first. A depot that takes facts as fast as it can lets its feed fall behind, and does not slow its scanners.

## What the tests taught

A seeded bug that never repeats a lost seal went unnoticed in 400 seeds after this change. Some later seal nearly always makes up
for a lost one. A quarter of the seeds now lose the last seals, which nothing can make up for.
Our first "heavy" test programs were not heavy: a query stops at the first binding of a variable that its head does not use.
