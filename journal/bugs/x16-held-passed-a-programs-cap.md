# X16: `held` passed a program's cap

**Found by** an independent, model-written test of roles and caps.

**How it showed.** A program and its author were each capped at 10 values. A reader's `held` got 2,000 parcel numbers.

**Cause.** The fix of [X7](x7-why-used-up-a-programs-cap.md) took `held` and `why` off the program's cap, and put nothing in its place.

**Fix.** A program's cap implies a second one of the same size, on all questions about it: `held`, `why` and dry runs. It is derived in `Blinding.cap`, so caps that are stored already have it.

One cap for both would let a reader get an alert suspended, which was X7. Refusing every reader would stop dashboards under the most generous cap.

**Test.** `WhoseCapTest#questionsAboutAProgramShareOneAllowanceOfItsCapsSize`, with a mutant, and `WhatQuestionsSendTest#aDryRunIsBoundByItsProgramsCap`.

**Cost.** The ledgers can show twice a program's cap under its name. Once the questions have used their part, they are refused until the cap is raised.

**A regression, and its fix.** A dry run of a capped program now had that program's account, which other code took for the mark of a probe. An independent, model-written test had a table accepted behind a row that such a dry run had given, and its ticks were not limited.
`QuestionName.isProbe` is now the one test for a probe. See `QuestionBesideTableTest#noTableBeginsBehindARowOfACappedProgramsDryRun`.
