# A failover crosses the site's line twice

**Problem.** A paused owner delayed the alert by 0.6 s on real lines, and by 0.2 s on loopback. With 200 ms each way in the simulator, a lost owner cost four round trips, and a lost replica five.

| trip | now |
| --- | --- |
| Does the catalog answer? | Gone. The next question is asked in its place, and a ping earlier |
| Does it commit? A refused change shows that, before the pair is fenced | Overlaps the pings. It is asked again only if the spare's copy takes over 150 ms |
| The change of the pair | Stays |
| The new owner greets the twins, and they open flows | Overlaps the change, for the critical lane. `Forward.Takeover` asks for the openings, and `EarlyOpenings` keeps them until the member leads |
| An owner that stays is first told of its old flow, and says that it is gone | Gone with that |

What is committed, and who may go on alone, are unchanged, so `pair.pml` is too. A wrong `Takeover` only ends a flow.

| option | why not |
| --- | --- |
| Fence with no question | A catalog that is down would stop a site whose partner only paused |
| Have the first trip reserve the next pair, and drop the second | It is a new protocol for old disks, and a pause gains only 20 ms: the first trip already hides behind the pings |
| Keep an owner's flows through the change | It helps only when the replica is lost, and a node that no longer leads would go on speaking |
| Let a greeting of a higher rank end the flow | A twin that opened a flow unasked knows no rank, so a later greeting would restart a backfill |
| Drop the grace of 40 ms | A scan that waits behind a held call could turn late |

**Cost.** A word that is 55 ms late now puts a refused change in the voters' log, where one that was 80 ms late caused a read. The catalog's last commit may be up to 150 ms older when the pair is fenced.

## Measured
Each fault came 50 ms before a close, once, on a busy machine, by `lab/bench/waits_under_faults.py`. Waits are in ms. The fault proxy makes the lines, and behind it a killed node was noticed no sooner than a paused one.

| | calm | owner paused | replica paused | owner killed | replica killed |
| --- | ---: | ---: | ---: | ---: | ---: |
| 40 ms each way, 200 scans a second, before | 53 | 506 | 572 | 511 | 591 |
| with two trips, in two runs | 53, 51 | 404, 401 | 342, 373 | 396, 394 | 345, 338 |
| and the earlier ping, at 20 to 40 ms, 5,800 scans a second and 200 programs | 51 | 435 | 283 | 363 | 306 |

In the last run a paused spare delayed nothing, nor did one further pause of the owner, which probably came just after its close. No scan was late, and 1,355 answers were right.

**The target of 250 ms above calm is missed,** but for one paused replica. The logs of the second row show where the time goes, at 40 ms each way:

| step | ms |
| --- | ---: |
| the close is overdue, and the first trip ends | 173, and 25 less with the earlier ping |
| the spare adopts the log | 11 |
| the fence, and the change of the pair | 95 |
| the new pair reconciles | 12 |
| the grace | 40 |

So the floor of this design is the patience of 130 ms, one round trip, 25 ms of syncs and the grace: about 285 ms at 40 ms each way, and 245 at 20. To go lower, a site must choose its pair without the catalog, or give its partner less than 100 ms.
