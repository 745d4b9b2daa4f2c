# M2: lesser broken promises

**Found by** the review of 08e68a77, in the project's own records.

These were listed as known issues. What is still open has a test that is marked `@KnownBug`, unless its row says otherwise.

| Id | Part | State |
| --- | --- | --- |
| K27 | A stalled program cannot be replaced after every tally node has restarted. | [Fixed](w9-holidays-and-stalled-programs-held-changes-up.md), wherever a bound exists on what it could have given. |
| K27 | An outbox is never trimmed after two old disks. | [Fixed](k27-a-twin-refused-a-receiver-for-ever.md). |
| K30 | A capped program that waits for the catalog holds up its twin's checkpoint. | [Fixed](k30-a-capped-program-held-up-checkpoints.md). |
| K32 | A flood of connections delays acks, and wide ids delay the critical lane. | See [its entry](k32-strangers-closed-scanners-connections.md). |
| K33 | `why` has more values disclosed than it shows. | [Fixed](k33-why-disclosed-more-than-it-showed.md). |
| K33 | An old version's disclosures. | [Fixed](k33-why-disclosed-more-than-it-showed.md). |
| K33 | A new disk's ledger, and a recursion that outlasts `offsite`. | [The ledger is fixed](k33-a-new-disk-served-without-the-ledger.md). The recursion is open: see below. |
| K34 | Depots run a forged plan. | [Fixed](k34-depots-ran-a-forged-plan.md). |
| K34 | Timing, old digests, and state from before pseudonyms. | Not reached, and with no test. |
| K35 | `waiting` names no depot while disclosure is stuck. | [Fixed](k35-waiting-named-nobody-for-a-disclosure.md). |
| K35 | `why` is refused, or goes by the wrong version. | Fixed, but for one kind of refusal (`MixedColumnQuestionsTest`). |
| K35 | `waiting` names a depot too many, misses one or is old. | Not reached, and with no test. |
| K36 | Trials and estimates read the founding tables, and a program is explained by this build's plan. | [Fixed](k36-trials-and-descriptions-were-not-of-what-runs.md). |
| K37 | The count of undefined results falls to 0 after restarts. | [Fixed since](k37-a-count-was-forgotten.md). |
| K37 | `explain` accepts what a fleet refuses. | [Fixed since](k37-a-count-was-forgotten.md). |
| K38 | A tally node that is cut off says that it can serve. | [Fixed](k38-a-cut-off-tally-node-looked-healthy.md). |

K25, K28 and K29 have entries of their own: [K25](k25-a-resumed-subscriber-can-get-a-repeat.md), [K28 and K29](k28-k29-limits-that-stay.md).

## A recursion under an `offsite` limit

A rule that extends a parcel's trip with each scan keeps the exact time of the first scan for as long as scans follow, and is accepted (`LimitsThatStayTest`).
The limit is defined to run from the latest fact behind a row, and by that definition the row is dropped in time. Only a refusal could end it, since the answers need that value.
We did not try one. It would have to tell this rule from one that bounds the whole trip, which the analysis cannot yet do, and a running program that it refused could no longer be resumed or given a new table.
