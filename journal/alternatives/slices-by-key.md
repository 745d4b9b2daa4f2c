# Slices by key, each with its own engines

This design lost to [phases](../a-twin-runs-its-programs-in-phases.md), and was not built.

A twin would have about eight slices. Each has a thread, some of the shard's keys, and an engine for every program. They lie behind the twin's one flow
from each depot, and the twin's finished cut is the meet of theirs.

**What it would gain.** There is no barrier. One heavy engine is spread over all cores, and so are routing tuples and saving.

**What it would cost.**

- Eight times the engines, and eight times the visits at each close. Eight shards in place of two, which is the nearest thing that could be run,
  took a node's twins from 39 to 139 CPU-s for a burst of 3,011 deploys, and its live heap from 0.5 to 0.9 GiB (1803a769, one run each).
- A slice must be a place in the plan, as a shard is. Otherwise two slices' equal partial counts are one tuple. So both twins need the same number
  whatever their machines, every change of key needs an exchange, and stored plans stay on one slice.
- A gathered arrangement and a hot key still have one core.

**When to look again:** if single engines, and not sifts, come to be more than an eighth of a twin's work, and planning cannot make them lighter.
