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
| Hold only behind the refused call | It was the first plan. A scanner that an overload has put minutes behind sends facts that are much older than its call, so a refusal during a backlog still holds every close. `aScannerThatAnOverloadPutsMinutesBehindLosesNoScan` shows that |

A sender's 30 s begin again when one of its calls gets through, and time in which the depot could commit nothing does not count.
Senders with no key and no scanner's token look alike. If one of them is refused for ever while another gets through, closes stay 30 s behind, and health is 503 and says why.
