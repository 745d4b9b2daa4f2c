# The barrier and the flood are real

**Problem.** Tallymark avoids a global barrier and hashed recursion. To show that this is worth it, both have to run.

**How.** A switch in the production nodes would be the closest comparison, but would leave a wrong design in the code that
ships. A formula would only repeat my assumptions. So `bench/contrast` has both, in the simulator's world, beside the real
`DepotNode` and `TallyNode`, with one script of facts, closes and pauses. The barrier runs the same plans on the same engines,
and must give the same answers. Where there was a choice it gets the better of it: see the comments of `BarrierFleet` and
`HashedJoins`. Work takes no virtual time, and a hop takes 1 ms.

`tallymark contrast barrier --depots 600 --seconds 150` (8 minutes): each of 1,204 processes pauses for 2 s a minute. Waits in ms:

| program | seals: p50 | p99 | barrier: p50 | p99 |
| --- | --- | --- | --- | --- |
| `lulls` (one depot) | 6 | 1,714 | 4,331 | 6,769 |
| `scans_per_region` | 1,149 | 2,734 | 6,314 | 8,664 |
| `steps1` | 2,002 | 3,813 | 6,314 | 8,711 |
| `steps2` | 2,003 | 3,814 | 9,203 | 12,566 |
| `steps4` | 2,005 | 3,816 | 14,866 | 20,321 |
| `steps8` | 2,009 | 3,820 | 27,251 | 35,995 |

With so many processes some are always paused, so a barrier pays a pause for each step. Seals pay the depots' own pauses once.

`tallymark contrast flood --depots 200`: each depot has a line of 1 Mbit/s, first come first served.

| beside `missing` | bytes leaving depots | its wait: p50 ms | p99 |
| --- | --- | --- | --- |
| nothing | 11,452,756 | 10 | 10 |
| `cut_off`, as we plan it | 11,585,888 | 10 | 10 |
| `cut_off`, with hashed joins | 113,596,345 | 1,437 | 3,788 |

**A wrong guess.** On 50 depots the hashed joins did no harm at all (p99 10 ms): they grow with the cube of the fleet, and
the lines had room. A day passes in 24 s here, so these lines are far slower, for a day's closure, than real ones of that speed.

**Isolation on the shard needed no change.** Beside `heavy`, which was 30 to 50 s behind, the p99 wait of `missing` was 139, 89 and
66 ms, against 104, 84 and 76 ms alone (`bench --programs missing,heavy --warmup 26 --seconds 25`, 12 depots).
