# The changed fault tests stand, but for four excuses and a deletion

The fixes since 1803a769 replaced, deleted or widened many tests. A model that wrote none of them read those changes, and asked of each whether the old test was wrong or stale, and whether the new one is as strict.
It then tried to break [the Kafka source's new offsets](a-sources-offsets-live-in-the-depots-log.md) on real processes, and found one silent loss.

## Made strict again

| check | how it was too loose | now |
| --- | --- | --- |
| The simulator's `Operator` | It asked the product's `MissingFacts` whether a refusal was right, so a hole that was too large would have excused itself | `Cluster.readsWrittenOffFacts` goes by the closes that the simulator recorded, and excuses no program that came after the write-off |
| `NewVersions` | Any refusal that named a written-off site passed | The look-back that it states must reach those closes |
| The removal of stranded programs | Any program that stayed suspended for 15 s was removed, so a broken cure would have passed | It must be unable to go on from its saved `progress` |
| The promise check | It accepted "written off" for any change or question, even a deletion | As before, only for a priority. Its one scenario with a write-off makes no other such call |
| `StartAfterTableTest.theyComeToAProgramThatAnEarlierBuildPlanned` | This known bug was deleted, because its set-up was thought impossible now | It is back, as a known bug. The program gets one of its four rows |

The 120 seeds of `DrillsTest` pass. So do the 202 seeds from 10,000,000 to 10,000,399 that draw a lost site, of which 114 wrote one off.
Only 10,000,163 strands programs, so `DrillsTest` never gets there, and `WriteOffPastTest` is the cure's real guard. No mutant has been tried against the narrower checks.

Two things are still taken from the product: the analyzer's look-back, and the time at which a rebuilt run announces `expired`. A stranded program with no saved progress is still excused.

## The other verdicts

| test | was the old one wrong or stale? | is the new one as strict? |
| --- | --- | --- |
| `OldDiskAfterRestoreTest` | Stale. Six cases healed by terms, marks or commits, which prove nothing after a rollback. One test asserted the bug | On safety, stricter: both logs must be whole, and the alerts exact. **Those six cases now need an operator.** New cases demand healing unaided where ancestry decides |
| `NameGuardTest`, the moved node | Wrong. It made no move, so its old machine had seen only what a voter sees that must serve | Yes: the name must wait. That the old machine is then shut out rests on `MovesTest`, and no test joins the two |
| `RestoredSiteTest` and `MovesTest`, two old machines | Wrong. They cannot be told from a site that is cut off | As strict as is possible: they stop at first contact, and keep what they took |
| `NewSiteTest`, `StoreWitnessTest` | Stale: permits replace the witness | Stricter. The simulator and the fleets of `checks/` accept each loss at once, so only scripted tests cover the wait |
| `WriteOffPastTest`, `WriteOffTest` | Wrong. One demanded a count of which no copy was left, and one asserted the contradiction | Stricter |
| `KafkaSourceIT`, the backlog | Wrong. It ignored its producer's failures | Yes, with the same 30,000 records and assertions. **The cause of its one failure is inferred, not proved.** It took 124 s, and a producer gives up after 120 s. A source that skipped records would still fail it |
| `KafkaLossIT`, another fleet's and an earlier build's offsets | Stale. The source no longer believes Kafka's offsets, so it has no reason to stop at them | Yes: the records before such a commit must be stored. Passing over deleted records after an upgrade is gone, and the source stops instead |
| `PausedSourceTest`, `SourceTopicsTest` | Stale | Yes, and on the real `Intake`. Neither old nor new had a reset: see below |
| `OlderBuildsTest`, `OlderVotersTest`, `OlderBuildsInFleetTest` and five mutants | Stale. Each needs an older node that is connected, and `Format.WIRE` is 4 alone | `TransportTest` and `RunningBuildTest` cover the refusal |
| `LateTryIT`, `CatalogTest`, `ClientTest` | Stale, or it asserted the return to a failed node | Yes. Each late try must now get 412 |
| `UnlikeVersionsTest`, `VersionModels`, `OwedRowsTest`, `VersionBoundariesTest`, `QuestionsAcrossTablesTest` | Stale by the new definition of versions. Two known bugs end by definition | Yes. The first two are stricter, since an oracle replaces the product's own word |
| `ReplacedRunawayTest` | Stale. An old version now decides its own candidates | **Narrower rules no longer cure a runaway** without `handover=false`. Three tests of that have no successor |
| `OutdatedPlansTest`, `UnsafePlansTest` | Stale. A plan from before 1803a769 never runs | On safety, yes. Such a program now waits or is suspended, where it used to run on |

The changed tests of `ingest`, the console and the analyzer's hand-over were not read line by line.

## Attempts on the Kafka source

Each had a real broker on loopback, one site, and `--closes marks`. The depot's facts were compared with all that Kafka had acknowledged. Each ran once, and the first five in turn on one fleet.

| attempt | result |
| --- | --- |
| Upgrade a fleet and source of 1803a769. Kafka has deleted read records, one partition has only marks, and two new sources start together | 300 of 300 facts |
| Pause both sources, restore an old backup, add two partitions, and wake both | 740 of 740 |
| Kill each member together with a source, while records flow | 6,060 of 6,060 |
| Run a source of 1803a769 at the new depot | it went on closing |
| Then run the new source again | 6,340 of 6,340, and none late |
| Back up, skip a bad record by a reset, and restore under the paused source | **It closed with 5 of 20 facts, and said nothing** |

**The cause.** A reset has no leader's epoch, which is stored as -1. `SourceOffset.covers` compared epochs first, so the backup's offset 5 in epoch 0 counted as further than the reset's 21.
A partition stayed open to this until its next fact. The changelog's upgrade step is such a reset too.

**The fix.** If the offset that a call relies on has no epoch, the offsets alone are compared. Asking Kafka for the epoch at each reset would cost another call, and offsets from older stores can lack one too.
In the same run the source now reads all 20 again, and stops at the bad record, since the backup is older than the reset. `LoggedSourcesTest` has the case, with a mutant.
