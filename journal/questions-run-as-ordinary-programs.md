# Questions and explanations run as ordinary programs

## The problem
An analyst could only deploy a program and watch it. There was no way to ask about the past once, or to see why a row was an alert, or was not.
Both must keep to `private`, put blinded values on the ledger, cost nothing until they are used, and work for any program.

## Options
| option | why not |
| --- | --- |
| Record provenance with each answer | It costs every program memory and bytes from the depots, and says nothing about an absent row. Not built |
| Read the twins' arrangements | They hold only the columns and the window that rules need, so an old alert has no facts there. Not built |
| Fetch the facts that may matter, and evaluate them at one node | A private join cannot be repeated off its depot, a large count cannot be fetched, and every fetched parcel would be disclosed. It is also a second evaluator. Not built |
| Ask `waiting` about a copy of the program with the row's constants | `waiting` may name a depot too many, and cannot tell "refuted" from "no candidate". Not built |
| **Write small programs, and run them as any other** | Chosen. The compiler's checks, quotas, recovery and disclosure all apply. The price is a trip through the catalog for each level of the tree |

## How `ask` knows that it is complete
It ends at a `progress`. The default time comes from asking each depot's owner where its log ends. Our first idea was the closes that the twins have heard,
but a twin with no program is sent no seals, and any twin can be behind a close that the caller has just had acknowledged.

## How a probe knows that it is complete
`progress` speaks only of facts up to the closes. But a scan beyond every close refutes a candidate at once, and `why` is most wanted when a depot is silent and `progress` stands still.

We considered letting twins treat a probe's depots as closed for ever. Facts that came later would then have broken the promise of that cut. Instead `Drain` asks the twins, a stage at a time, whether they have worked through
given positions in the logs and in each other's outboxes. It keeps nothing, and begins again if a node goes away.

## How a verdict is found
One probe has, for each rule, its candidates (the positive part), the candidates with a witness, and those whose aggregates fail. The node only takes the difference, and evaluates the analyzer's needs against the depots' closes.
A refutation is always a derived row, never the absence of one. In a first sketch, "its need is met and it has no answer" counted as refuted. A fact that arrived as the probe ended would have made that wrong.

## What the random programs found
`RandomQuestionsTest` stops a random history part of the way, and holds each verdict to the oracle. In its first 1,200 seeds, 4 of 3,475 verdicts were wrong, all for one reason.
A probe leaves out the head, so `n = count : { … }` became a threshold that streams, while the program itself waited for `n`. The candidate had "passed" and was then forgotten, which gave "no candidate" for a row that was waiting.

The same test of `ask` found a program whose tick the compiler refused once the rules had bounds for the question's end. A program that has been accepted is now not checked for that again.

## Measured
Four depots with 2 million scans in all, blinded parcels and three tally nodes, on eight cores of a machine with a load of about 80. A script made the calls through the Python package, after one warming call.
`missing` ran in the critical lane, and its wait is from sending the closes to the alert.

| | calls | median | slowest |
| --- | --- | --- | --- |
| `ask` where one parcel is, one after another | 15 | 0.20 s | 0.25 s |
| the same, a hundred at once | 100 | 2.3 s | 2.4 s |
| `why` for a refuted parcel, which takes two probes | 8 | 1.04 s | 1.10 s |
| the wait of `missing`, alone | 102 | 13 ms | 24 ms |
| the same, beside the hundred | 42 | 14 ms | 71 ms |

So the target of 1 s is missed for `why`, and for questions that come together. The hundred probably wait out the 2 s for which a burst of deploys is gathered into one pass, but we did not confirm that.
`why` took 1.7 s while a probe had the parcel as an equation. The planner gave that filter to only one of two atoms, so the other read every scan.

For 30 s, 24 clients asked both kinds of question while a tally node was killed and a depot's owner was paused for 6 s. All 462 replies were as expected, and no question was left on a twin.
