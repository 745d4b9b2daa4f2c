# Plans read the store, unless more would leave the depots

## The problem

The planner pushed work to the depots first, and shared only what still looked like a plain selection. A program that missed that pattern got a private copy of a stream, or an engine at every depot.
A census of plans showed three causes.

- **A start defeated the pattern.** Its guard is spelled `WAIT_TIME(t) > c`, and the planner knew only `t >= c`. The printer hides that functor, so our first fix, which allowed `>`, changed nothing.
  We had expected this to concern `reached` alone. It had cost 278 more of the benchmark's 3,011 programs a private input.
- **Any other filter did too:** `u > due`, or a static table.
- **Some shapes had no keyed plan.** A join through a container gathered every scan on one shard, for that program alone. A constant on a helper relation was tested last.

To find such cases we wrote 24 narrow and 20 broad shapes that the benchmark lacks. A model wrote them after it had read the planner, and before changing it. They then guided the work, so they are no blind test.

## What we did

Each row is measured with `SharingCosts examples/northgate FOLDER:'.*' N 1000000 60 start`, without `shards` before and with it after. The figures are nanoseconds of thread CPU for a fact and a program, from one run each on a busy machine. All answer counts were equal.

| rule | shape | before | after |
| --- | --- | ---: | ---: |
| whatever is searched by key is arranged, whatever its filters | on a route, and not delivered on time | 70 | 1.1 |
| the narrow side of a join is kept, and the broad side searched | on a route, then outside a region | 1,767 | 8.0 |
| | packed at a depot, then the bag is scanned | 75 | 4.2 |
| `SplitJoinsByKey` | route, bag, the bag's scans | 1,007 | 4.0 |
| | pickup at a depot, dispatch, delivery | 73 | 4.8 |
| `PushSelections` | a join in a helper, and a depot in its reader | 421 | 2.9 |
| | `missing` as a helper, and a route in its reader | 124 | 1.8 |
| a state that most facts read is joined, and not searched by `max` | parcels at one depot | 310 | 3.2 |
| one early row refutes `min > t + c` | a long gap to the next scan | 775 | 130 |
| local work on the shards | not scanned again at the same depot | 1,486 | 91 |
| | a long stay at one depot | 708 | 201 |

Under a start, `reached` now keeps 0.7 MiB in place of 84, and its history costs 17 ns a fact in place of 396. **Live it costs more,** 2,270 against 930, since each dispatch loads its parcel's earlier rows.
Two broad shapes also got worse on the shards: a median of stays (1,230 to 1,530), and a count with a condition on `due` (380 to 710).

| `SharingCosts` on those shapes, µs a live fact | before | after |
| --- | ---: | ---: |
| 30 narrow programs (`30 100000 42 start`) | 12.3 | 6.3 |
| 3,000 narrow programs, with 6,529 answers both times | 586 | 369 |
| the same without the 125 that count whole facts | 291 | 23 |
| the median of the broad programs (`40 1000000 60` before, `100 500000 42` after) | 0.29 | 0.12 |

These totals also have the store in files, its shared sifts, and static tables as filters. They are single runs on a saturated machine.
**Both targets are missed.** 3,000 narrow programs take 59 times the CPU of 30, or 8 times without the counts of whole facts, where the aim is 3. The median broad one takes 119 ns, where the aim is 100.

Of four programs that others wrote for a carrier, three took an engine at every depot, and with `local_work=shards` none does.
They showed one gap, a union of punctual and late facts that is read through a projection, which `UnfoldUnions` now follows. Two still keep a derived relation with a row for most scans.

## Who chooses

| option | why not, or why |
| --- | --- |
| always on the shards | A lone local program would have a row of every fact sent, where only its results left before. That weakens I1 for no gain |
| only when a depot is crowded, as before | 62 of 3,011 moved, and none that was added before its traffic |
| **when nothing new leaves, or the state is over 4 MiB** | Chosen. Once one broad program runs, the others follow it, with or without traffic |
| tell the compiler which rows are stored | A salvaged catalog must make the same plan again from source and options. Three named layouts need only the option that exists |

The price is up to three compilations of a new program.

Plain selections stay extracts unless they have a long history that the store holds. Live, an extract costs a twin only its matches.

## What we could not do

**A recursion that changes keys still gathers its links on one shard.** Stages form no cycle, and nothing bounds the depth of packing. We built none of these:

| idea | what stops it |
| --- | --- |
| some hops by key, and gather the rest | the rest may need any link |
| gather only links whose item is itself a container | that semi-join reads all packings once for each of 144 programs, where the gathered copy is shared |
| order the gathered copy only when a tuple outlives the keyed hops | by then the facts may have expired (I8) |
| a stage that sends to itself | sound, but its seal needs the shards to detect termination together. That is a new protocol, and the thing to try |

A start no longer adds a keyed copy of the same links. `manifest` has one stage on the shards in place of three, and `follow_containers` two in place of four.

**`count : { scan{parcel: p, at: u} }` still takes an engine at every depot,** and 3,000 to 11,000 ns a fact. It counts facts that differ only in a private column, and a stored row has no identity.
A place in the log is none, since facts that outlive an expiry move. A hash would put private values on the wire.

**A state is still kept by each program.** Reading it from the store would keep its streams for ever, where compaction keeps only what holds.

Later decisions changed [who chooses, and where a state is kept](a-plan-that-the-store-can-serve-is-tried-first.md), and gave rows [an identity](a-facts-identity-is-its-place-in-the-log.md).
