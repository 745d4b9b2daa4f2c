# The office's pair discloses

**Problem.** A disclosure over a depot's line is a second round trip. [A survey](a-much-nearer-depot-discloses.md) found a near site, but only after five slow replies to each twin. And a far depot was still sent every token, whatever its line.

| option | verdict |
| --- | --- |
| Ask the near site alone, and a far one after a short wait | halves the counts against caps, but needs another timer, and a pause then costs that wait and a far trip |
| Ask the near site and a far one, as before | fills a thin line with replies that nobody reads |
| **Ask the near site's owner and its replica** | chosen. Either may fail at no cost while the other's reservation lasts. If both are silent, depots are asked after 250 ms |

The office counts as near until a survey shows that it is not. One quick reply in the last ten minutes outweighs a survey, which may have met a burst of the twin's own requests.
One thread now serves all lanes of the fleet, where each lane had its own two depots. So it takes alerts, probes and the ledger's messages first, and one other message in a turn. That order has no test, and was not timed under a backfill.

With no near site, two depots are still chosen by a hash, and one with a thin line is passed over only once it is 250 ms late.

**Test.** `NearestDisclosesTest`.

**Measured** once each, on eight cores of a machine whose load was about 60. The lines take 20 to 40 ms each way, and every checked answer was right. We did not run the old build beside it.

```sh
bin/tallymark bench --history=25 --programs=missing --depots=3 --office --line-delay=20-40 --attach=2 ...
```

| further options | alerts | p50 | p99, ms |
| --- | ---: | ---: | ---: |
| `--seed=9 --rate=400 --analysts=0 --warmup=10 --seconds=30 --incident=pause:t0@15+2` | 159 | 46.3 | 55.3 |
| `--seed=10 --rate=150 --spares=1 --analysts=200 --warmup=20 --seconds=40`, while a suite of tests shared the cores | 77 | 65.2 | 80.6 |

So a paused tally node cost a subscriber with two attachments nothing that shows. The second run misses the target of 60 ms, and does not say whether the programs or the other work are why. Its analysts' sealed answers had a p99 of 130 ms.
