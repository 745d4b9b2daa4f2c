# D21: punctual scans were refused as late

**Found by** independent, model-written tests of load, of the clients and of sites. Each such scan can raise a false alert. There were four causes.

## Overload

**How it showed.** Once 199,613 scans got 409 with no fault. We repeated it with twelve scanners that sent uploads of 15 MB to a fleet on three cores: 2,078 scans were refused and 10,693 stored, in one run.

**Cause.** The owner judged a scan when it got to it, and held its closes only for refusals of its own. It knew nothing of a body that was still being read, of a call that waited at the replica or was given up, or of a 429 from the HTTP server or from another node. Busy cores make all of these last seconds.
A grace also counted as backlog only what was late when it began, and not the scans that queued behind that.

**Fix.** Each node reports its oldest append that is not in the log yet, and closes go by when that came. A report lapses after a second, so a dead node or scanner holds nothing. Any node's 429, and the depot's 503, hold the closes for a retry.
The same load then had none refused and 11,088 stored, in one run. A 503 for an unknown column holds nothing, or one wrong handheld would stop a site that is cut off.

Our first try let reports only lapse. That delayed the close after every pause, which `WallClockTest` noticed, so a node now also says when it has none.

**Cost.** An overloaded depot does not close: progress fell 56 s behind in that run, against 35 s before. A slow upload delays closes by its own length, up to 30 s.

**Left.** A node that is cut off from the owner can tell it nothing, and keeps a call for 4 s. A scanner that does not try another node meanwhile can still be late. That may be the sighting of 64 in 800. The two sightings in benchmarks left no records, so we cannot say that they had this cause.

## Bad facts in the Java client

**Cause.** The depot named one bad line for each call, and a call with an unknown column took 120 ms. Nine such facts a second filled the writer. With the catalog out of reach, one stopped it.

**Fix.** The depot lists all bad lines. The client first sends with `confirm=false`, which stores the good facts without the catalog, and sends those with unknown columns afterwards, the writer on a second thread.

**Cost.** A refused body is parsed to its end, or to 10,000 bad lines.

## A stream that was closed ahead

The length of an outage was taken from the greatest close of any stream, so it came out negative, and 70 of 80 scans of the backlog were refused. It is now taken from the least.

## One fast clock

While the two clocks were within a second, the steady witness was set to the owner's, and so followed a jump of 0.9 s. It now keeps its place between them. A site that starts with one clock a little slow closes that much later.

**Tests.** `PunctualScansTest`, `PunctualScansIT`, and `FactLinesTest.everyBadLineIsNamed`.
