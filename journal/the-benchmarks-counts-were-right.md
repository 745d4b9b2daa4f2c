# The benchmark now allows for earlier runs, and the old leads have verdicts

## 59 of 145,292 counts differed

That run had shared its fleet with an earlier `--peak`. The benchmark makes a fleet's history again from the seed, and so forgot that run's extra traffic. That was only a suspicion, so we tried it small: two depots, seed 1, `--speed 600`, seven programs that count, and two runs on one fleet.

| build | first run | the second run's answers |
| --- | --- | --- |
| 1803a769 | no peak | 14 checked, all right |
| 1803a769 | `--peak 5` | 14 expected; 10 wrong and 7 missing |
| with the peak in the history | `--peak 5` | 21 expected; one count still differed |
| and without the uploads that nobody sent | `--peak 5` | 24 checked, all right |

We had expected the third row to pass. The depots' facts, held against the benchmark's, showed 24 scans that only the benchmark had, and none that only the fleet had. A sped-up run with no history closes beyond its last upload, and the next run took the uploads in between for sent.
That cannot happen in real time, as the original run was.

**The decision.** `EarlierRuns` notes both differences beside `cluster.json`, and the check allows for them. Reading the history back from the depots would need no file, but the fleet would then vouch for its own facts, and there are two billion. Refusing a fleet that has had a peak would waste its loading.

Each row is one run. The original fleet is gone, so this shows that its conditions give its symptom, and cannot account for those 59 one by one. A peak that is broken off is not noted.

## The leads

| lead | verdict | evidence |
| --- | --- | --- |
| Seed 2000633 timed out | no wrong answer; slow planning | replayed at 1803a769: it passed in 55 s |
| Seed 2029108 timed out | the same | it passed in 186 s, on six busy cores |
| `starts` 1101 did not expire in time | not reproduced | one run at 1803a769 passed, at a load of 43 to 52 on 32 cores. The failure was at 191 |
| `roster-expiry` 1029 | a known stall, still open; no wrong answer | one run at 1803a769 had no finding, but real runs do not replay exactly. `MoveOntoDeadTwinTest` has [the cause](bugs/a-move-that-kept-a-dead-twin-did-not-end.md) |
| `resume?quotas=` after a write-off | confirmed: false alerts. [Fixed](a-write-off-counts-as-an-expiry.md) | real processes |
| A static relation named `tick` | confirmed, and worse than thought. Fixed | real processes: with two columns it caused no 422. A program that gave three answers gave none when it was deployed again, since it read the empty table. The schema now refuses that addition. One that has such a relation keeps it |
| `up --host` for two hosts in one directory | likely; a stop, and no wrong answer. Not fixed | only read: `MoveFiles.isAnotherHost` goes by the last `up --host`, so a moved node of the other host takes itself for the old machine |
| `remove-node` during a move | likely: both twins can end up on one host, whose loss then costs what the loss of both twins does. Those two are the only copies then, so `remove-node` and `rebalance` now go on to separate them | only read: `Understudy.releasesOf` keeps the two live twins, whatever their hosts |
| The last page of `/rows` has an older `through` | harmless | only read: `AnswerPage` gives the last `progress` that it passed, which can only promise too little |
| A lost addition that only a depot of the earlier build has | no longer possible | only read: nodes of earlier builds no longer share a fleet with these |

**Not reached:** the 422 of `why` for a row that a program with a `start` still owes; a Kafka source on a slow line, or with SASL or TLS; `backup` giving up after 3 s; and a new depot node's call that takes 6 s. As described, each is a refusal or a delay.
The three leads about backups, a spare's abandoned log and set-aside facts were not part of this work.
