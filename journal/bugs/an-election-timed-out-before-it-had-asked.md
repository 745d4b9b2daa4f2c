# An election timed out before it had asked

**Found by** `LastingFaultsTest.votersThatHaveJustTurnedSlowLetASpareTakeOver`, whose seed 1 took 54 s of its 50 once other changes had moved its draws. The fault was there before: at 1ba85ae45 about one seed in ten took that long, and the test has five.

**The cause.** Nothing leaves a voter before its sync has ended, and timeouts stretch only after two slow syncs in a row. But an election's timer ran from its start. So a voter whose disk had just turned slow began ten elections, mostly before its requests had left, and their terms then spoiled the others' elections.

**The fix.** A timeout counts only once the turn that set it is durable. On quick disks nothing changes.

| 100 seeds, with syncs of 1.2 to 2.4 s | mean failover, s | 50 s or more | longest, s |
| --- | ---: | ---: | ---: |
| before | 38 | 14 | 87 |
| **the timer waits for the sync** | 29 | 6 | 82 |
| a peer's sync is taken to be as slow as one's own | 36 | 11 | 72 |
| both | 29 | 5 | 84 |

**What is left.** The test is unchanged and its five seeds take 17 to 37 s. But six in a hundred still exceed its limit, so it can fail again when draws move. Those were not traced.

**A wrong guess** was [the backoff of requests](repeated-requests-kept-a-thin-line-full.md), which had just landed. The times are the same without it.
