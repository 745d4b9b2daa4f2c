# Only the scans of containers are gathered, and each program has its own shard for that

**Problem.** The second negation of `missing_unless_contained` has no key: it goes from a parcel to its containers, and then to their scans. So every scan was gathered on shard 0,
and kept there for 24 hours. Every other program without a key met on shard 0 too.

**Options.** Both were built, and run by `ContrastTest` on 3 shards, with parcels nested 240 deep: 961 inputs and 240 answers. The bound is twice their sum, 2,402 tuples.

1. **A chain of joins from the survivors** of the first negation: to their containers, to those containers' scans, and back. It has five stages, and sent **40,268** tuples,
   because each survivor sends one for every container around it. That is the flood that we promise to avoid. It also keeps 24 hours of all scans, though spread over the shards.
   [The patch](alternatives/chain-a-negation-from-its-candidates.patch) is kept.
2. **A semi-join before gathering.** Where the scans lie by parcel, they are joined with the containers that something was packed into. Only those scans, the survivors and the packings are gathered.
   It has three stages and keeps the bound. A parcel's scan is dropped as soon as its time is closed.

**Chosen: 2** (`ReduceBeforeGathering`). I built the chain first because it sends the fewest tuples on ordinary traffic, where few parcels are missing. The existing bound showed what it does when all are.
The semi-join sends each packing once more, by container. To make up for that, the shard now derives the recursion's base case from the packings that it gets anyway.

**The shard** is chosen by a hash of the rules (`ChooseHome`), so every node derives the same one. Programs on different shards no longer share what they gather,
which costs more traffic from the depots, but their work is spread.
