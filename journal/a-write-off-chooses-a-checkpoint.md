# A write-off chooses one checkpoint for each shard, by a random token

**Problem.** When a site is destroyed, its two twins may each have been sent a different part of its log. If both then took the site for closed, they would give
different answers, and every tally node would pass on both: two counts of one day, each labeled final.

The design said to record the greater position in the catalog, and have the other twin copy it. Reading the flows showed that a position does not name a state.
Data is handed to the programs as it arrives, gap or no gap, so two twins at the same sealed position can hold different unsealed tuples. A twin that restarts holds yet another set.

| option | why not |
| --- | --- |
| Record the greater position | Equal positions can hide different states, and the loser would not know that it must copy |
| Record the winning node | After a power cut that node is back at an older checkpoint, under the same name. Spin finds this as `BROKEN_TOKEN_IS_NODE` |
| Give each twin the other's missing tuples | They have been absorbed into counts and joins, and cannot be taken out again |
| Drop everything unsealed | The same |
| **Record a token that is saved in the checkpoint** | chosen |

Each twin stops hearing the site, draws a token, and saves. The catalog takes one token for each lane of each shard. A twin that has that token takes the site for closed.
Any other copies a twin that has it. The same rule then covers a restart, an empty disk, a move and a replacement, with no further case.
If every copy with the token is lost, a new round chooses again, and what counts as sealed from the site falls to what is left.

**The other shards had to be fenced too.** That was not in the design. A twin that will lose goes on deriving from its extra tuples, and what it sends
can reach one twin of the next shard and not the other. Having the losers drain their outboxes first does not help: a copy can be older than the drained tuples.
So from its fence on, a twin exchanges tuples only with twins that have won the same round. Programs with several stages pause for the round.

**Waiting for a silent twin is not needed for safety**, since any choice leaves the twins alike. It waits all the same, because the silent one may have the only copy of the site's last tuples.

**The label is stored with the answer.** Working it out from the catalog when an answer is read would have been less code. But a node whose catalog is behind would then show it unlabeled,
and a later round would relabel answers that were right. `progress` is not stored, so a node holds it back until its catalog has the round.

`models/write-off.pml` checks one shard in one round, and six variants without a rule each fail. `WriteOffUnderFaultsTest` runs the real code with several shards.
It passed 300 seeds. On real processes (`WriteOffIT`: three depots, two shards, a busy machine) the first labeled alert came 16 ms and 297 ms after the 200, in two runs.
The time that a round takes with full windows is not measured.

**Later programs read none of the site's rows.** The chosen arrangements still hold them, but each twin drops rows at its own time, so a program that was added later
could find them on one twin only. Keeping them for everyone would need a floor that both twins agree on, and twins agree on nothing. So such a program orders an arrangement of its own,
which costs a backfill and a second copy of the window until the older readers have passed the site's last row.
