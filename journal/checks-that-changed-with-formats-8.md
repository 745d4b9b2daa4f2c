# Checks that changed with the fixes of formats 8

Second, model-written readings found these weaker than at ef2f88da. Each still needs a replacement that is as strict.

| check | what it now lets pass |
| --- | --- |
| `Tenure.mayGive` | any row of a tick up to the product's own `lastDeadline` |
| `Tenure.forRow` | whatever edge of a window the product chooses |
| `VersionModels` | any clock for an output of tables alone |
| `PassedOverTest` | refused changes. Its model also copies the product's rule of counting |
| `SlidingWindowStampsTest` | two cases now expect the new version's rows, so they no longer show that the old one delivers what it holds |
| the mutant of a reused flow | the seeds miss it, and only its own test catches it |

The new `ChangesAgainstEachAloneTest` excuses one kind of loss, and never takes a window from a table that changes. It passed 10,195 changes, and an independent test on real processes then found seven faults in half an hour. Its families of programs are too few.

These have had no second reading: six mutants that now also take out a second guard, a pause in `LostPairChangeTest` without which its mutant survived, and the bound of `WhatWhySendsTest`.
