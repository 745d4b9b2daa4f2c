# An analyst's test says what is new

`eval` shows which answers follow from some facts. It cannot show when they come, since it closes all depots at once,
and when is what an analyst gets wrong. Nothing here was measured.

**The format is lines of the language's own atoms.** YAML or JSON would have needed no parser, but a fact would not look like
the rule that reads it. Each atom goes through the language's parser, so literals cannot drift apart.

**It runs the engine, with a real roster and cut,** and not the oracle or a fleet. The oracle has no notion of when, and a fleet takes seconds to start.
The plan is that for one process, so a test says nothing about placement. The program is also compiled for a fleet, so that what would be refused there fails here.

**Expectations are exact.** With "contains", a program that alerts on every parcel passes. So each run of `expect` lines must account
for every answer since the last, and the end of a test counts as `expect nothing`.

**"Not yet" must be able to fail.** As plain absence it would pass for a misspelt parcel, or a rule that never fires. So the steps so far are
played again and every depot is closed for ever: the answer must then come, or else later in the test, which programs with `tick` need.
The same replay gives the need of an answer that was expected and has not come, so the failure names the close that is lacking.
