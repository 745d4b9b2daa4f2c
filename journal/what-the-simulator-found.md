# What the simulator found

## How it judges
The final model depends on the run: which facts were late, and when a depot joined. The first plan was to script a lawful
history, so that the model is known beforehand and each answer is judged as it comes. That rules out late facts, wall clocks and
joins, which is where the risk is. So scanners run free, the truth is what the depots committed (held against what was sent and
acknowledged), and the model is worked out at the end. Only needs and evidence are judged at once. Since a seed replays, judging late loses nothing.

Compiling each program at each node was 68% of the time (JFR, 400 seeds). Nodes on one thread now share their last few plans.

## Bugs
Seeds name runs on the commit of the day, and move when the code does.

| seed | what broke | cause |
| --- | --- | --- |
| 1705 | a spare never served, or copied, again | A replica recruited it and then went back to its owner without a word. The spare now asks |
| 591 | a seal's evidence lacked a depot | The twin knew the newcomer from its sponsor's log; the node that answered went by its older catalog. Twins now name depots ahead of their closes |
| 16760 | committed catalog changes were lost, and a depot had two pairs in one epoch | All voters lost their disks and began a new log; then one got a backup of the old log, whose terms were higher. A new log now starts above them. One gap remains: see `docs/catalog.md` |
| 1457918 | both members were "reconciling" for ever | Both recruited one spare, which prefers the owner, and the owner restarted before its copy was done. The owner then waited for the replica, the replica for the spare, and the spare for a session that the owner had forgotten. It is the mirror of 1705, with the same cure: a spare that turns the replica away now asks the owner whether their session still stands |
| 1447085, 1485133 | one version of the catalog meant two things | All voters lost their disks, heard that the depots had a copy, and were cut off before they could fetch it. After ten seconds they gave up and began again from the genesis. Voters with no log now wait for a claimed copy without end, since a wait costs only time (`SurveyTest`) |
| 3781774 | a program's state was lost, though one copy never was (I8) | The last copy was on a node that was down. Both twins ran from nothing and waited for it, refused by the old depots. A new depot served them, they said "saved", and it let its facts go. Then they took the copy, which lacked those facts. Receipts to other shards had the same hole. A twin now vouches only while every depot and shard has served it since it started, and none refuses it; "none refuses" alone misses a depot that is cut off. The price: if a twin restarts while a depot is silent, nothing expires until that depot is heard (`LastCopyTest`) |
| 3714731 | a removed program came back, and its successor was refused | A node was paused for 6 s while an add read its basis. The client tried again, was answered, and removed the program; the first call then took the version after that as its basis. A read that takes over 3 s now leaves the basis where the call found it |
| 1380 | an accepted program threw at every node | Candidates were to be ordered by a value equal to the aggregate that they waited for |
| 2492, 2417 | answers were missing | A count nested in an aggregate with a witness lost its variables. The one-process tests found it at the same time |
| 3711857 | an answer was not in the model | The oracle's mistake: the answer was right. It took a variable for a witness of a `max` in which only a `count` used it. See `a-witness-reaches-out-of-nested-aggregates.md` |
| 299, 985, 4157, 6473 | the oracle disagreed, or gave up | `_` beside a nested aggregate (first two, settled with the one-process tests), and two ways of mistaking a witness |

Seed 1142 let facts expire while only one twin had saved a program (I8). We suspected arrangements and the many moves of that run, and both were innocent.
A voter that restarted fetched the catalog from any node with a newer version, and depots hold only the digest of each plan. The digests replaced the plans at a tally node,
whose planner could not make those plans again, so its twin suspended the programs. A twin's word left out what it had suspended, so it still vouched, and the older twins were let go.
Now voters ask tally nodes first, no node gives up a plan for its digest, and a twin that alone cannot run a plan neither vouches nor counts as a copy.

The catalog's own fault test found two more; see `a-voter-rejoins-at-every-start.md`.
No seed showed a lost fact, or an answer that came before its closes.

