# The real host: one thread, and one way in

**Problem.** The state machines are written for one thread and a disk that may fail at any call. The
server has to give them that on real sockets, in more than a thousand small processes, without a
second recovery path that the simulator never runs.

## Threads
Only reasoned, not measured against each other:

| option | for | against |
| --- | --- | --- |
| sockets, HTTP and machines on one event loop | no hand-over, no locks, fewest wake-ups in an idle depot | a long step delays health checks and replies |
| machines on a thread of their own | the loop stays responsive | two wake-ups for each message; a responsive health check on a stuck node tells a lie |

We took one loop. Only fsync, opening the store, and examining a submitted program leave it. A tally
node with several shards therefore uses one core for them all; that is the first thing to revisit for speed.

`Clock.after(0)` is a *scheduled* task, not a queued one. Netty 4.2 goes on running queued tasks
without looking at sockets or timers, so a machine that yields by queueing itself would not yield at
all. `SupervisorTest` has the case.

## A failed disk is a crash
Every entry into the machines passes `Life.enter`. A `Disk.Failure` ends that life: its timers,
listeners and sync callbacks become no-ops, open calls get 503, and new machines are made on a reopened
store. The alternative, exiting, is simpler, but nothing restarts a node by itself, and a full disk
must need no operator beyond making room. `FullDiskIT` does this to each role.

Which failures condemn a store is decided narrowly: corruption, a missing file, or an I/O error.
Anything else (permissions, file handles, a lock) is treated as a full disk and retried on the same
data, and a condemned store is renamed, never deleted. It may be the last copy.

The write-ahead log is recovered up to its first bad record. The stricter mode would tell damage from
a power cut, but a power cut at a site can tear both members' tails, and both would then discard their
stores. With this mode, damage looks like an old disk, which the protocols must survive anyway.

## Bodies are parsed as they arrive
The first plan was to buffer a body and parse it on a worker. Parsing each piece as it comes needs no
thread, and never holds the text. Its limit: with a body of 145,000 facts (15.6 MB) acknowledged in
2.3 s, health checks on the owner still waited up to 0.7 s (one run, busy machine). The parser works
in pieces of 64 KiB, so we put that down to the depot deciding and writing the whole request in one
step, but did not profile it. Twelve such bodies at once, over both members, gave one 200, one 503,
ten 429s and no crash. That run, with a 16 MB symbol after it, left the owner at 850 MB PSS against a
heap limit of 768 MiB, so the limit is now 2 GiB. It costs nothing until it is used.
