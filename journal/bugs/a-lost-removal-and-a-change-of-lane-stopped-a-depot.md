# A lost removal and a change of lane cut a depot off from the catalog

**Found by** the simulator, seed 20700073: after the voters went back to old disks, no new program made progress.

**Cause.** One depot had heard of a program's removal, which the catalog then lost. The depot refuses news that brings a dropped id back, and `ForkRepair` gives such runs new ids.
But this program was changing its priority, and its run in the former lane kept its id. That run ends once its successor has caught up, which needed the depot.

**Fix.** `ForkRepair` ends a refused run in a former lane. With that it has a cure for every kind of run that a node can refuse. The successor gives all that is owed, so only the overlap is given up.

**Test.** `ReusedIdTest.aLostRemovalHealsThoughTheProgramWasChangingItsLane`, with a mutant.
