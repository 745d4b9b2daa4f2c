# Work that would crowd a depot is planned on the shards, and the estimates decide

**Problem.** A join, a negation or a distinct count that one depot can decide ran there, in an engine for each program, with its own copy of the facts.
At the full size, 22 programs were suspended for memory at the hub within minutes. The hub takes 96 million facts a day, and its programs may by default use 820 MiB together.

**What the hub was asked to keep.** Of the benchmark's 3,011 programs, 677 have state at depots, and 191 of those had it at the hub. We ran those 191 in one process, on a fiftieth of the hub's traffic for 47 hours.
Memory is each engine's own peak figure, multiplied by 50. CPU is the thread's time in the engines for each of the hub's facts, in one run on a busy machine. Both are sums over a shape's programs.

| shape | at the hub | MiB before | ns before | MiB after | ns after |
| --- | ---: | ---: | ---: | ---: | ---: |
| `came_back`, a join | 12 | 22,552 | 6,390 | 0 | 0 |
| `throughput`, a distinct count | 16 | 13,120 | 8,256 | 0 | 0 |
| `long_dwell`, a join at one named depot | 5 | 10,532 | 2,333 | 0 | 0 |
| `left_on_the_floor`, a negation | 14 | 4,523 | 8,005 | 0 | 0 |
| `depot_volume` and `busiest_depot`, distinct counts | 10 | 3,775 | 1,440 | 0 | 0 |
| `least_slack`, a minimum | 15 | 67 | 5,609 | 67 | 5,944 |
| `page_once`, a recursion through negation | 6 | 0 | 1,158 | 0 | 49 |
| seven other shapes | 113 | 49 | 1,444 | 49 | 1,294 |
| all | 191 | 54,618 | 34,635 | 116 | 7,287 |

The state of `least_slack` follows the routes and not the facts, so the factor of 50 overstates it.

**Options.** Only the second and the fourth were built.

1. *Arrangements at the depot.* They would hold the facts once. But a parcel has only two scans at the hub, so keys are half as many as rows. By our estimate of 30 bytes a row, the 48 hours
   that `came_back` reads are 4 GB, in a heap of 2. Each of 600 depots would also still run every broad program.
2. *Plan that work on the shards*, which hold the same scans by parcel anyway, and have 32 GiB each. The price is that more leaves the depots (I1).
3. *Share equal subplans.* The 16 `throughput` programs have at most six different counts, but one count of a day takes 3,952 MiB alone. The joins differ in their bounds.
4. *Save a position in place of the state.* That ends the cost of saving, and does nothing for memory.

**Chosen: 2, and 4 for what stays.** With `LocalWork.ON_SHARDS`, `OffloadedSteps` takes the steps that keep a row for each fact away from the depots, and the usual passes arrange them.
A step keeps its need, so no label changes. `WindowCounter` learned to give each depot's totals at that depot's own close, and `RowFilter` lets it count under any conditions, for one bit a row.
On a twin, the moved programs cost 5 to 116 ns a fact each, and keep under 200 KiB each (`SharingCosts` with `start shards`, 3 million facts a day, one run).

**Who decides.**

- *Always move* is simple, and gives every node the same plan. But a small depot's hourly count would then send all its scans, where one number leaves today.
- *Move what names no depot* misses `long_dwell`, since the planner cannot know which depot is the hub.
- *Ask the estimates*, which we chose. The node that accepts a program plans it a second time if it would take 2% of some depot's room. It takes that plan if the shards would share at least half of the rows that the program copies.
  With a profile of the full fleet, 62 of the 3,011 move. The choice is stored with the program, the reply says what really leaves, and `local_work` overrules it either way.

**What stays.** A large state is saved only once replaying the log would cost about four times as much as saving it, so saving follows the facts and not the size. A guard now tests `at > due + 1h` where the fact lies,
which is the gain for `page_once`. A depot outside a program's region no longer keeps witnesses for candidates that it cannot have.

**With real processes.** We ran `bench --depots 2 --analysts 300 --rate 200` with only the 15 shapes that have state at depots, once on each side and on a busy machine. The larger depot held 28 million facts.
At 93bcd7a8, 47 programs were suspended, and others were not live after seven minutes. Afterwards 81 ran on the shards, none was suspended, all were live in 161 s, and the checked answers were right.
The largest depot process fell from 2,299 to 1,173 MiB, and a tally node rose from 1,489 to 1,923. That build also had the depots' shared passes over the log, which share in the gain in time.

**What went wrong.** After the benchmark's shapes had moved, we wrote 21 other natural programs, and three kinds were placed badly.

- A plain count of scans was moved, because the estimate does not know that a depot folds it in a few bytes. On the shards it would have searched a day of rows at one close. Only counts whose members have no clock move now.
- A test of a parcel's prefix was estimated to pass one parcel, so a count of 1.9 GB stayed at the hub.
- The planner knew a parcel only by the name of its column. A relation that called it `id` was hashed by two columns, and could use no arrangement.

Three of the 21 still keep 0.3 to 4 GB at the hub, and [the known issues](internal-limits-and-missed-targets.md#depots) name their kinds.
