# A row waited at the gate for another rule's stream

**Found by** seed 105 of the simulator with `-Dtallymark.replacing=100`, at 4d90356b6.

**How it showed.** After an edit, a row whose need was met did not come until the program's other stream was closed past the change, against I5.

**Cause.** `VersionGate` holds a row for the old version if that needs no further close. It took every depot's close of one stream for that, but the progress needs all of the program's streams.

**Fix.** The row is held only so that all nodes agree on its `version`. So the gate now lets it pass if no earlier version that is still at work can give the same row: that version lacks the output, or the row's times put each of its derivations after that version's end.
`LeastStamps` proves that from a rule's facts, ticks and plain negations, as "no stamp is before column 2 plus 3 h". Where it proves nothing, the row waits as before. No checker changed. `JoinQuorumTest.aRowThatTheTwinsSealDifferently…` needs a row that waits at the gate, so its old rule now dates its rows 9 h later, and could give that row.

**Tests.** `CatchUpTest.norDoesASealedRowWaitForAStreamThatOnlyAnotherRuleReads`. Seeds 1530404, 8530004, 8530040, 8530224, 8530817, 8530885 and 8530933 failed on this wait, and pass.

**Cost.** The first such row after a change has the old text checked and its needs worked out, on the node's first thread.

**What is left.** A row that the old rules could give too still waits for all of the program's streams. On the wall clock a depot closes all its streams together, so that shows only where they are closed apart.

**A fix that we took back.** At bc3c0eb57 a row was held only if its need covered each stream that a running version reads. But if two versions give any other row, nodes may then differ in its `version`, as for [a streamed row](m15-an-answer-changed-its-version.md#why-nodes-may-still-differ-for-a-streamed-row).
That made a guarantee narrower, and seed 10000044 failed on it, with the row of a tick that read three streams. We would have had to teach the checker that excuse.
A progress for each output would end the wait, and keep the agreement, where the streams belong to different outputs. We did not build that.

## Beside it

| how it showed | cause | fix |
| --- | --- | --- |
| Seed 27000049 reported that unread values left a depot | The checker `OrderedRows` read a catch-up's plan from a salvaged catalog, which has only its digest, and so found no reader | It takes the plan of that digest from an earlier version of the catalog. It excuses nothing |
| A restore of the rules in force replied with the `start` that was asked for (V4) | It makes no version, but the reply gave the time of the change | It gives the time at which those rules began, as the same request again always had (`ReplaceIT`) |
| A resume or a priority of a reader of all history got 409 for an answer with a wrong year, and advised a `start` that those calls lack (P6, P7) | It tries a new version once facts are gone, and passed on that attempt's refusal | It gives the 422 for the expired facts (`WaitsOnExpiredFactsTest`) |
| `--retain 7` meant 7 ms, in `size` and in `up`. So did `--retain-answers` and `--allowance` | Their unit was optional. All other options of spans required one | It is required (`SizeCommandTest`) |

## Left open: a row from before the start catches up

The promise check (`reshard`, seed 4) saw `out(r, w) :- scan{route: r, at: t}, w = bucket(t, 1000) + 1000` give a row of 10,249 after a table at 10,750, with a start at 10,250.
By our reading, `w` bounds the old wait and lies after the change, so the row counts as open. We did not reproduce it.
Cutting each catch-up at the start would be wrong: a window that is shortened just after the start owes alerts whose new deadlines lie before it. The test must be that the old version derived the same row by then.
