# The first runs of the whole target on the store of files

## The question for more machines

One machine of 32 cores holds neither 1,200 depot processes nor two billion facts twice over. [The last run](the-burst-of-3000-programs-on-the-store-of-files.md) had 600 depots with little history, and the largest on one machine had a tenth of one node's rows.
**With 500 million facts at each tally node, do 3,011 programs fit and become live, and what runs out first: disk, memory, the hub, the depots' cores or one of a twin's threads?**

The smallest fleet that can say has the target's eight tally nodes of 8 cores, two machines for the hub, 19 for the other depots, and one for the benchmark. Ten depot machines were too few even with little history.
