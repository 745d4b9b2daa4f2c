# One `why` during a resharding halted the twins

**Found by** an independent, model-written test of the core, under load on real processes. 9e5374a43 has it too.

**How it showed.** During a resharding from two shards to one, both twins halted eight times in 30 s. One `why` about a program that had not moved yet was enough.

**Cause.** A probe is planned with the program's layout, so that it stamps and counts as the program does. That layout includes the number of shards. But a probe is a new run, and so goes to the new shards. A plan that sends between shards met a twin with nobody to send to.

**The other direction was worse.** The test on real processes found right verdicts from one shard to three. In the simulator, a plan for one shard that ran on three counted each shard's part alone, and a total that was too small was `derived`.

**Fix.** A probe takes its number of shards from the generation that it runs in. We looked at each other place that makes a layout, and they already do.

**Test.** `WhyDuringAReshardingTest`, whose two cases fail without the fix. The tests' asker had always used the founding shards, and now uses the fleet's. **Cost.** None.
