# A moved voter counts as away until the sites know of the move

**The problem.** A voter and a site were cut off together. The voter was moved to a new machine, a program was removed, and another was added under its name. The old machine asked that site, heard of no removal, and served the removed program.
The name had been given out because "every tally node" had saved the removal, and the new machine spoke for the old one. `NameGuardTest` had this as a known bug.

The old machine cannot mend it. It has seen just what a voter sees whose partners are down, and that one should serve (P5). So either no node serves by name without a quorum, or the rest of the fleet waits.

| option | gains | costs |
| --- | --- | --- |
| Resolve names only with a quorum | `NameGuard` and `Departures` go, 330 lines. It also closes the first two cases under "What stays" | whenever two of three voters are down, no new subscriber gets any answer |
| A moved voter counts as away for ever | nothing is to be tracked | after one move, no name can be used again while a depot's node is down in a small fleet, or during any holiday |
| **It counts as away until its old machine is shut out** | running programs stay readable, and the wait ends by itself | about 40 lines, and a flag in `RevisionReport` |

We took the third. A lost quorum is an ordinary fault, and the first option would break a promise in each of them. What it would gain needs an old machine that runs on against the runbook.

**How.** A node saves a peer's move before it hears anything from it, and then refuses the old machine (`Moves`). So once all nodes of all sites but a tenth have replied to the new machine, the old one cannot get the replies that it needs.
Until then the new machine says so in its reports, and a name is used again only by the rule for a node that is away.

[The earlier entry](bugs/p2-a-name-passed-to-another-program.md) had rejected this, because in two cases the old machine asks nobody.

- *While the depots are closed ahead.* That ends at a time which the new machine knows too, so it stays away until then.
- *In a fleet of two voters.* That exception is gone: such a voter now needs one site's word, as any of three does. A lone voter of two that reaches no depot answers 503 to a call with no cursor.

The new machine does not store what it has found out. After a restart it asks again, which takes one round trip if the sites are up.

**The test.** The known bug's test ran the old machine's disk and expected it to refuse, which no node could. Three tests now expect the name to wait, and one expects the voter of two to refuse. Three mutants cover them.

## What stays

An old machine can still serve a removed program to callers who reach it, if it is cut off together with nodes that the fleet no longer waits for, and none of which has heard of the move.

- A voter's old machine, with a site that is then written off, or a spare that is then removed.
- A depot node's old machine, with a voter that has been cut off since before that move.
- The old machines of most voters, or of the only one. They have a quorum of their own, so no option above helps.

No message reaches these machines, and they never come back, so names would have to wait for ever. Stop an old machine before you move its node.
