# An added column made a running sum short

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** The operator added the column `item`, and a parcel was charged two items of 50 at one time. The seal counted two facts, and the running sum gave 50. A question gave 100.

**Cause.** A program [reads facts by the schema that it was deployed under](../a-schema-grows-without-rewriting-a-fact.md), as a set. To tell such facts apart is the usual reason to add a column.

| option | why not, or why |
| --- | --- |
| let the old plan go by a fact's whole identity | its tables and its saved state have no such column |
| refuse the addition, or suspend those programs | most columns tell no facts apart, and a total over all history could never go on |
| **give each such program a new version** | the machinery for changes keeps one total for each key, and nothing stops |

**Fix.** After an addition, and before its reply, `OutgrownCounts` checks each program's text under both revisions. If its aggregates range over more columns now, it gets a new version with the same text. The reply warns of each that cannot have one, or that would also get another lateness or other outputs.
To send the same schema again repeats this step, also for an addition that an earlier build has made.

**Test.** Two cases in `SchemaGrowthTest`, and a mutant.

**Cost.** One change for each such program, one after another. The reply comes after 15 s at most, and names those that are left.

**What is left.** A total that becomes final between the addition and its program's new version is still short, if scanners sent such facts that soon. So are the totals of the programs that the reply names.
