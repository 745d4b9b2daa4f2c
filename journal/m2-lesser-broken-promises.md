# M2: lesser promises that are still broken

These were listed as known issues. **None is fixed, and no fix was tried.** The tests below are marked `@KnownBug`, so they count as skipped while the bug lasts.
All are in `LesserPromisesTest`, except where another class is named. Most entries have several parts, and a test pins only the one that is described.

| Id | Part | State |
| --- | --- | --- |
| K27 | A stalled program cannot be replaced after every tally node has restarted. | Pinned by `aStalledProgramCanBeReplacedAfterEveryTallyNodeHasRestarted`. The program waits for a disclosure that never comes. One that its cap had suspended could be replaced. |
| K27 | An outbox is never trimmed after two old disks. | Could not be reproduced. We put back two disks of the same age: a twin and a receiver of answers, and then four of the six pairs of nodes of two shards that feed each other. The outboxes were trimmed each time. Disks of different ages, and expired facts, were not tried. |
| K30 | A capped program that waits for the catalog holds up its twin's checkpoint. | [Fixed](k30-a-capped-program-held-up-checkpoints.md). |
| K32 | A flood of connections delays acks, and wide ids delay the critical lane. | See [its entry](k32-strangers-closed-scanners-connections.md). |
| K33 | `why` has more values disclosed than it shows. | [Fixed](k33-why-disclosed-more-than-it-showed.md). |
| K33 | An old version's disclosures, a new disk's ledger, and a recursion that outlasts `offsite`. | Not reached. |
| K34 | Depots run a forged plan. | [Fixed](k34-depots-ran-a-forged-plan.md). |
| K34 | Timing, old digests, and state from before pseudonyms. | Not reached. |
| K35 | `waiting` names no depot while disclosure is stuck. | [Fixed](k35-waiting-named-nobody-for-a-disclosure.md). |
| K35 | `waiting` names a depot too many, misses one or is old; `why` is refused or goes by the wrong version. | Not reached. |
| K36 | A trial reads the founding tables. | Pinned by `TrialOfLaterTableTest`. |
| K36 | So does an estimate, and a program is explained by this build's plan. | Not reached. |
| K37 | The count of undefined results falls to 0 after restarts. | [Fixed since](k37-a-count-was-forgotten.md). |
| K37 | `explain` accepts what a fleet refuses. | [Fixed since](k37-a-count-was-forgotten.md). |
| K38 | A tally node that is cut off says that it can serve. | [Fixed](k38-a-cut-off-tally-node-looked-healthy.md). |

**Cost.** No product code changed.
