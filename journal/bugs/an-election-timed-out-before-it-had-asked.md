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

**A wrong guess** was [the backoff of requests](repeated-requests-kept-a-thin-line-full.md), which had just landed. The times are the same without it.

## Slow rivals split the vote again and again

Six seeds in a hundred still took 50 s or more. In each, two or three candidates stayed in step for three to seven terms. A timeout varies by two votes' time, but a request leaves a sync or two after its voter has decided to stand, so most rounds were split, and each took 10 s. A voter with the longest log could not help: its pre-votes waited behind its syncs, and were stale when they came.

**The fix.** A candidate that hears a rival with a better log, or an equal log and a later name, doubles its running timeout. So does a voter that grants a pre-vote. Pre-votes no longer wait for a sync, since they promise nothing. Timeouts that are not stretched stay as they were.

| 100 seeds, with syncs of 1.2 to 2.4 s | mean failover, s | 50 s or more | longest, s |
| --- | ---: | ---: | ---: |
| before | 30 | 6 | 83 |
| pre-votes leave at once | 28 | 6 | 82 |
| a voter that grants a pre-vote takes no part in others for a while | 38 | 17 | 141 |
| both of those | 32 | 13 | 96 |
| the lesser rival gives way | 28 | 2 | 54 |
| so does one that grants a pre-vote | 28 | 2 | 54 |
| **and pre-votes leave at once** | 25 | 0 | 46 |

**Not built:** a request for votes that leaves before its sync. It names the end of a log that a power cut could still shorten.

**Test.** `SlowVotersTest.votersThatTurnSlowTogetherSeldomSplitTheVoteTwice`. Without the fix, 19 of its 60 seeds are in time, and it demands over 40.

**What is left.** Of 400 seeds, two took over 50 s: 52 and 62. So `LastingFaultsTest`, which is unchanged, would fail for about one change of its draws in forty. The first 8 s go on elections by voters that do not yet know that their disks are slow, and a commit takes up to 12 s after the election.
