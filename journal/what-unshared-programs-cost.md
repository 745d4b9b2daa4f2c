# What unshared programs cost

Programs share nothing yet. This is what sharing has to beat. [Cuts are no longer spaced](a-cut-wakes-only-whom-it-can-move.md) by the number of programs.

## The measurement
Real processes: 2 depots, 2 tally nodes, 1 shard. Each depot took 100 scans a second, in batches of 10,
and closed once a second. A third of the programs each were a filter on one of 1,000 routes, a negation
within the depot, and a fleet-wide negation; `missing` ran beside them. They were added while facts
flowed. The figures are for 15 s, some 10 s after the last was added: one run each, on a shared machine
with a load of 25 to 40 on 32 cores, from a throwaway client. "Wait" is from a close to `missing`'s progress.

| programs | owner: cores, RSS | tally node: cores, RSS | ack p50 | wait p50, max |
| --- | --- | --- | --- | --- |
| `missing` alone | 0.03, 111 MiB | 0.06, 158 MiB | 4 ms | 15, 18 ms |
| 300 | 0.11, 123 MiB | 0.11, 346 MiB | 8 ms | 46, 62 ms |
| 3,000, at first | 1.00, 171 MiB | 0.99, 921 MiB | 89 ms | the client fell behind |
| 3,000 | 0.53, 198 MiB | 0.17, 923 MiB | 4 ms | 174, 575 ms |

Adding 300 took 2 s, and the worst wait meanwhile was 331 ms. Adding 3,000 took 21 s, with acks of up to
276 ms; that put the client, which sends one batch at a time, up to 9 s behind its schedule. Replacing
20 programs in a few seconds left the worst wait at 62 ms among 300, and made it 497 ms among 3,000.

## What was quadratic
By reading: `hasRemoved` scanned all programs for each one; `List.contains` in the frontier and the twin;
each seal was checked program by program; each change of programs opened every flow anew (changes are
now joined for 200 ms, so it is at most five times a second); a turn visited idle programs; and a new
leader compiled every program in one turn, on the thread that acknowledges facts.

With those gone we expected 3,000 to work, and got the third row. The profile had half of the depot in
`LogReader.seal`, which walks all programs and ran in every turn. Each turn started one program, and each
seal made the twin visit all. Seals that no live answer waits for are now spaced by 1 ms for each 8
programs, cuts by 1 ms for each 50, and a turn starts 8 programs.

## The profile at 3,000 (JFR, 10 s, inclusive shares of the samples in our code)
- **Depot** (416 samples): stateless parts 46%, stateful parts 30%, seals 7%. Across these, decoding and
  admitting the same fact once for each program is 29%, and adding up the size of the state 12%.
- **Twin** (103 samples): showing each cut to each engine is nearly all. `Evaluations.work` is 49%
  (`Gates.tidy` 19%), handing out the cut 18%, and writing the report 11%.

So a depot pays about 1.7 µs for each fact and program, and a twin pays for each cut and program. Both
are linear, and only sharing removes them. At this price a depot's thread is full at 3,000 programs and
about 200 facts a second, which a hub exceeds. The twin's report still has a line for each program.
