# N52: a lookup at one depot needed all of them

**What happened.** A question named `d000` by a constant. While `d001` was cut off it got 503, and was told that its answers might be among that depot's facts.

**Cause.** Each *answer* waited only for its need, but the *question* ended at the time that every depot had closed, and asked them all for it.

**Fix.** `NamedDepots` takes the depots from the needs of the outputs, and works out groups on each set of tables. The poll asks only those, and the question [ends by their closes](../questions-go-on-beside-a-silent-depot.md).
A name that has not joined, or an empty group, still stands for every depot (I7).

**Test.** `QuestionsBesideASilentDepotTest`, as lookups and as deployed questions.
