# W47: the judge misread runs that were cut short

**Found by** `lab/checks/run.py` itself, at a load of 500 on 32 cores.

**How it showed.** Scenarios that ran out of time also flagged answers as missing, early or wrongly labeled. They passed at a lower load, which settled nothing.

**Cause.** We repeated it on ef2f88da with the same seed, six scenarios on five busy cores, and kept the records.

| flags | cause | evidence |
| --- | --- | --- |
| `roster` and `wall`: early, wrongly labeled | A table names a depot that joins later in the scenario. The run ended before that, and the judge demanded closes of a depot that did not exist | The same records have no flag once such a need counts as one of all depots |
| `versions`: missing, early, wrongly labeled | The judge learns where versions are divided only at the end, and of a change only from its reply | One run that we cut short after 110 s had 972 flags as its record stood then, and none once the replies and the list of versions were in |
| `questions`: a `why` with no fact | The fact's depot was unreachable, and the reply said so, and `incomplete` | The printed reply. It did not recur |
| `quotas`: a token that got no 200 | That token lives for 25 s | Inferred. It did not recur |

`growth` had flags of the second kind. They did not recur, so that cause is inferred too.

**Fix.** The product is unchanged. A run that is cut short now waits for its changes, and lists the versions, or says that it could not. It still fails for having been cut short.
A `why` may lack its fact only if it says `incomplete`, and every depot that has one is unreachable.
We also let an expired token make the run inconclusive. A second, model-written reading found that looser, so it is undone.
