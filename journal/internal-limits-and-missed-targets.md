# Internal limits and missed design targets

The manual lists only the limits and bugs that a user can meet. This entry keeps the rest, for whoever works on the code next.
It was drawn up at commit 88e390c9, and its figures are of that time. The largest items that were removed since are struck, but the rest were not measured again.

## Leads, and faults of the checks

- Planning one version of an intricate program can take many seconds, and so long that a simulated run passes its two minutes.
- The promise check can raise two false alarms: A10 if a second depot is behind during `silent_site`, and S2 if a name that `why` was asked about spans two blocks of a store's log.
- A replacement that lengthened a window from 5 to 8 s was once divided at the time of the change, and not 5 s before it. No answer was lost or false.
- With 32 depots or more and one of them silent, a large backfill that runs out of room may wait for that depot, whatever its answers need. A program that is slowed for its growth may wait for a depot that is behind only for another.
- The simulator's judge raises false alarms on about one seed in 500, as when it waits for a program that was removed.

## The full size

- **Eight shards on 600 depots made no progress** with 3,011 programs. The causes that we saw are [mended](the-bookkeeping-of-a-burst-starved-the-fleet.md), but only four shards have been tried since. The simulator reaches those budgets of time only under two squeezes, on small fleets.
- A burst of 3,011 programs does not become live in time. Some broad shapes, and `page_once`, take far longer than the rows need to arrive.
- On one shard, programs like `missing_unless_contained` keep far more state than the shared rows take.

## The language

- A constant with no value is found only through arithmetic, `cat`, `strlen` and conversions. One that hides behind `substr`, `^` or a shift is accepted, and counted when it runs.
- A cycle through a negation is decided in the order of a multiple of its time. If that time is not a clock, and is so large that the multiple leaves 64 bits, the program is suspended.

## Late facts

- Under a lateness, counts over windows, recursions within one parcel and waits until a fact's own deadline go through the engine row by row, and keep their rows for the lateness too. The benchmark's 3,000 programs have not run under one.

## Deploying programs

- A program that has to read everything, such as `page_once` or `reached`, derives its earlier answers again wherever later ones can depend on them. They are withheld.
- Depots read every stream of a program from its earliest `reads_from`. A stream that is needed for less is filtered there before anything is sent, but its part of the log is still read.
- A tally node that was away while a program was resumed or changed its priority copies all the answers of that lane, and not only that program's. Until then that program has no `progress` there.
- In `GET /v1/programs/{name}`, the reports on single rules are those of the plan that this build would make, which need not be the stored one.
- An estimate takes every tally node to be like the one that is asked. Its backfill time ignores other load, and arrangements that hold the rows already.
- Room is reserved only for rows that no filter could remove, at 27 bytes of disk for an arranged one. Two nodes may each accept a program at the same moment that do not fit together.
  Only adding a program is judged: resuming one, or changing its priority, is not.
- A window that looks into the past gets a guard with the program's start in it. Two such programs with different starts do not share that rule's extract.

## Versions of programs and tables

- A new version shares no state with the old one but their arrangements. It is refused if its look-back has expired at the depots, even if an arrangement still has those rows. So a program that reads everything, such as `reached`, cannot be replaced once any fact has expired, and it then keeps a static relation that it reads from changing.
- A row that two versions derive ends with the earlier one's number at every node. But if the later one is over two seconds ahead with it, a subscriber sees that number, and can get the row again at another node.
- A program that 1803a769 left within one window of a replacement keeps its plan when it is resumed or moved, and needs all the facts that the plan read. If it owes rows of a table from before its `start`, a change gets 422 until those are due, unless it has `handover=false`.
- The meters show only the newest version. `held` looks at four versions at most, and then says `incomplete`.
- Tables may take 4 MiB together, compressed, with old ones stored as differences. One is dropped only when room is short and the facts of its time have expired. A new table needs room in the catalog for a second plan of each reader, and for a third of some, until the old versions have ended.
- With 3,000 small programs, of which 1,000 read `region`, a new table was accepted in 6.6, 5.9 and 2.7 s, against a target of 5. That was a fleet of two depots with no facts, on seven cores of an overloaded machine. How soon readers catch up at the full size has not been measured.
- `chaos` does not replace programs yet. The simulator does, under all its faults.

## Changing a fleet

- When the schema grows, each depot starts its feeds again, as after a change of owner. Programs that keep state at a depot read its log again from their last saved state. We have not measured that pause at the full size.
- `chaos` makes none of these changes. The simulator makes those of the schema, of spares and of tally nodes. The console shows none of the calls.
- An added column does not let a backfill skip parts of the log, and estimates know nothing of its values.

