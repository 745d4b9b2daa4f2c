# N62: a later wave stopped both twins of a shard

**Found by** an independent, model-written test of the operator's tools, on real processes.

**How it showed.** Six tally nodes were restarted by the lines of `waves`. The first three were down for 50 s, so the others stood in. The second line then had both twins of a shard.

**Cause.** The lines held for the placement at the time of the command. And a node that came back to find its place taken was `whole` at once, while its stand-in was still copying.

**Fix.** Only the first line of tally nodes has several. Each later line is one node, which is safe under any placement. A node is not `whole` while it keeps the copy of a shard that has left it, which it does until both new twins are good.

| option | why not |
| --- | --- |
| Give each place back when its node returns | It needs each twin's home in the catalog, and a second copy of every shard for each reboot |
| Let only nodes of the same line stand in | They are all down |
| Tell the operator to run `waves` again | A script that follows the manual would still stop both |

**Tests.** `StatusTest.noWaveHas…` and `UnfitTwinTest.aNodeThatReturnsIsWholeOnlyOnceItsStandInIs`, which has a mutant.

**Cost.** Eight tally nodes restart in up to seven steps, and not in three.
