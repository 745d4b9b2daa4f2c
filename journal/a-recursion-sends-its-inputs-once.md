# A recursion sends its inputs once

**Problem.** Only a recursion's inputs and outputs were meant to cross the network. Nobody had counted.
`tallymark contrast traffic` runs the production nodes in the simulated world, counts the tuples in their
messages, and runs a semi-naive evaluation with hashed joins on the same facts. The target is at most twice the
inputs and outputs, for each twin.

**What counts as an input.** Counting each dispatch as one, we passed from the start, and the count meant nothing:
`cut_off` reads only which legs were driven on a day. So an input is a *distinct* tuple of the columns that the
program reads, and an output is an answer, not a tuple of the closure. By that measure every program missed.

Tuples sent for one twin ÷ (inputs + answers), on 50 depots and two days (`--depots 50`):

| | at first, 2 shards | after 1 to 3, 2 shards | after 1 to 3, 4 shards |
| --- | --- | --- | --- |
| `cut_off` | 44.31 | 1.79 | 3.36 |
| `one_way` | 78.58 | 1.75 (before the pass was repeated) | 1.00 |
| `no_even_way` | 44.33 | 1.80 | 3.41 |
| `no_peer` | 5.81 | 1.81 | 3.42 |
| `missing_unless_contained` | 2.74 | 1.12 | 1.12 |

1. **A stateless depot repeated a leg for each parcel on it.** Three ways out, of which I built the last. The others are reasoned.
   - Make the stage stateful. Exact, and the planner knows how. But it writes all that it derives to disk, takes
     checkpoints, and can no longer start anywhere in the log.
   - Remember what each flow has sent. That is memory for each twin, and unpacks what is already packed.
   - `Repeats`: remember the first *position* in the log that gave a tuple. Whoever asks for a later position has
     it already, from any member, after any restart. So it is only a cache, of 256 KiB. It is off for tuples that
     keep their fact's time, and rests when it finds few repeats.
2. **`missing_unless_contained` sent each scan up to three times on several shards**: hashed as candidate and as
   witness, and gathered for the containers. If one step gathers a whole stream, the first shard has that load anyway.
   `GatheredStreams` then gathers all of the plan, unless it also spreads some other stream.
3. **A depot joined its legs with each other** and sent the square (`no_peer`), although the shard got the legs too.
   `SendOnce` now moves joins as well as filters, and goes on until nothing moves.
4. **Every shard sent every candidate that follows from a tick.** I had taken these for too few to matter, and on two
   shards they hid under the bound. Each shard derives all of them, so it now keeps its own share and sends none.

After 4, on 100 depots, the recursions over legs are at 1.00 to 1.07 on 1, 2 and 4 shards. Hashed joins send 87 to 2,983
times the inputs of the four above. `ContrastTest` holds the bound, and checks the hashed joins against the oracle.

**No recursion across shards.** `missing_unless_contained` at 55,560 facts/s takes 0.29 of a core on each twin's node
(`bench --rate 55560 --programs missing_unless_contained`, three runs: 0.30, 0.29, 0.28). One shard keeps up.

**Not done.** Demand is still only what constants and static relations give. `inside` is derived for every parcel, not
only for those that are missing; the whole program is 9 steps a fact, against 5.5 for `missing`. `no_even_way` and
`no_peer` build all pairs on their shard. Magic sets would ask about every depot that is connected to d000, so I
expect little of them on these graphs; that is not measured.
