# The ledger reserves on both disks, and caps are drawn from the catalog

**The problem.** A depot must never have disclosed more values than its ledger says, whichever member crashes or loses its disk. A cap must hold across the fleet.
Both sit on the wait of every alert. The options below were compared on paper, and only the chosen ones were built.

## The ledger

1. *An entry in the depot's log.* It is replicated already. But each request would wait for a commit, which takes 12 ms at the median depot of the full fleet and 29 at the slowest.
   Every entry also wakes the feeds, and expiry would have to carry the sums forward.
2. *Sync a counter before each reply.* It is exact, but puts a sync on the wait, and one disk is not enough.
3. *Reserve ahead,* as a database does for a sequence. A node saves "I may have disclosed up to n" on both members, discloses out of that, and tops it up afterwards.

**We chose 3.** Its price is an overcount after a crash. So the reservation follows the last second's use, and is returned after 10 idle seconds and whenever the ledger is read.

Returning means that the count can fall, and our first sketch gave each entry a revision, with the later one winning. That breaks when a node comes back with an old disk
while a message of its earlier life is still on its way. Now an entry is two numbers that only rise, `reserved` and `returned`, and copies merge by taking the greater of each.
One rule remains: a node returns only out of a reservation that both members have confirmed. Otherwise a later life could reserve less, and have the return taken off its own count.

**Spares were left out at first, and seed 1002073 showed that to be wrong.** The replica lost its disk, and the owner lost power just before the replica had copied its ledger.
The spare took the owner's place, and the only copy lay on a node that nobody asked. Now every node pulls from all others of its site, and spares are sent each push, though nothing waits for them.

A depot with one member down discloses nothing once its reservation is spent. It cannot acknowledge facts either, and any other depot will do.

**Tuples and bytes** are counted where a flow writes them, by program, extract or arrangement, and are shared out to programs only every 5 to 60 s. Nothing waits for that.
A depot did not know who reads an arrangement, so a twin's order now lists them.
At first every flow was shared out by itself. Each deploy reopens all flows, so while 3,011 programs were deployed on 600 depots that took as much CPU as the feed.
Now the flows that served the same programs are added up first, and only the readers of extracts that sent something are visited.

## Caps

1. *Tally nodes add up the depots' reports, and suspend.* A backfill can disclose many thousands of values between two reports. A tally node that has lost its disk does not know a silent depot's count.
2. *Each depot gets a fixed share.* Two depots do nearly all of one author's disclosing, so a 600th of the cap would stop it at once.
3. *Depots draw parts of the cap from the catalog,* and keep them in memory only.

**We chose 3.** It is the only one that is strict, and it is enforced where the key is, so it holds against a tally node too. A draw doubles with use, up to a sixteenth of what is left,
so the draws grow only with the logarithm of the cap. The price is that a capped program depends on the catalog. Programs with no cap do not.
