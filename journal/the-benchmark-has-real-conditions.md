# The benchmark takes its lines from the proxy, and its slow disks from a preloaded library

## The problem
An alert waits for the worst of 600 sites, but `bench` had only healthy ones on loopback. And the one run at the full size [never checked its answers](the-whole-target-in-its-steady-state.md), because a machine was lost in its last minute.

## Options, which were reasoned about and not timed against each other
| lines by | for | against |
| --- | --- | --- |
| network namespaces and `tc` | real TCP, with its windows and its backoff | It needs root, and a kernel with `netem`, or else two more processes for each site |
| a delay inside each node's transport | no further hop, and it works on separate machines | It puts a test's hook on the product's critical path, and a site's three nodes cannot share one rate |
| the proxy's `delay_ms` as it was | it exists | It draws a delay for each message, and so reorders what TCP never would. It has no rate |
| **a line for each site in the proxy** | chosen: it needs no privilege, keeps the order, and is shared by the site | Every message takes one more hop, also within a site. Each node has one connection, so faults of TCP itself do not show |

| slow syncs by | for | against |
| --- | --- | --- |
| a switch in the store | portable | It is a hook in the product, and misses the syncs of RocksDB's own threads |
| a throttled device | real | It needs root, and caps a rate where we want a latency |
| **a preloaded `fsync` and `fdatasync`** | chosen: it meets every sync, and the product knows nothing of it | It needs Linux and a C compiler |

Every node preloads the library from its first start, and a file turns it on. Restarting just the slow node with it would cause a failover, which makes the slow machine the spare and hides what is to be measured.
For the same reason the slow machines are not drawn freely: the first is always an owner. Else a small fleet would look well in one run of three.

## A lost machine
After the last close, the benchmark read its figures from each node in turn, with a timeout for each call. They now share one deadline of a minute, a reading that fails is left out, and the check follows. A subscription that hears nothing for 15 s moves to the next node, since a lost machine closes no connection.

## The first run
One run of `bench --real --depots 2 --programs missing --analysts 0 --rate 20 --warmup 5 --seconds 20 --incident pause:t0@17`, on a machine that was overloaded by other work, before the scheduler of lines:
the median from a close to its progress was 128 ms, and the backfill of 50 hours over 2 Mbit/s took 152 s. The steps of closes could not be read from the paused node, and all 56 answers were checked and right.
