# Depots have a class cache of their own

**Problem.** With 3,000 programs and TLS, an ordinary owner took 134 to 162 MiB, against a target of 128. Only 15 MiB of its heap are alive.

A node loads every class in its cache at its start, and writes to each one's metadata, so those pages are not shared. The one cache came from a whole fleet in one process, with the compiler, Raft, the twins and a client.
Now the site and the tally node rehearse in two processes, and each leaves its own cache.

| an owner's PSS, MiB | before | after |
| --- | ---: | ---: |
| the cache's written pages | 28.6 | 23.0 |
| heap | 36 to 40 | 30 |
| malloc, with Netty's older allocator in the second column | 28 | 27 |
| compiled code | 16 | 16 |
| **all** | **129 to 134** | **114 to 115** |
| classes | 13,180 | 9,417 |

Those are two owners in one run each of `bench --depots 3 --rate 40 --analysts 3000 --depots-named 600 --history 10 --up=--tls`, two minutes after all programs were live.
About 8 MiB are shared pages, which a machine with more nodes divides further. A backfill takes more while it lasts.

**Options.** Without linking ahead, the written pages fell from 28 to 21 MiB too, but every process then links its lambdas by itself. A smaller young generation would save 4 MiB, and cost a busy depot more collections.

**The price** is 60 MiB more of disk for each build, and a second JVM for some seconds of the first `up`.

**A fault that we found on the way.** The rehearsal had been failing half-way, since it asked a node that it had just stopped. A cache is written all the same, so nobody noticed that it lacked the delivery of answers.
It had no blinding and no wall clock either. It now has all three.
