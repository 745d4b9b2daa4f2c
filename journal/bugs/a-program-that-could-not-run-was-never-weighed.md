# A program that could not run was never weighed

**Symptom.** `RunawayIT` failed in about every second full run of the tests, and never alone: a tally node with a heap of 256 MiB stopped replying.

**Wrong guesses.** We first blamed the machine's load. Then we saw one node run out of memory, and freed a suspended program's engines earlier. The test passed twice, and failed again.

**How we found it.** We ran the test's programs with each fleet confined to two cores, and with slow syncs. Six of six fleets lost a node, and left heap dumps.
In the three that we read, 100 to 145 MiB were tuples that other shards had sent to a runaway recursion.

**Cause.** A program that may be running away is left out of the twin's backlog, so that it cannot take the others' credit. Its memory quota was meant to bound it instead. But a program was weighed only after it had worked.
One that floods its receivers may not work, and neither may one that has paused for a checkpoint. Its input then grew unseen.

**Fix.** A program is also weighed after each 256 KiB of input, and what it took during a pause counts. No node ran out in six more such runs.
Holding the senders back instead would have let one runaway stop every program's exchange.
