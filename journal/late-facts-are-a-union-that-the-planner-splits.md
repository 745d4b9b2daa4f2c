# Late facts are a union of two streams, which the planner splits

A delivery that was uploaded 9 s late was refused. If it was kept, its parcel was still reported missing. An analyst could write the union of `scan` and `scan_late` by hand,
but the program then kept its own copy of the stream.

## Options

| | for | against |
| --- | --- | --- |
| A view stream: late rows go into the arrangement of `scan`, and a program sees the close `min(scan, scan_late - L)` | every plan and operator stays as it is | each program has its own L, so cuts, stamps, needs, seals, look-backs and versions all need a second case. Not built |
| The union, as ordinary rules | the analyses of needs, stamps and versions apply unchanged | the union is one relation, which no sift can search |
| **The union for the analyses, and its two parts for the plan** | the punctual half is the plain plan, with the same sifts | a rule with k such atoms has 2^k copies, and an aggregate cannot be split |

`LateUnions` writes the two rules. `SplitLateUnions` copies a rule for each choice of parts, up to eight, and makes a negation one for each part.

- Only the last of those negations waits for the whole need. The first is decided at T, and not at T + L, so punctual rows are kept no longer than before.
- The late rule says `at <= recorded`, which holds of every stamp. Without it, a start gives `scan_late` no look-back, and its rows are never spent. `eval` drops that test, since a file may hold any stamp.
- Late candidates lie in the order of `recorded`, but their need is in terms of `at`. `at >= recorded - L` turns that into a delay of the window less L: 18 hours for `missing`.
- A lateness is stored nowhere. It follows from a program's text and its revision of the schema, which resumes and new tables keep already. That is why the schema's `late` can be added, but not changed.
- A depot stores each kept fact's stamp under its key. Judged by the time of day, the retry of a fact that counts would be called too late.

## Cost

`lab/checks/campaigns/late_scans_campaign.py . SEED --parcels N`, beside the same with `--punctual`. Both ran at once on eight loaded cores: four depots, two tally nodes, blinding and syncs on.
A tenth of the scans are up to 6 hours late. The figures are CPU-seconds for the last three of five days, and every answer equalled the model's.

| facts | plain: depots + tally nodes | `.late scan 6h` | ratio |
| ---: | ---: | ---: | ---: |
| 2.3 million | 55.7 + 52.3 | 62.5 + 63.5 | 1.17 |
| 5.0 million | 51.4 + 54.4 | 64.5 + 63.4 | 1.21 |
| 5.0 million | 57.5 + 64.9 | 71.3 + 72.2 | 1.17 |

The floor is near 1: the same rows, and one more search for a tenth of them. At this size, closes and the JVM's compiler are much of both sides, so the ratio at full size may be higher. We did not measure that.
The split was not measured against the unsplit union. Planning a program with a lateness takes two to seven times the steps.

## What still costs more

We planned 97 programs of the benchmark and the examples with and without `late 6h`. None was refused. These lose an operator, and their rows go through the engine:

| operator | programs | what would mend it |
| --- | --- | --- |
| the count of distinct keys in a window | 5 | count the punctual rows as before, and add the late rows whose key has no punctual row in the group |
| steps that are recomputed from one key's rows | 1 | recompute from two arrangements |
| a wait until each candidate's own deadline | 1 | a sift order over two arrangements |

Two counts cannot simply be added. Facts that differ only in a column which the program does not see are one row, and one of them may be late.

## Checks, and what they found

The oracle adds the late facts to `scan` as data, and has no rule for them. Random programs with a lateness run against it for answers, stamps, starts, versions and `why`, and in the simulator from seed 60,000,000 on.
They have found no wrong answer. Comparing plans found two faults. `offsite` counted a row from its latest fact of one stream alone, which gave 14 of 300 random programs no bound; two still have none.
And a `.state` over the union kept the shared rows for ever. All these checks are model-written.
