# N48: lost messages were sent again at every acknowledgement

**How it showed.** A site took 30,000 scans while its line was down, and then got a line of 256 kbit/s. The critical alert's rows need 45 s of that. After 240 s its progress had moved by 6 s. A longer patience for passes, which cures [N49](n49-a-backfill-filled-a-thin-line-with-itself.md), did not help.

**How the cause was found.** We captured the packets that left the owner in the first 100 s, on real processes of eae64049a, and read the flows out of them.

| of 2.7 MB in messages | first copies, kB | repeats, kB |
| --- | ---: | ---: |
| critical lane, live flows | 161 | 677 |
| normal lane, live flows | 158 | 591 |
| critical lane, passes | 723 | 0 |
| normal lane, passes | 345 | 0 |

**Cause.** During the outage each live flow sent its window of 64 messages into the dead connection. Afterwards every acknowledgement named all that were still missing, and `Outflow` sent each of those again if its last copy was older than a round trip, which it reckoned at 500 ms at most. The copies waited far longer than that in the socket. So each message crossed five times on average, and one 13 times.

That was only half of it. The passes that fetch the rest of the outage stood in the same sockets behind the copies, and the normal lane took as much of the line as the critical one. In the simulator, with the repeats cured and no scheduler, the twins went through 40 passes in 150 s, and the alert was still not current.

**Fix.** A second repeat needs proof: the answer to a probe that was sent after the first. And [one scheduler](../one-scheduler-shares-a-sites-line.md) sends the critical lane's passes before the normal lane, and holds messages for a silent node, so that fewer are lost at all.

**Wrong guesses.** We first suspected the transport's liveness check and TCP's backoff. `ss` showed both new connections sending at the line's rate throughout, with no redialling. Nor was it the seal that overtakes its messages: that fix alone changes nothing here.

**A fault in the fix.** With the proof alone, a twin that declines a message, as behind a write-off's fence, drew repeats without pause. The simulator failed with "time passes". So a repeat also still waits for a round trip.

**Tests.** `ThinLineTest.theAlertCatchesUpOnABackupLine` had not caught up after 240 s before the fix. `OutflowTest` has the rule itself.
