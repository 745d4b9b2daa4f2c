# Checks that changed with the fixes of formats 8

Second, model-written readings found these weaker than at ef2f88da. Each still needs a replacement that is as strict.

| check | what it now lets pass |
| --- | --- |
| the mutant of a reused flow | the seeds miss it, and only its own test catches it |

The checks of the cut between versions [have been replaced](bugs/w32-w34-rows-that-were-open-at-a-change.md#the-checks).

These have had no second reading: six mutants that now also take out a second guard, a pause in `LostPairChangeTest` without which its mutant survived, and the bound of `WhatWhySendsTest`.
