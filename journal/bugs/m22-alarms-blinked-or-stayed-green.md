# M22: alarms blinked, stayed on, or stayed green, and `status` took silence for refusal

**Found by** a model-driven session in Chromium, and a model-written script that cut a depot's line.

Most of these showed "not known" as something else: as no, as nought, or as well.

| how it showed | cause | fix |
| --- | --- | --- |
| `status` listed a cut-off depot under "taking no facts", while it took them | `/v1/fleet` set `takes_facts` to false for a silent site | It gives `silent`, and leaves `takes_facts` out. `status` says "not heard from", and still exits with 1 |
| The quorum's alarm showed for 3 s in every 16 | The refusal was the query's error, which the library clears at the next call if it has no data. Each call was tried three times | The refusal is the query's result |
| With both twins dead, or a silent depot and no answer pending, Watch said "live" and the list "no depot" | Both asked only for whom a pending answer waits | One function also looks at the twins and at silent and refusing depots. A failed call is "not known" |
| A written-off depot kept "Scans are refused" | The false `takes_facts` again, and a write-off did not count as retired | Operate leaves it out of its alarms and totals |
| After a write-off, Ask asked for a `since` and had no field | Only Deploy had one | The field appears with the advice. The refusal gives its times as dates |
| "Closed facts 0" with no twin, "It is it has heard", raw text about `If-Match`, a verdict that outlived its row, a future version "running", a filter lost on reload, a clipped badge | Each its own | Each is mended. Answers and seals show their version, and whether they caught up |

**What is left.** A reader may not see the fleet, so a silent depot is named to a reader only while an answer waits for it.
The fleet's view does not say which depots a program needs, so the notice says that its progress *may* stand still.

**Tests.** `faults.test.ts` kills a depot, writes it off, and kills both twins of a shard, on a real fleet. It waits for states, and times nothing. `StatusTest` has the silent site.