## Questions

- `ask` and `why` need most of the tally nodes. One that is no lookup, such as any with a tick, has the depots read their logs, and does not use the normal lane's files.
- A fleet's first lookup waits for the depots' indexes, which took up to 17 s with a hub of 20 million facts. So does the first after a spare has taken over.
- Two threads compile a node's questions, so two large ones can hold its lookups up for seconds.
- In `scan{parcel: p}, scan{parcel: p}, p = "P1"` the depots filter only one of the atoms. Write the constant in each.
- An explanation can have more blinded values disclosed than it shows: those of bindings that turn out to be circular, and all candidates if one variable holds both tokens and open values.
- A proof through a recursion is chosen greedily. Where the facts have cycles it can be longer than need be, or `incomplete`.

## Privacy

- An answer with a blinded column waits for one more round trip to a depot, since nothing is disclosed ahead of the close. Over a wide-area network that is more than the 10 ms that we aim for.
- The undisclosed answers of a capped program that waits for the catalog count as its state, so a long outage of the catalog can use up its room.
- A ledger never drops an account, so it grows by about 100 bytes at each depot node for each new name of a program. It is lost with both disks of its site. It does not record which values were disclosed.
- A broad program shares an arrangement only if it tests a blinded value by `substr(p, i, n)` or `!=` against a constant. With `match`, `contains`, an order or a static list, its selection is sent and kept for it alone.
  An arrangement carries at most eight such tests, and each new one is backfilled like a new column.

## Access and limits

- Strangers share the node's one thread. A flood of some 10,000 connections a second delayed acks by up to 1.8 s. If it comes from the scanners' own address, it can also close their new connections before they have shown a token.
- A node that has not been able to open its store since it started answers `/metrics` and `/v1/stats` with 503, because it cannot check the token.
- The catalog's limit does not follow the depots' heap. A node needs room for it about three times over while it takes a whole one.
- Under a manual clock, a depot that alone has facts or closes is believed up to a day past the time of day. Nobody can contradict it, so its wrong close can raise `expired_through` that far, less the retention.

## Hostile programs

- A program within the limits can still hold up the others of its lane for some tenths of a second at a time: when it starts, and in each long text operation until its quota is spent. Give `missing` the critical lane.
- A program may order 32 arrangements. Only the lane's memory and the author's room in the catalog bound how many there are in all. With 2,880 that each had another constant, the lane's other programs were not delayed.
- `match` is charged its worst case. A pattern of more than about 240 instructions suspends its program if it meets a symbol of 64 KiB, which a scanner may send.
- The watchdog misses a step that fills the heap within about 100 ms, and it does not watch the restoring of a checkpoint or the fitting of a stage to a depot. A shared extract that kills a depot does so twice before its program is suspended. A verdict stays on the one node, so each node may die once. A tally node tries the program again while the other twin runs it, ever more rarely, and may die each time.
- A tally node keeps every plan in memory, outside the memory quota. Deploys and questions are held to a share of the heap of the node that takes them, and each node may pass that by one plan.
- The work of shared extracts suspends no program. An author whose extracts hold up a lane has their costliest programs set aside, but only after a delay to the others (2 s in one run), which can recur each minute.
  Those programs then keep the depot's thread for that lane busy, and may slow its backfills. Analysts who share one token count as one author, here and for `waiting`.
- One step of `waiting` is not sliced: making the scratch engine, which takes as long as starting the program, and a last look at up to 100,000 candidates.
- `explain` and the language server do not check the work of starting a program, so a fleet may refuse what they accept. A draft's analysis checks it.
- The fuzzer combines a list of known attacks. It is not guided by coverage, and it kills no nodes.

## Memory and quotas

- The bound on programs and arrangements together rests on their own accounts, and memory is freed only some time after a suspension. Its margin was tried only on a heap of 512 MiB, where it is thin.
- Only rows beyond every close may be moved to the new end of an arrangement. No test fails if closed rows are moved too, so that rule has no mutant.
- A future row counts as such only beyond the furthest close of any depot. So while one depot is closed far ahead, a scan that is dated before that close keeps all later rows of its arrangement until its time.
- If a candidate passes a bound of the engine while `waiting` tries it, the reply leaves out the candidates that are still in that shard's arrangements. The program is suspended only once that candidate falls due.
- A resting program's look at new rows is charged to it, but authors do not take turns in those looks. Each is limited to about two thousand steps.
- The engine that recomputes a program's keys is made anew after about 4,000 rows, and that is not charged. Six programs of 120 rules each delayed nobody.
- A folded count keeps about 1.2 KB for each open window. One with very short windows, or one that meets scans with many future times, can be suspended for that.
- A scanner that sent 650 MiB of 64 KiB parcel ids within a minute delayed the critical lane by up to 8 s and the normal lane by 14 s, on an overloaded machine. Acks were not delayed.
- The fuzzer's list has none of the attacks in [the second attack](every-evaluation-is-charged-to-a-program.md). Each has a test of its own.

