# N42: a suspended program could not be mended

**Found by** an independent, model-written review of the known bugs, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A runaway had streamed an answer past its progress. Its mended version never made progress, even with `handover=false` | The old version owed all answers up to the change | With `handover=false`, a suspended version ends at its progress (`Division.skipping`), and the reply names the time that is given up |
| After a restart, one scan with a wrong year got the replacement a 409 | The node bounded unknown answers by the newest fact | If that bound would put the change off, and the disk is known not to have gone back, the log and the latest close bound them |
| After a power cut beside a site that was written off, it got 503 | Nothing bounds the answers that an old disk may have lost | With `handover=false`, only the progress needs a bound, and the closes give that |

**Rejected.** To begin the new version at the progress would lose nothing, but a delivered answer would then bear a version that did not hold at its time (V2).
The divisions of formats 8 that give rows up keep their meaning, since their runs are stored with it.

**Tests.** `ReplacedRunawayTest`, `StalledProgramBoundTest` and `TablesAfterExpiryTest`. A case that expected a cure without `handover=false` now expects a warning, a progress that waits, and a cure with it. No cure without consent can keep V1.

**Left.** Without `handover=false`, the third case still gets 503. A second look found no safe cure.
The change must begin after every answer that a subscriber has had. After a power cut, a disk cannot show that it is no old copy. The program cannot derive its answers again, since it is suspended. And the depots cannot bound them: a lost site's facts are unknown, and a close for ever meets a wait of any length.
So the fleet looks the same whether or not a later answer was given. A bound stored at the suspension would not help where the power cuts are its cause. It would take a write to the catalog before each such answer.
Twins that have each suspended a different program, and have both given up their kept checkpoints, still need an operator. We read that code and changed nothing.
