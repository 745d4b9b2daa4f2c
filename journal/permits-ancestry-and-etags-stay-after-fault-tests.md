# Permits, ancestry and ETags stay as they are, after fault tests from outside

Eight mechanisms had just been replaced. A model that wrote none of them listed their promises, and tried those on real processes, over loopback.
It found no wrong answer, and no lost fact or change. It found one new wait for an operator, three faults of the promise check, and one list of versions on which the product and the check disagree.
The fleets shared seven cores, and the machine's load was mostly 75 to 190. So these runs say nothing about deadlines.

## What is promised

| mechanism | promise |
| --- | --- |
| ancestry | with one old or empty disk at a time, a site heals by itself and keeps every acknowledged fact. Only a true fork stops it |
| permits | founding needs no further command. Nodes wait only once every voter, or a whole site, has lost its disks. `accept-loss` is good once |
| write-offs | running programs keep what they had of the site. A new run that would lack it is refused |
| ETags | a call with `If-Match` acts at most once, its retry succeeds, and a stale one changes nothing. A reused name needs a tag |
| `scanner` | it appends at its depot, and reads the schema |
| second tries | a hung node makes no punctual scan late |
| offsets | they are stored with their facts, and a close that relies on more gets 412 |
| versions | a change divides the facts, and no answer falls between two versions |

## What was found

1. **A new depot waits if a member is moved before the site has begun its log.** Give `add-depot` a wrong host, and mend that with `move-node`. At 1803a769 the site then served. Now both members ask for `accept-loss`, which works, although no disk was lost. Fleet-wide answers wait meanwhile.
   This is not fixed. One founder beside one moved member is also what a destroyed site looks like, once one machine is installed afresh and the catalog is lost. A founding permit for the moved member would let that site pass for a new one. [The manual](../docs/operating.md#adding-and-removing-nodes) now names the step.
2. **The scenario `moves` ended at its first move,** with an `AttributeError` in the check's own `Fleet.start`. Fixed.
3. **`silent_site` assumes that no other depot is behind.** It reported that `held` lacked 7 rows (A10), and its three examples were of d002. That depot's Kafka source had just been killed. It had closed through 46500 and its held rows ended at 47251, while the examples were at 55001 and later.
   `waiting` named d002 too. So those scans were most likely still in Kafka; the record does not say when the depot got them. The check is unchanged.
4. **The search for blinded values misreads a name that spans two blocks of a store's log.** It reported the value `GHOST` at a tally node (S2). That text ended at a multiple of 32,768 bytes, and `360` followed the next block's header. `why` had been asked about `GHOST360`, which allows it there. The check is unchanged.
5. **A table that begins before a program's `start` can list later rules from its own time.** `region_sizes` was replaced at 3000, its start, and a table then began at 2251. Version 3 is listed from 2251 with the replacement's rules, where the judge expects those listed as in force at 2251 (V5).
   The replacement stayed in force, and no answer was flagged. Whether the list or the judge should change is open, and both are unchanged.

## Runs of the promise check

Seed 8101 ran on 506aa316, whose judge still had the old definition of versions. It flagged B2, V1, A1, A3 or A11 in five of the eight scenarios.
The table has the verdicts of the [new judge](versions-are-judged-by-the-facts-of-each-derivation.md) on those same records; only `write-off`, which replaced nothing, was not judged again. Seed 8106 ran on c33ac333.

| scenario | seed | faults | answers read | replacements | verdict |
| --- | ---: | ---: | ---: | ---: | --- |
| `restores` | 8101 | 23 | 329,865 | 131 | held |
| `versions` | 8101 | 20 | 101,236 | 6 | held |
| `write-off` | 8101 | 32 | 60,429 | 0 | held |
| `roster` | 8101 | 25 | 378,252 | 91 | held |
| `connectors` | 8101 | 23 | 104,703 | 21 | **A10 flagged** (3) |
| `moves` | 8101 | 13 | 55,065 | 19 | **the check failed** (2) |
| `races` | 8101 | 31 | 118,960 | 25 | held |
| `secure` | 8101 | 23 | 202,925 | 13 | **B6 and S2 flagged** (4) |
| `unusual` | 8106 | 12 | 51,067 | 6 | held |
| `write-off` | 8106 | 24 | 45,003 | 0 | held |
| `no-handover` | 8106 | 16 | 64,457 | 6 | held |
| `retention` | 8106 | 20 | 62,039 | 12 | held |
| `moves`, with the check fixed, on c33ac333 | 8101 | 16 | 160,051 | 38 | **V5 flagged** (5) |
| `versions`, on the product of 97a43e88 | 8108 | 23 | 112,072 | 7 | held |

## Short trials

Their scripts were model-written for these runs, and are not in the repository.

| trial | result |
| --- | --- |
| A first `up` was killed with its nodes at five stages, eight times, with one to three voters. Four times a member's disk was emptied too, and twice a voter's | the same `up` then succeeded each time |
| `configure` on three hosts that started in turn, with one installed afresh meanwhile; `add-depot`; two of three voters emptied | each healed by itself |
| All three voters were emptied, twice | they waited each time, and went on after `accept-loss` at one |
| Conditional changes of programs, priorities, the retention, a cap and a depot's clock. Tries were given up after as little as 30 ms, and old ones were sent again. Two runs had 4,697 calls, and 14 faults that each hit a voter and a depot's node. The second took the voters in turn | no sole writer's retry was refused, no old call changed anything, and no tag let two of three racing writers win |
| One site's nodes were killed, paused, cut off, emptied and rolled back, under appends with offsets: 18 faults with a spare, and 34 without. Some restarts of the whole site were cut off from the tally nodes | it healed each time. All 4,309 acknowledged facts were in the audits, the offsets were exact, and each close beyond them got 412 |
| After a write-off, seven steps: none, then twins killed, away for 28 s, emptied, or on a disk from before it, also while the other was down or paused | two programs gave the right rows at every node, and neither was suspended. Once, not all nodes were `whole` within 50 s, of which their start took some 25 s. They were at the next step |
| Stores of 1803a769, killed under load after a failover, with one member on an old disk, twice | they healed under this build, and lost none of 3,562 facts. Deleting a name that the old build had reused got 428, and then 204 twice |
| A scanner's token tried every call of `openapi.yaml`, at four nodes | it could append, and read the schema, `/v1/me` and the health. It could not store offsets. The depot's token could not close for ever |
| `ingest` ran while each node of a site was paused for 9 s, twice | none of 1,440 scans was late |

## Trials that went wrong

- The first trial of a site reported late facts after a close that should have got 412. Its script had given up tries of a close "after the next offset", and then reached that offset, so a paused node could rightly make the close. The script now asks for an offset that is never reached, and ran again with the same seed.
- The first trial of a write-off read the wrong member of the reply, and the first of `ingest` gave an unknown option.
- In the second trial of `ingest`, **84 scans were late,** from the first pause on. The command had only just started, and was some seconds behind its input. The trial above waits for a first stored fact instead. A start beside a hung node is thus not shown to be harmless:
  it took 21 s, against 13 s with no fault and 29 s with a paused tally node, which is too noisy to tell.

## Not exercised

Power cuts, full disks, wrong clocks, large fleets, the console, and the other scenarios. No short trial made a true fork, or lost a whole site with the catalog. No fault was aimed at the catalog's leader by name.

By reading only: `PUT /v1/sources` gets a second try after 200 ms, but has no tag. A try that a paused node delivers late can therefore set offsets or a note again, after a later change.
