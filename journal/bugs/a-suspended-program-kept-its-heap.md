# A suspended program could keep its heap

**How it showed.** `RunawayIT` failed in two full runs of the tests, because a tally node no longer replied. It did not fail so in some twenty runs by itself.
With each sync slowed by 250 ms, a node of 256 MiB once ran out of memory, just after it had suspended a program that kept 88 MiB.

**Likely cause,** found by reading and not by a dump of the heap. A suspended program's memory counts as free at once, and the others grow into it. But a checkpoint that was under way, or a cohort, still named the program, and so kept its engines alive.

**Fix.** A program that is dropped lets go of its engines, whoever still names it. Mending each holder would have left the next one to be found in the same way. No test shows this by itself.