## Silent and lost sites

- The rules with a tick may wait for different closes, such as those of a group of depots, or of one that a row names. While a depot is closed ahead, such a program gives answers for future ticks only until it keeps 16 MiB on a shard, or one shard has passed 100,000 of their rows on. The rest come as their time does.
  Under a manual clock, ticks before the time of day that only some depots have closed are made until three quarters of the lane's memory quota are used, or the program keeps 384 MiB for them. The rest come as the other depots close.
  While a program is held back between shards, a tally node that restarts can keep its replacement waiting.
- A depot's figures on lateness are in its owner's memory, and start again when the pair does. They are estimated from 16 facts of each call.
- While a write-off is under way, shards do not feed each other, and `progress` stands still. The twin that was not chosen is copied whole, even if it had the same.
- Facts that a lost site had sent beyond its last close do not keep a new run from starting without them. Its answers are labeled.

## Depots

- A Kafka record with an unknown column holds its source up while the catalog is out of reach, unless `--ignore-column` names that column.
- A depot that has closed ahead stores no Kafka offsets for marks alone. If Kafka deletes those marks and the source then restarts, it stops until its offsets are reset.
- A million facts cost a pair 6.3 CPU-seconds, which is 31% of what 8e78b66 takes. The targets are 5, and a quarter. A pair at 111 facts a second takes 15 to 16 ms a second in its first minute, about as before, and the target is 8.
- Some things are [worse than at 8e78b66](figures-of-the-single-threaded-twin.md#against-8e78b66). At 50,000 facts a second, the p99 wait for `missing` is 259 ms against 193. With full windows, three depots take 846 MiB against 591, and `reached` is live after 11 s against 0.2.
- The first closes at which a program's candidates fall due can take a twin some tenths of a second, because that code has not been compiled yet. That is the p99 at 50,000 facts a second.
- After a pause, a depot waits 40 ms for its backlog before it closes, or at least 1.2 s if the pause was over 3 s. A scanner that is slower than that between two batches needs a longer allowance.
- Facts in no order of time are slow once their index outgrows its 128 MiB, at about five million: each then reads and rewrites a page. So are millions of facts with one and the same clock.
- The first start on a store of version 1 reads the whole log before the node serves.
- RocksDB no longer merges the files of old entries. A depot that keeps its facts for years will have tens of thousands of files of a few MiB.
- Depots keep no arrangements. A program whose state would crowd one runs on the shards, and a row of each fact that it reads then leaves the depots. `explain` on the source alone does not show that; the estimate and the reply to a deploy do.
- That choice is made once. A program that is added before its traffic, and before any other has its rows sent, stays at the depots and may be suspended there. Add it with `local_work=shards`. One that moved because others had its rows sent keeps them leaving when those are removed.
- A program that joins on private values keeps a row for each parcel at the depots, whatever its size. At the hub, a day of that takes about 4 GB, and is suspended. A `.state` of each parcel may stay at the depots too.
- Programs do not share what stays at a depot. Each minimum or maximum over most facts costs it about 0.6 µs a fact.
- While only one twin of a shard has suspended a program, no fact expires. That twin tries the program again now and then, from a copy of the other or from a copy that it keeps of its last checkpoint with that program. It does not go back to that while a depot is silent that has sent something since, or while the other twin is away or behind. It gives the copy up for a write-off, if the disk has no room for it twice over, or once the disk has under 512 MiB free. If both twins do, for different programs whose look-back has expired, an operator has to remove one of those.

## Failover

- A failover needs the catalog, so it is slower over wide-area lines. Three syncs lie in a row between a close and its alert, and one more for each of them that has over 64 KiB to write.
- A scan that is within about half a second of being late, and is sent to a node that hangs, can miss its close.
- A hand-over can leave unacknowledged copies of facts set aside at the old owner, with a line in its log.
- Changes, and Python's calls other than `subscribe`, wait for a paused tally node.
- On overloaded cores `ingest` needs seconds to start, and piped scans can become late meanwhile.

## The store

- A program that reads a stream with an `offsite` limit is saved whole. A restarted twin reads all its files before it counts as a copy.
- A search of one key costs two to three times what it would on the heap. The store was measured only with all its files in the page cache.
- The filters of an arrangement's newer keys, up to about 25 MiB, are on the heap and count toward no quota.
- Damage in a file that nothing reads is found within 10 s to an hour, by the store's size. Until then the twin counts as a copy. One damaged file costs a copy of nearly all. If both twins are damaged and facts have expired, that lane of the shard waits for the operator.
- Rows leave up to 16 MiB at a time, so a disk with little more room than that can wait until room is added.
- A checkpoint that is kept after a lone suspension, and a damaged last copy, keep their rows past an `offsite` limit or a purge. So can an arrangement, by up to its window, while it backfills, has a written-off site's rows, or lacks the room for a copy.

## Lanes

- The lanes of a node share its process. A pause of the garbage collector, the disk, the TCP connection to each peer and the node's first thread still belong to all.
  We saw pauses of up to 130 ms at depots and tally nodes during heavy backfills, on an overloaded machine. Calls that list thousands of programs also run on that first thread.
- Lower lanes have a higher nice value only on Linux, and only with the JVM options that `up` and `configure` write. A backfill has the priority of its lane.
- At a hub, the engines of programs that keep state there run on the lane's one thread, history included. Each history worker has its own copies of the extracts, and may use a sixteenth of the heap for them.
- While twins backfill at different places, each lane of a depot spools up to 24 bytes for each stored fact to its disk.
- Answers are not spread over the nodes: every tally node still stores every answer. They do not count against their program's budget on disk.
- Two lanes that read one stream each keep its rows, and each gets them from the depots. The disk quota for state holds for each lane, not for all together.
- A backfill should move the p99 of its own lane by at most half, and it doubles it or more.
- A deploy that needs new rows, extracts or engines is one message and one seal for each depot and twin, and each depot's owner checks its plan.
- An answer that needs only some depots waits for the twin's next routine cut: 1 ms for every 64 depots, plus twelve times a cut's cost, and 250 ms at most.
- With 32 depots or more, a backfilling program's old answers wait for the slowest depot until some depot has caught up.
- A depot may disclose for a removed program until it hears of the removal, which takes about 13 s with 1,200 nodes.
- Each subscriber costs its node's first thread about 50 µs at each close. Spread thousands of subscribers over the tally nodes.
- Each cohort has a flow from every depot, even from those that have nothing for it.
- A twin that is much slower than its partner can be flooded by other shards, and then suspends that program alone.
- A long pass waits for the one of its kind before it, so a program that is deployed just after a burst may take two passes' time to be live.
- What a depot's own candidates wait for may be 5 s old in `waiting`, if more than 16 programs keep state there.
- Authors take equal turns on a twin, but not at a depot, where programs take equal turns. If many authors overload a lane together, all of its programs fall behind together.
- A change of priority reads the program's look-back from its last `progress` again, and gets 422 if that has expired. While it is under way the program costs twice.
- A lane that is behind keeps facts from expiring, the background lane too.

## Arrangements and the planner

- A version of an intricate program can take [half a minute to plan](bugs/each-start-planned-costly-runs-again.md#what-is-left) beside its predecessors, and a request may need several. Other replacements at that node can wait for it.
- Programs share extracts, arrangements, counts and sums that neither compute nor read a static table, and the searches of programs that differ only in thresholds. Nothing that runs in their engines is shared. Each keeps its own `.state`, unless few facts read it and the lane keeps a stream of over twice the size for ever.
- A state or a recursion that is read from the store keeps its stream for ever, even after the program that kept the larger stream is removed.
- Each lane has its own arrangements, so rows that two lanes read are sent and kept twice.
- A new column, a flag for all rows, or the first count of whole facts has the rows of the look-back sent again. Until the readers have moved, a twin has both copies. If those would not fit, the new one holds only that program's columns and window, and both stay.
- Unions with different columns are not merged, nor are those whose windows differ much. A row that two of them hold is sent twice.
- A row has the columns of every program whose constants it meets, also if it is older than that program's look-back.
- By reading the code: when a union fills the disk, its other readers may be suspended with the one that filled it.
- A union is neither merged nor purged while it has rows of a written-off site, or a depot has yet to send it its past. A purge needs room for the rows that stay.
- The first programs of a burst find an empty store, and have the depots read their history. So does a selection by a blinded constant.
- A broad median or percentile, and a `match` on a blinded value, take an engine at every depot. An aggregate over the results of a broad join, and a threshold over sliding windows under a `start`, hand most rows to an engine.
- The planner guesses from a rule's constants which side of a join is narrow. A wrong guess costs time or memory.
- A negation over the result of another negation on most facts keeps that result for each program.
- Sifts use static tables of up to 8,192 rows, and only to test one or two symbols. Otherwise the engine sees the rows.
- After real power cuts, the main job stood still for 15 s on at least five occasions, though the machines were started again after 3. We have not looked into why.
- The room that a checkpoint needs is an estimate, which takes the store to compress it by half. Until a twin has once saved 2 MiB of state, it takes a checkpoint to be as large as the state. A first copy of a twin is begun whether or not it will fit, and is given up before it takes the last room.
- A row leaves its depot with every column that some reader filters on. For `missing` that now includes `status`, which a depot used to test itself.
- A count of distinct values keeps each value until its window is closed, unless it counts parcels on the shards. Programs do not share such counts.
- `missing_by_deadline` costs four times what `missing` does, against a target of twice ([figures](figures-of-the-single-threaded-twin.md#a-full-window)). It keeps 7% of the arrangement's memory again, and `missing_bound_by_route` keeps 3%, against a target of 1%.
- A wait of no fixed length is sifted by its deadline only in a negation of one atom, over the candidate's own stream, that waits for every depot. The deadline must be arithmetic on the row's columns, or on a static value that a column other than the key selects. Other such rules still hand every candidate to the engine, as do those whose static relation has over 65,536 rows.
- Unless the rule also bounds such a wait by a constant, its arrangement keeps a day of rows, even if every deadline is minutes away.
- Several broad shapes cost more than the target of 100 ns a fact while they are live. The worst are `long_haul` and `skipped_step`, at about 550, and `cloned_label`, at about 200. `late_by_region` keeps 1.4% of the arrangements' memory, against a target of 1%.
- The sum over all 3,011 programs was measured with few facts in the window, so that most searches hit the processor's caches. It leaves out the programs whose local work is moved from a depot to the shards.
- A negated union is searched in place only if it has at most four rules, each with one stream or derived atom, no private column and plain variables in its head. Otherwise each program builds the union for itself.
- A `.state` keeps its whole history if one rule reads it twice with keys that the reads themselves find, or if it is read at a time that no clock bounds from below.
- The answer log keeps the name of an answer that has no clock in it for ever, on disk, so that it is never given twice.
- `explain` gives the time until which a table could be read. A folded aggregate and a threshold that has been reached drop their rows sooner.
- Such a recursion is restricted to the parcels that are asked about only beneath a negation whose candidates have passed an earlier point, and only on two shards or more.
- One program's engine has one core, and starting programs and routing tuples are on the twin's own thread. A twin also waits for its slowest worker in each phase, so it may lose time on a machine whose cores other processes fill.
- While many programs backfill on a large fleet, twins tell each other their cuts only every few tenths of a second, and at worst every three. A live program with several stages waits that long at each. During a burst of deploys, a new program may take three seconds to start.
- A program that reads all of a stream has it sent again, unless an arrangement keeps it for ever or history is at most a quarter longer than that arrangement's window.
- A new program that joins a live arrangement with one that is being backfilled may sift all of the latter's history, though it wants no answers from it.
- `waiting` can name a depot too many, if a candidate is still in an arrangement and its negation also reads a table that the engine keeps, as in `!{ inside(p, c), scan{parcel: c} }`.
  That happens while the program is busy or being saved, or has over 1 MiB of its own state on a shard.

## Benchmarks and checks

- **The full target is missed.**
- Not measured: 30 minutes of steady state, the fewest tally nodes, the other Northgate programs' backfill at the full size, and the peak with programs that keep state. The analysts' 1,600 answers a second are an estimate from the shapes' SQL.
- Against Flink and Kafka with the same window, we lose on total CPU and on disk, and miss half of its evaluating CPU. Four shards do not carry three times the facts of one for `reached` and `not_received`. [The figures](figures-of-the-single-threaded-twin.md#on-one-machine) have these misses.
- The benchmark's history has large batches and few closes, so it is read back faster than a real one would be. Eight of its 66 shapes, and three of Northgate's programs, are checked only in small runs.
- In one run at 60 depots, 2,130 of two million facts were refused as late though they were due on time. The benchmark shared its machine with another one's check, and we did not find out which side had stalled.
- No test shows that a dominant author is held back.

## Added since

- The first backfill about one parcel reads its whole look-back, while the depot builds its index. A symbol in over 256 entries is not looked up.
- The guard against an answer that comes after its progress asks a Bloom filter, and so would miss a few in a hundred of them.
- While both twins of any shard are away, a program that fetches links may give no answers at all.
- A program's own tables that grow for ever stay on the heap until the memory quota is nearly used.
- A member that is paused in the second half of a second delays that close by about 0.2 s.