## Checks of mine that were wrong
- *An answer whose need was met must already have come.* Not if its tick did not exist yet: a depot that has left is closed for ever, but ticks stop at the greatest finite close.
- *An answer that comes after `progress` must not hold in every continuation of the facts so far.* A row can have one derivation that is sure but waits, and
  another that streams from a later fact (seed 3950). Now the oracle, and one engine given those facts and closes, must both have the row.
- *An acknowledged close is in the record.* In seed 3716387 it was on both disks, but the record reads through the owner's disk, met a corrupt block
  just after the reply had left, and stayed two entries behind. It now reads to the end first, and the node dies at the same moment as before. No check changed.

Seeds 3722136 and 3755079 passed the bound on real time in the judge, not in a node: for a program with ticks it computed the whole model again for each answer
that came after the fleet was idle. It now keeps the last model while the facts and the horizon are the same. At 0765143 both then pass, in 11 and 19 s on a shared machine.

Commit 55564af, which narrowed when a suspension is excused, has had a second reader. The new condition implies the old one, and the
dice are drawn as before, so every seed runs as it did and the check is only stricter.

## A second reading of the judge, after copies and expiry
New features had each brought an excuse into the checks. A reader who wrote none of them went through all since 3494d8c.

| excuse | verdict |
| --- | --- |
| "Its state is lost" was allowed for the rest of a run after any lost tally disk or any move | Too lax. `Copies` now allows it only with both copies gone, after a search that met silence, or for a program that a checkpoint on disk really left out; and never where facts expire. It also sees a loss at one twin, of which subscribers hear nothing |
| After the same, facts could expire with their effects on one disk, and a move could end without a checkpoint | Too lax. One disk will do only until the lost one is whole again; a missing checkpoint only at a node that lost its disk |
| A run in which facts expire lost one tally disk at most | Too weak, and it hid a gap in the product: **nothing told an operator when the next disk may go.** A node serves long before it has its twin back. Its health now says `whole`, and the simulator strikes again on that word |
| Answers could expire by the *fastest* depot's close | Too lax: it is now the slowest founder's. A first try also took the slowest stream, and was wrong, since a program's progress goes by the streams that it reads |
| Disks of tally nodes that join were not searched for private values | They are now |
| The cut-off depot's "Else" moved to a test that keeps out of the sieve | Right for the engine, but the old test misses a sieve that runs ahead, which loses an alert instead of inventing one. The sieve has its own now |
| Chaos excuses facts older than the retention | As strict as the promise, and as before without one |
| The operator tries again at once when a program is refused for expired facts | As strict: only that new path has it, no limit moved, and each refusal is checked |
| A quarter of the seeds lose their last seals | Only harder |
| The oracle's witnesses in nested aggregates | Right. Eight programs, three of them its own cases with other data, give the same in Soufflé and the product; two are now cases for the oracle too |

The stricter judge found no bug in its first 2,000 seeds, in which 183 disks were lost in turn while facts expired. Nor did it in `--seed 5000 --seeds 1500` at 35f8af5,
or in seeds 1000 to 1699 under each of the two squeezes that trim outboxes at once and leave busy programs out.

## Can it fail?
Each bug was put into a copy of one or two classes.

| bug | seeds that failed | mostly by |
| --- | --- | --- |
| commit on the replica's `held`, not its `durable` | 94 of 100 | durable on two disks |
| a seal takes effect without its count | 12 of 100 | the node's own check on progress |
| flows always have the same name | 84 of 100 | never serves again |
| a place in an outbox outlives the twin's restart | 38 of 100 | the node's own check |
| progress of the fastest shard, with the node's check off | 13 of 100 | progress is honest |
| a cursor's position is used at any node | 5 of 100 | every answer comes |
| answers are not deduplicated | 72 of 100 | twice on one connection |
| counts in evidence are capped at 3 | 49 of 100 | counts are exact |
| a raw fact is sent to a tally node | 95 of 100 | no private value leaves |
| a voter trusts its disk | 1 of 100 | every call succeeds |
| seals between shards are ignored | 162 of 600 | every answer comes |
| two twins' cuts are merged | 1 of 600 | the node's own check on progress |
| the news of a depot in a log is ignored | 3 of 600 (1, before new depots were ambushed) | the node's own check on progress |

