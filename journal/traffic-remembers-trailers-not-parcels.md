# The traffic generator remembers trailers, not parcels

**Problem.** At 40 million facts an hour, with journeys of two to four days, more than 100 million
parcels are under way. A benchmark that runs for a minute must also see the full rate and the full
mix of statuses from its first second, not only pickups.

**Options.** The first two were only reasoned about.

1. Simulate each parcel in a priority queue. Gigabytes at the target load, and minutes to fill the
   network before the first upload.
2. Draw each fact independently. No memory, but no journeys: `missing` would alert on every scan and
   `reached` would have nothing to close over.
3. Queue only trailers, and recompute each parcel's fate (lost, held, missed, rescanned) from a hash
   of the seed, the trailer and its place in a bag.

**Chosen: 3.** Measured with `Profile.of(1, 600, 40_000_000)`, one thread, 30 million facts, on a
shared machine: 2.5 s to fill the network, then 6.5 million facts a second, with 106 MB of live heap.

The rate and the hub's share are calibrated by sampling 1,000 journeys instead of by a formula, so
changing a probability does not silently change the load. Night waves are a rising map from an even
time scale to event time, which keeps every journey's steps in order.

**What it costs.** Parcels are never re-sorted between trailers: a bag stays together from pickup to
delivery. Parcels per key and facts per depot are realistic, but the containment graph is a forest
of depth three, so it is no stress test of recursion.
