# An added column made a running sum short

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** The operator added the column `item`, and a parcel was charged two items of 50 at one time. The seal counted two facts, and the running sum gave 50. A question gave 100.

**Cause.** A program [reads facts by the schema that it was deployed under](../a-schema-grows-without-rewriting-a-fact.md), as a set. To tell such facts apart is the usual reason to add a column.

| option | why not, or why |
| --- | --- |
| let the old plan go by a fact's whole identity | its tables and its saved state have no such column |
| refuse the addition, or suspend those programs | most columns tell no facts apart, and a total over all history could never go on |
| **give each such program a new version** | the machinery for changes keeps one total for each key, and nothing stops |

**Fix.** `OutgrownCounts` checks each program's text under both revisions. If its aggregates range over more columns now, it gets a new version with the same text. The reply warns of each that cannot have one, or that would also get another lateness or other outputs.
To send the same schema again repeats this step, also for an addition that an earlier build has made.

**The first fix left a gap.** It made the addition, and then one version after another. A total that became final in between was still short, and with a tally node down that lasted until somebody sent the schema again. Now one change of the catalog brings the revision and all the versions, as it does for a table (`NewColumns`).
That was not enough: the old version went on up to the change, and a depot that was behind could still take new facts for those times. So it stops at its progress, and the new one catches up from there.

**Tests.** Four cases in `SchemaGrowthTest`, and two mutants.

**Cost.** An addition that such a program needs gets 503 while a tally node is silent. The totals between that program's progress and the change are marked `catch_up`.

## It came back in five forms

Two independent, model-written tests, of the clients and of the operator's tools, found the first four. The survey had looked once, and only at each program's newest text.

| form | fix |
| --- | --- |
| `restore` brought back a version with its old revision | Any replacement takes the newest revision if its text counts more under it |
| A replacement was scheduled, and only the version in force counted the stream | The survey looks at every version that has answers left to give |
| A sum was deployed while the addition was under way | The catalog refuses a deploy or a replacement that an addition has overtaken, and the call tries again. The addition looks again at those that came before it |
| A question was waiting for its end | It fails, as for a new table, and says to ask again |
| A program could have no new version, and the reply only warned | The addition gets 422, unless the caller gives `handover=false` |

That second look at first failed on real processes alone: it went on with the caller's `If-Match`, which the addition itself had made stale.

We weighed refusing the addition whenever a program has come since the survey, as a table is. With ten deploys a minute and a thousand programs to plan, it would seldom pass.

The clients also gave the call only the 10 s of an ordinary one, although it now plans programs, so with some dozens of sums on busy cores it never passed.

**Tests.** Five cases in `SchemaGrowthTest` and one in `QuestionsOfAddedStreamsTest`, each with a mutant. The long check `depot-model` had failed since the first fix, because its model still counted such facts once. It now counts every fact.

## The last gap

A program that came just before the addition had its new version a moment after it, so a total that became final in between could be short. The author of the second fix saw that by reading.

**Fix.** The catalog now refuses an addition that has overlooked a program whose text may count rows, as it does a table. The second look after the addition is gone. We had turned that down for fear that an addition would seldom pass. So the survey runs once more just before the proposal, on the newcomers alone, and only one that needs a version has the planning begin again.

That fear was right all the same. The finder's script deploys a sum every few tenths of a second, and the addition got 503 for half a minute. So an addition that has been overtaken once puts a fence with no programs into the catalog (`DeployPause`), and such deploys give way until it is over.

**Test.** `SchemaGrowthTest.itHasItsVersionFromTheVeryMomentOfTheAddition` stops the world at the change of the catalog that brings the column. Three mutants.

**Cost.** While an addition that has been overtaken is under way, the deploy of a text that may count gets 503, and clients try again.
