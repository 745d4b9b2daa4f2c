# Trials from outside of sweeps, rejoins and spares

A model that had written none of this code tried it on real processes, at 2a58139b0. All ran on loopback, on four cores of a machine whose load was mostly 100 to 170, so the times say little of speed.
**No answer was wrong, early or lost, and no acknowledged fact was lost.** One runaway kept a twin from saving until it was deleted. Each trial ran once. The scripts are model-written, have their own model in Python, and are not kept.

## A backfill, and tally nodes that come back

One fleet with TLS had three sites of three, three tally nodes, two shards and a manual clock. It took 2.95 million facts of four streams, 2.15 million of them before the programs came.

- Keys had from 0 to 3,000 bytes, in the clear and blinded, some with long common stems. One parcel had 85,000 scans, and one open key 50,000 facts. Numbers had up to 64 bits.
- Gaps lay on the windows' edges and 20 minutes from them, give or take 1 ms.
- Eight programs had up to three waits on three streams. They waited for the depot that a row names, for its `due`, and for a length from a table under a start. Three joins tested a count of one derived relation, which is what `JoinSelections` looks for. Four copies came later.
- Four closes were held back, each of another stream, together with the facts behind them. So an early row could also have been a false one.

Each check demanded exactly the rows whose needs were closed, and each row's `needs` to the millisecond. With one row hidden from the model and one need moved by 1 ms, it reported both.

| what was done | rows compared |
| --- | ---: |
| A tally node and one site's owner were killed a tenth into the backfill, and another owner at three quarters | 201,828 |
| Three held closes moved to 1 ms before a row's need, and then onto it. Just one row came for each | 134,957 |
| Under running nodes, 20 bits were flipped in each of five files of one, and two pages misplaced in two files of another. All four twins noticed, and were whole after 12 s. We took the files for runs of keys by their first bytes | 273,537 |
| Beside two runaways of the same author, a node was killed. Then the node with both shards was emptied, and its lender killed after 4 MiB. That twin began again from the depots' logs 10 s later | 467,157 |
| The third node was emptied while its partner still had no checkpoint of its own. Then all facts came | 1,049,092 |

The marks of 1,728 sampled seals had the model's counts. A subscriber for each program changed nodes throughout, with 523 tries at connecting in all. Each got every row, none twice on a connection, and no `progress` before a row that it covers.
Eight cursors from before the rejoins also went on at both emptied nodes.

In about 1,500 replies of health, a 200 had `awaits` just when it was not `whole`. None showed a program's name, an author, a value or a path. It named a lender for 6 s after that had died.

## A runaway that shards feed keeps its twin from saving

This one joins about 200,000 rows with each other, with no key, and gives nothing:

```
q(g, t) :- weighed{tag: g, at: t}, !{ weighed{tag: g, at: u}, t < u, u <= t + 1h }.
o(t) :- q(_, t), q(_, u), (t % 1000003) * (u % 999983) % 1000000007 = 999999999,
        !{ customs{at: v}, v = u, v <= t + 1d }.
```

The emptied node served after 37 s, and its answers were right. But one twin's first checkpoint was still waiting for that program after 411 s, as `awaits` said with the run's number. The node was whole 22 s after we deleted the program.
The other runaway was passed over after 20 s each time.

That a checkpoint [waits without limit](a-checkpoint-pauses-busy-programs.md) for a program with several stages was known, and taken to be only slow, since a runaway is suspended.
**But this one owed nothing after six minutes.** It had done 300 million steps, at 0.8 million a second, and each row had earned it 50,000. At that rate the quota alone takes 80 minutes.
So one analyst can hold up a restart in waves for that long. By our reading the shard's other twin saves nothing either, and then no fact expires. We did not try that.
It is not mended, and is listed in the [known issues](../docs/known-issues.md). A cure would let an engine be saved in the middle of its work, or suspend a program that holds up a checkpoint for minutes.

## Sites of three

Two sites on the wall clock took 15,776 scans in three minutes, through 23 changes of their pairs. The fault proxy cuts only both ways, so we ran a copy whose cut drops just what goes to a node.

| fault | the site |
| --- | --- |
| The spare's syncs take 250 ms or 3 s, and a member pauses for 0.3 to 2.5 s | acknowledged within 0.5 s of the member's return. With 3 s the pair never changed |
| The spare's syncs take 300 to 600 ms, and the owner is killed | acknowledged after 3.4 s |
| The spare hears nothing, and a member's syncs take 100 to 150 ms | kept its pair, and showed `one_fault_away`. Once the spare heard, it relieved that member in 0.5 s |
| A member pauses, and the spare stops hearing 0 to 0.6 s later | acknowledged within 1 s of the member's return |
| Two owners in turn are killed and emptied; all three nodes are killed; 24 random pauses beside slow and deaf spares | went on |

Every node's audit had exactly the acknowledged scans, and none was refused as late. All 9,370 answers and the marks of 2,899 seals were the model's. The logs show that a slow spare was given up nine times.

**Two false alarms.** Acknowledgements paused for 4 s beside a deaf spare. But our scanners also called that spare, and waited for it. With calls to the members alone, the slowest of 342 took 0.29 s.
And the ledgers' `values` fell at times, even with no fault, since they [reserve ahead](the-ledger-reserves-ahead.md). In 139 readings under faults they were never below what had been delivered.
So a second fleet was read at rest, at all six nodes, before and after each of seven faults: a paused owner, a lost disk of either member, the owner's loss beside a slow spare, a pause beside a deaf one, a slow owner, and the death of all three.
The sum was exactly two for each disclosed value, every time. That slow owner was not relieved within 25 s. The spare had itself been relieved under a minute before, which the manual allows for.

## The upgrade

`upgrade_campaign.py` held from eae64049a, with seed 5231. It compared 114,700 facts, 20 versions, 185,286 answers, and 72,324 after old cursors.

## Not tried

- A store of over 12 million rows, so no batch was gathered for 3 s. Nor hundreds of depots, so a program had at most three depots' gates for a stream.
- We did not confirm that the plans had the new selections, or that it was the sweep which met the damage.
- A retention, a lateness, a replacement or a power cut during the backfill. A copy of over 30 MB for a lane, or with one of its connections broken alone.
- An upgrade with spares or TLS.
