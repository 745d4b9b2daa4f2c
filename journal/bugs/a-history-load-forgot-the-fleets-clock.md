# A fleet that was founded for its history forgot how it was to go live

**Found by** an independent, model-written test of the clients and connectors, on real fleets.

**How it showed.**

- `up --history --allowance 10m` was accepted, and after the load every depot closed 5 s behind the clock. Scans that the operator had allowed for were late.
- Any later load set the office to "wall, 5 s", in a running fleet too.
- Fed by Kafka, such a fleet counted as a simulation for all its life. One mark with the wrong year closed a depot a year ahead, and raised false alerts.
- A file of no bytes in the archive was closed over, and a delivered parcel was finally "missing".

**Cause.** `--history` was stored only as "a manual clock". The load had a default allowance of its own, and four clients each took "the fleet's clock is manual" for "its times are made up". The load never looked at the office's clock.

**Fix.** The configuration keeps the allowance of a fleet that is to go live. That is the default of every `PUT /v1/clock`, and it holds facts and closes to a day ahead. `/v1/schema` says `live`, and the clients go by that alone. The office is handed over only with the depots of a fleet that is still manual, and before them, so that a load which is broken off does it when it is run again. An empty file is refused.

Treating every fleet with `--history` as live was the first idea. It would break a trial that loads a history and then plays traffic ahead, so `--clock manual` beside `--history` still means that.

**Tests.** `AwaitedHistoryIT`, in its test of the office, and `IngestTest.aHistoryIsNotClosedOverAFileThatIsEmpty`. The tester's four scripts broke before the fix, and hold now.

**Cost.** A fleet that an earlier build founded has no record of its allowance, and stays as it was.
