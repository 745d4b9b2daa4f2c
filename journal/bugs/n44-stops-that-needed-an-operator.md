# N44: stops that needed an operator

**Found by** a model-written review of the project's records.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After the voters went back to old disks, an addition to the schema stopped a silent depot's column for good | That looked like an ordinary restart, after which nobody waits | A node waits for every open depot unless its own disk is known not to have gone back | `LostAdditionTest.butItDoesAfterTheVotersWentBackToOldDisks` |
| A depot that had a lost change never started a program, if any site was written off | `ForkRepair` gave up for all programs | That test is deleted. The catalog already refuses a run that would lack facts | `ReusedIdTest.alsoAfterAWriteOffThatTheProgramHasAccepted` |
| A node that was away during its removal ran on | It was told ten times, and then forgotten | It is told again whenever it names its version | `CatalogTest.aNodeThatWasAwayDuringItsRemovalHearsOfItLater` |
| `up --host` for a second host stopped a moved node | The directory remembered only the last host | It remembers all | `MoveFilesTest` |
| A retired site outgrew its backup | It logged an empty state for each program, and the catalog keeps 32 KiB of such entries | One entry serves every program | `RestoredSiteTest.howeverManyProgramsKeptStateThere` |

**Cost.** If the voters have started while some node was silent, and the machine that is asked has rebooted then or since, the next addition to the schema needs a reply from every open depot.

**What is left.**

- A depot that has left and is off is not waited for, and nothing cures a depot that holds another addition.
- A program whose own facts are expired or written off cannot be given a new id, so [the depot gives way](n44-a-depot-took-no-news-after-a-lost-change.md).
- No depot can join after the last, [for a reason that stands](k28-k29-limits-that-stay.md). `depot add` now says so at once, where it used to succeed.
- [Four other waits](n44-waits-that-guard-a-last-copy.md) each guard the last copy of something.
