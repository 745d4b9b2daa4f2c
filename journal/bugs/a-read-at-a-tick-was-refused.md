# A read as of a tick was refused

**Found by** independent, model-written tests of the office, and of a month in an operations room.

**How it showed.** `tick(1d, w), n = count : { account{tier: "gold"} @ w }` was refused as `tick-without-need`. So was the same count of a state. That is the plain way to write a daily report.

**Cause.** A read `@ w` sees the changes before `w`, so it waits through `w - 1`. A rule with a tick must wait through the tick.

**Fix.** Where the analysis would refuse such a rule, `TickRule` gives it a `BareWait` through its tick, for the closes that the read waits for anyway. The result is an ordinary program, which must pass the same check.
It is tried last, so that a program which was accepted with the longer wait of a stepped range keeps its stamps.
We did not let the tick stand in for the last millisecond. The row would then come when any one depot is ahead, and questions and the limit on ticks both rely on its not doing so.

**Test.** `ReadsAtATickTest` has six forms, at the depots and on the shards, with changes at the tick itself and one depot far ahead. A written case of `time.cases` expected the refusal, and now has the rows, worked out from its facts.

**Cost.** Such a row waits one millisecond longer than its read needs. A program that is refused is analyzed once more if it has such a rule.
