# Closes wait for one account of the calls that are on their way

**The problem.** [W64](bugs/w64-closes-passed-scans-that-were-on-their-way.md): closes waited too briefly for a stalled upload or a 503, and for ever for a 429.

**The decision.** The owner's `AwaitedCalls` has every call that is under way at any node, or was told to try again. Closes go by when the oldest came, and a call counts for 30 s in all.
A node reports its open uploads on the timer that it already has for its calls, so `Upload.progressed` is gone, and so is the refusals' own throttle.

These options were reasoned about, and not built:

| option | why not |
| --- | --- |
| Keep the account at the node that refuses | The clients try the nodes in turn. Each node would see a gap, and begin the 30 s again |
| Await a refused call for all its 30 s | Its retry may have been taken at another node, under no key. Every failover's 503 would then put all alerts off by 30 s. A retry is awaited for 2 s, and for as long as a call that came in those is under way |
| One limit for the whole site | One broken scanner would use up the time of all others |
| Only a limit for each `Idempotency-Key` | A scanner that draws a new key for each try would either hold the closes for ever, or lose its first try's time. So the key only says who has had his 30 s, and all that are awaited count as one, which is never more than 30 s old |
| Hold only behind the refused call | It was the first plan. A scanner that an overload has put minutes behind sends facts that are much older than its call, so while retries are awaited, closes also stay behind the old batches that were taken in the last 32 s. `aScannerThatAnOverloadPutsMinutesBehindLosesNoScan` shows that |

A sender's 30 s begin again when one of its calls gets through, and time in which the depot could commit nothing does not count.
Calls with no key look alike, so none is ever given up. If one is refused for ever, closes stay 30 s behind, and health is 503 and says why.

## What the first build got wrong

An independent, model-written attempt to break it, on real processes, found five faults within ten minutes. Three refused punctual scans that 9e5374a43 had taken. Each has a test in `PunctualScansTest` or `ApiTest`, and those in the first failed before their fixes.

| fault | cause | now |
| --- | --- | --- |
| Under overload, a scanner that rests 0.7 s between batches lost its queue | A refusal held all closes only while a backlog "was coming", which ends after 0.5 s. The unit test's scanner never rested | Closes follow the queue's own times |
| One scanner's 429s still stopped all closes, if another sent an oldish scan now and then | That same hold, renewed by anybody's backlog | It is gone |
| Giving up one upload dropped the others at its node | A forwarded call bore the oldest upload's date, and a report that was too old removed the node's whole lease | The date is at most 30 s old |
| A scanner with no key inherited another's used-up time | They have one `Origin` | As above |
| A stalled upload was saved, but not its resend or its queue | Closes leapt to the present within 40 ms of its end | A broken connection counts as a refusal, and old scans behind a slow call begin a backlog |

A second attempt found that those queues had no end: a scanner whose clock was stuck, beside one that kept hanging up, stopped all closes. A queue now counts only while it moves (`norDoThoseOfAScannerWhoseClockIsStuck`, which failed first). That was not enough either: [closes now have a floor](bugs/stuck-clocks-held-the-closes-without-bound.md).
