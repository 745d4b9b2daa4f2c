# A busy machine looked like a hung seed

**Found by** the simulator's test in the CI, at a load of about 100 on 32 cores.

**How it showed.** Seed 335 was "still running after 120 s". It spends most of its time planning, and passed in 51 s on five cores of its own. Formats 8 took 62 s.

**Cause.** The limit went by the wall clock, so it counted the time for which the seed waited for a core.

**Fix.** The limit is still 120 s, but of the seed's own thread. A thread that uses no time at all between two looks fails too, and so does any after about ten minutes.
A second, model-written reading asked for that cap. It found the check milder in one way: a seed that blocks for some minutes, and then ends, now passes.
