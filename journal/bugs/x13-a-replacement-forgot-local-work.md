# X13: a replacement, or its dry run, forgot `local_work=depots`

**Found by** an independent, model-written test of what leaves a depot.

**How it showed.** A join within one depot was deployed with `local_work=depots`. Shortening its window sent all 201,000 customers off site. So did `programs compare` alone.

**Cause.** A replacement kept the place of the work only if the text was the same. Questions, which `compare` and `why` run, always let the estimates choose.

**Fix.** A replacement or a restore keeps the place, unless the call names another. A question can be `about` a program, as those of `compare` are, and the probes of `why` always are.
If that program works at the depots, so do they. They then take no lookup that follows links for a join at the depot, since the linking values would leave.

We first meant to store whether the author had chosen. But stored programs do not say, and a repeated deploy with `local_work=depots` changes nothing in the catalog. Keeping the place whoever chose it is safe for both, and is what the manual said.

**Test.** `StartIT#thePlaceOfTheWorkLastsThroughAReplacementAndARestore` and `WhatQuestionsSendTest#aDryRunWorksWhereItsProgramDoes`.

**A regression, and its fix.** That pinned programs whose authors had named nothing. An independent, model-written test edited a plain filter into a large local join, which was then suspended at the depots.
So the catalog now stores the fleet's choice as `LEFT_AT_DEPOTS`, which binds no edit and no dry run. A repeated deploy that names the depots for such a program gets 409, since it would change nothing. The same test of `StartIT` shows both.

**Cost.** Programs from formats 7 and before do not say who chose, and stay bound. Their authors give `local_work=shards`.
