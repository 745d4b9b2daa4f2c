# D33: empty and old sites passed for whole ones

**Found by** a model-written reading of the known issues. Each of the three took the lack of evidence for evidence.

## A site that was installed afresh began an empty log

**Cause.** On several hosts, a host's first `up` gave its nodes the founding permit. A host that is installed afresh has a first `up` too. If the catalog was lost as well, or rolled back, nothing else spoke against a new log.

**Fix.** `config/` permits nothing. `configure` and `depot add` issue a `FoundingTicket` for each new node, which travels in `keys/HOST` and is good for a day. After that it takes `up --found`. Either works once on a host.

| option | why not |
| --- | --- |
| Always demand `up --found` | Every script that installs hosts would then have it, and use it for a reinstallation too. It also breaks each documented way to found a fleet |
| A ticket that does not lapse | The runbook copies `keys/HOST` again for a new machine |
| The founder's machine withdraws the ticket once the site has served | No command need ever run there again |

**Within that day** the tickets still work. We first called that unknowable, which was wrong: in `NewSiteTest.norIfTheCatalogWasRolledBackToBeforeTheyFirstServed` the spare knows, and the members gave it only 2 s to say so.
Now founders with a silent spare count as moved machines, for which the catalog must show that it lost nothing. So a first site of a fleet waits for its spare, once, and a site that is added to a whole catalog does not.
`aNewSiteServesWhileItsSpareIsDown` asked for the opposite in a state that no running node can tell from that test's. It is now asked of an added site.

**What is left.** All machines of the site are installed afresh within the day, and every tally node too, or rolled back, and no node that runs has a later catalog. Each running node then has the bytes that it had at the founding, and gets the same messages. So a rule that refuses this refuses the founding.
Only a further step could differ: a command on the founder's machine, which remembers that it ran. That would break the released way to found a fleet, for a case in which every program, answer and fact of the site is gone already.

**Test.** `PermitFileTest`: `norDoesThatOfAnyOtherWithoutTheTicketsOfThatFleet` and the one after it.

## A site that was rolled back served while the tally node that knew was down

**Cause.** A log with no mark passed on the word of the first twin. That twin may have been down during the part that was lost.

**Fix.** If neither host vouches for its store, as after two reboots, the site waits for every tally node that it or any of them knows of. It gives that up only while it hears none of them.
Our first plan asked the host at each start. But the host vouches again once the catalog has answered, so restarting the processes would have ended the wait. The doubt is therefore on disk.

| option | why not |
| --- | --- |
| Wait for all after any restart of both processes | A host knows when its store cannot have gone back, and upgrades and crashes are far more common than reboots |
| Demand a fresh catalog, to learn of every tally node (built) | Facts must go on without a quorum, and `ChangesAfterRestartTest` failed. The replies now carry the list |
| Wait for a majority | One twin alone can have seen the lost part. `reboot.pml` shows it |
| Wait only for the present twins | The silent twin is replaced after 20 s, and still is the one that knows |
| Wait also while no tally node answers | That is a site which is cut off, and must take facts. `rolledBackMachinesAcknowledgeNothingWhileEveryTallyNodeIsDown` stays an expected failure |

**One dead tally node.** At first that stopped any site that had a power cut. Now the owner's reports carry the length that is committed, and a tally node that has run without a break since such a report says so.
It has then been told whatever any other node saw later, since twins tell all nodes before their answers leave. If the log is that long, one silent node is left out. A node that has restarted, or whose timer came 1 s late, does not count.
The reports first carried the digest too, which depends on private values, and `PrivateWireTest` caught that.

| option | why not |
| --- | --- |
| Leave out one silent node always | The others may have been down while it served: `BROKEN_MAJORITY` in the model |
| Take facts, but do not close | Every alert then waits for the dead node, and the facts go into a forked log |
| Let no tally node answer from what it alone has seen | Closes the last gap, but a lone twin must serve, and cannot tell dead peers from cut-off ones |

The gap that stays is in the guarantees: the site and one tally node were cut off from all the others, the site is rolled back to before that, and the node dies. The others then see just what a power cut and a dead node show.

**Cost.** A site that reboots while one tally node is dead and all others restart, or while two are dead, takes no facts until that is mended. Its health names the nodes.
`RowImportTest` relied on the opposite, by chance: its stored disks counted as rebooted, and it keeps one twin unplugged. Its site now counts as only restarted.

**Tests.** Nine in `RestoredSiteTest`, from `rolledBackMachinesWaitForTheOnlyTallyNodeThatKnowsBetter` on, with seven mutants, and `RebootModelTest`, which breaks the model in seven ways.
The evidence on a store's age is now weighed in one place, `StoreWitness.judge`, which changes nothing and gives a `StoreAge`. Before, it was spread over the steps that also wrote the witness.

## A store with no stamp was adopted

**Cause.** At its upgrade a node took any such store, unless `run/` named another one.

**Fix.** It takes one only if `run/` names that very store, or after `restore --adopt`. The archives of `StoredFleetsIT` have no `run/`, so it now takes that step for formats before 8.

**Tests.** `StoreOwnerTest.norAnothersIfItHasLostTheRecordOfItsLastRun`, which had been an expected failure, and `StoredFleetsIT.aStoreWithNoStampIsRefusedWhereTheHostHasNoRecordOfIt`.
