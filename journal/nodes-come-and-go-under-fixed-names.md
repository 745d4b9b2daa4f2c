# Nodes come and go under fixed names

**The problem.** A fleet could gain tally nodes and depots, and lose nothing. A dead voter needed a machine with its old address, and a stolen key meant a new authority.
We built only the options that we chose, so the others have no figures.

## A voter

| option | verdict |
| --- | --- |
| Change the members of the Raft group | rejected. A voter that starts must hear every other voter, since its disk may be old. With changing members, an old or empty disk would not know whom to ask |
| **Keep the name, and change its address** | chosen. To Raft it is a voter with an empty disk, which the simulator has always had |

The moved node calls everyone, as a node that joins does, so no other host needs new files. The danger is the old machine coming back under the same name. With TLS its certificate is revoked.
The price is that the number of voters never changes.

## A spare

Our first thought was that a spare is one more name in the catalog. But a node that starts with no catalog asks every node of its site whether the pair has changed, and it has that list from its disk.
Take a site of `a` and `b`. Add `c`, cut `b` off, and let `a` go on with `c`. If `a` then loses its disk, it knows only of `b`, which knows of no change. The two would go on from an old log, after the loss of one disk.

So a change of spares starts a new epoch, and each pair says since when the site has had its nodes. A spare is recruited only by a member that has been reconciled since then, so the partner has that on its disk.
A node that hears of a change which its catalog lacks waits for the catalog. `SpareTest` has both executions, and each rule has a mutant. The price is that a spare cannot rescue a pair that is broken already.

## A tally node

Removal is one change, which is refused while the node runs a shard. The command moves the shards first, and each move ends by itself, so a command that is stopped leaves a sound fleet.
Voters that start together used to wait for every founding tally node, and would have waited for a removed one for ever.
A name is never used again, so a delayed request cannot bring a node back.

## Certificates

A list of serial numbers would miss the earlier certificates of a node, which the operator no longer has and a thief may. So the catalog keeps one time for each node, and all that were issued before it are revoked.
A node looks at its key file every two seconds, and checks a new one fully before it uses it, since a copy may be half done.

## Growing eight times

Splitting a shard would mean splitting arrangements, checkpoints and outboxes after their facts have expired. We did not build that. A fleet that is to grow is founded with more shards, and `rebalance` spreads them.
We kept the default of few shards, because each depot feeds and seals every twin.