The rare ones say where the simulator is weak: the 400 seeds of the tests may miss them, and it takes a campaign.

## Campaigns
All are `bin/tallymark simulate`, on a machine that was busy with other work. A seed took about 0.15 s of CPU, and one of 1,000 depots about 60 s.

| commit | arguments | failed |
| --- | --- | --- |
| 3675204 | `--seeds 12000` | 1 (6473, above) |
| 3675204 | `--seeds 4 --depots 1000` | 0, but few nodes were struck |
| 53b1dd2 | `--seed 12000 --seeds 14000` | 2 (16760, above, and 24050 for the same reason) |
| b3b2c74 | `--seed 26000 --seeds 7000` | 0 |

The last covered 104 hours of virtual time and 115 million messages, with 51,626 crashes, 148,549 power cuts, 111,822 faults
during recovery, 43,972 empty and 8,712 old disks, 7,467 corrupt blocks, 29,662 writes to a full disk, 12,214 pauses and 14,711 clock jumps.
In it 4,341 pairs changed, 1,776 twins moved, 5,228 depots joined, and the catalog was salvaged 2,399 times.

### 102,000 seeds
At 6bd702b, on twelve machines: `--seeds 8500` from each of 1380000, 1390000 and so on to 1490000, and 48 more seeds with `--depots 1000`.
**Four failed**, none of them among the 48. Three were the two bugs above (1457918; 1447085 and 1485133), each too rare
for the 33,000 seeds before to meet.

The fourth, 1396512, was the oracle's mistake, and led to one of ours: see `a-witness-reaches-out-of-nested-aggregates.md`.

After the two fixes 93,500 of them were run again, the four among them, and only that seed failed. The 8,500 from 1470000 did not finish,
because of seed 1478268: see `a-seed-that-would-not-end.md`. With that mended, on 3494d8c and nothing else, all 8,500 pass, and so does 1396512.

| fault that fired | 102,000 seeds | 48 seeds of 1,000 depots |
| --- | ---: | ---: |
| crash | 779,432 | 12,383 |
| power cut | 2,180,328 | 74,009 |
| write lost in one | 1,897,658 | 17,875 |
| fault during recovery | 1,622,667 | 37,667 |
| empty disk | 629,601 | 230 |
| old disk | 128,050 | 19 |
| corrupt block | 103,798 | 24 |
| write to a full disk | 447,776 | 41 |
| pause | 182,393 | 35 |
| clock jump | 222,148 | 39 |
| message cut off | 77,194,507 | 4,389,674 |
| dropped | 21,797,177 | 1,265,398 |
| duplicated | 57,280,986 | 5,310,388 |
| reordered | 57,284,983 | 5,310,268 |
| corrupted | 3,421,092 | 196,278 |

That is 65 days of virtual time, in which 63,267 pairs changed, 26,974 twins were replaced and 76,099 depots joined.

### 104,000 seeds, with sharing, retention and moves
At 57fcc07, on sixteen machines: `--seeds 6500` from each of 3690000, 3700000 and so on to 3840000. These seeds also add, remove, backfill and
suspend programs, expire facts and move shards. **Four failed** (3711857, 3753784, 3765065, 3802170), all through one mistake of the oracle,
which took a variable for a witness of a `max` that only counts by it (7b101f4).

The pass before it found two bugs of ours. In 3781774 a twin vouched for a checkpoint that it had discarded (ca41e57). In 3714731 a
paused call brought a removed program back (c44e3bc). It also found a bug of the judge (3716387), and two seeds that the judge took minutes over.
32 seeds with 1,000 depots passed at 0765143.
With 7b101f4 all seven of those seeds pass.

| what happened | 104,000 seeds |
| --- | ---: |
| clock jump | 195,580 |
| corrupt block | 83,223 |
| crash | 686,970 |
| fault during recovery | 1,369,862 |
| empty disk | 497,897 |
| write to a full disk | 425,721 |
| old disk | 98,186 |
| pause | 168,464 |
| power cut | 1,947,021 |
| log shortened by expiry | 302,823 |
| program added | 421,926 |
| program removed | 95,229 |
| shard handed over | 58,525 |
| suspension | 238,907 |
