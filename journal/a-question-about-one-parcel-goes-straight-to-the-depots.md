# A question about one parcel goes straight to the depots

## The problem
A call centre asks where one parcel is. That took 550 ms on 1,200 facts, and twenty callers got 14 answers a second.
Each question was [a program](questions-run-as-ordinary-programs.md): planned up to three times, added to the catalog, backfilled from every log, and removed. With the note of its blinded constant, that is three changes of the catalog, and each reaches every node.

The target is a median of 50 ms at 500 a second, on 60 depots with 200 million facts, while the wait of `missing` does not move.

## The floor
A question must see every close that was acknowledged before it, so **every depot has to be heard once,** wherever the rows come from. It also needs its line in the audit log synced, and a quorum's word on the catalog.

| | floor | measured |
| --- | --- | --- |
| latency | one sync and two round trips: about 3 ms on one machine | 13.6 ms on four depots, at a load of 99 on 32 cores. Of that, 3.0 is HTTP and the audit, 3.9 the catalog and parsing, and 6.7 the depots and the engine |
| CPU for a question | about a dozen entries of the logs to decompress, and a share of one round of messages: roughly 2 ms | at most 19 ms: the whole fleet took 4.8 cores, with its 3,011 programs, in a run that asked 500 a second for half of its time |

## Options
| option | for | against |
| --- | --- | --- |
| Keep deploying, and batch | nothing new | A batch of 100 took 2.3 s. Every plan still goes to every node, and every log is still read. Not built |
| Read the normal lane's files | one probe at one shard | The store has the columns and the window that *running programs* need. `missing` keeps a day and no `route`, so most questions would fall back to reading every log. It may not be widened for a question. A blinded constant needs a depot for its token first, and the closes need all depots anyway: three round trips. And a node that can get the token of any number can read that parcel's trail from its own files, with no plan checked and nothing on a ledger. Not built |
| Fetch the parcel's facts, and evaluate at the tally node | simple | A test of a private column cannot be repeated there, and columns would leave that the question does not need. Not built |
| **Send the plan's first stage to the depots, with the symbols to look up** | The depots have all columns and all kept history. They compare a blinded constant with values, so no token is asked for. The reply carries the closes, so it is one round trip | every depot needs an index. Chosen |

Only the last was built, so the others' figures are earlier measurements or arguments.

## How it works
1. `RelevantFacts` finds *selectors* from the rules as written: facts outside them cannot change an answer. We first meant to read those off the plan, but the planner leaves a negation's atom unfiltered if the constant stands in an equation.
   A selector may *link* to the symbols that another has found, such as the parcel's bags. Depots return those as tokens, and all are asked again. The last round alone is a whole answer, so no round relies on an earlier one's view of a log.
2. `LookupPlanner` plans for one shard, with placeholders for the symbols, and keeps the plan. Planning took 2.1 ms for a trail and 4.0 for `missing`; reading the plan back takes 0.1. Parsing and checking, 0.3 ms, are still done for each.
   A plan used to depend on the question's end, which moves each second. Now the engines are just given nothing after it.
3. Each depot checks the stage as it checks any, finds the entries in its `SymbolIndex`, and runs the stage once. If the stage keeps state, the end must be known first, and that costs a second round trip.
4. The node that was asked runs the last stage, checks each need, and has tokens disclosed. All questions of 20 ms share one message to each of 60 depots.

**The index.** The Bloom filters of backfills would take 1,200 reads of 32 KiB at a hub of 20 million facts, and then 16,000 facts for each hit. A key in RocksDB for each fact is what [the depot gave up](facts-are-indexed-in-pages-by-time.md).
So it is sorted 31-bit fingerprints in mapped files that are never merged, about 4 bytes a symbol, and two cache lines to probe a file.
It is built at a site's first lookup, so a fleet that never asks pays nothing. The price is that the first questions wait: 3.3 s at 10 million facts, and up to 17 s at 200 million.

**The ledger.** Each new parcel was a change of the catalog. `InferenceNotes` notes constants in advance, as the ledgers reserve values. The count may be a quarter too high, and is never too low.

## Why deployed questions remain
A question about all parcels needs shards, spilling, flow control and recovery, which is what a program is. To give lookups those would be to write the tally tier twice.
So both are a `QuestionRun`, with one compiler, one engine and one check of expired facts, and `ask` and `why` do not know which they have. A lookup gives nothing until it has everything.
Whenever it is in doubt it is deployed instead: at a limit, at a cap, while a depot joins, or after about 10 s without a close. So every refusal still has one source.

## Measured
`bin/tallymark bench --depots 60 --questions 500 --seconds 60`, on 32 cores with two tally nodes, blinding and syncs, and no TLS. Each column is **one run**, and the old build was not run beside it.
**The target's size and its programs have not run together.** Times are in ms.

| | `--programs missing --analysts 0` | `--rate 120 --analysts 3000 --depots-named 600` |
| --- | --- | --- |
| facts, and programs | 200 million, 1 | 21 million, 3,011 |
| the machine | starved: it waited 1,861 s for its host, and ran 4,137 | quiet |
| the build | before rounds avoided the closes | after |
| replies, all right | 35,267 | 32,546 |
| a question, p50 and p99 | **65**, 277 | 24, 97 |
| `missing`, median close, with questions and without | **86**, 37 (25 and 28 closes) | 25, 27 (only 5 and 7 closes had alerts) |
| the slowest of the first questions | 16,810 | 2,804 |

The machine and the build both differ between the two, so the gain of avoiding the closes is not known by itself.

`lab/bench/parcel_lookups.py 1000000 1000` asks one question at a time, of 10 million facts at four depots. At a load of over 100 on 32 cores, the median was 25 ms by HTTP, 25 with the console's calls, and 22 from Python.
The command line took 2.4 s for the same question, so nearly all of that is its own start.

Outside the benchmark, `why` about one parcel of [the complete alert](../examples/carrier/lost.dl) took 62 s on 3 million facts. On 21 million it now takes 7.8 s at first, and then 2 s, on a busy machine.

`RandomLookupsTest` narrows random programs to a parcel or two, and asks them through power cuts, pauses and storms. In 250 seeds, 447 questions were lookups, and all had exactly the deployed program's answers. Those with ticks were deployed.
One seed failed because the test asked a sum that a fleet rightly refuses. It now expects that refusal.

That test never drew a `start`, and so missed **wrong answers**: a twin drops the rows that were final before a program's start, and a lookup did not. The model-written check of the promises found them.
The test now also draws starts, ends and new tables, and compares each lookup with the same question deployed. It passed 300 seeds.

## Wrong guesses
- We expected compiling to be the cost. It was a few milliseconds of the 550.
- The first version followed only constants. The complete alert looks in bags, so its `why` still read whole streams. With links it did too, since its probe's plan has 384 KiB and the limit was 256.
- Plans were at first shared only if the rules tested *no* symbol but for equality. One pattern on a status lost that. Now only the symbols that can meet such a test keep their text.
- A low priority did not keep questions away from `missing`, since their messages share the nodes' first threads with the seals. No round begins within 20 ms before and 40 after the second now. That costs 6% of questions up to 60 ms.

## Next
- A round wakes three threads at each depot, even one that has nothing. The first thread could say so alone.
- Backfills still skip by their Bloom filters. They could use this index where there is one.
- A question with a tick is always deployed, and the deployed ones still have the depots read their logs.
