# K33: `why` disclosed more than it showed

**How it showed.** An explanation that showed 25 parcels had 200 disclosed, and charged to its caller's cap.

**Cause.** A probe is a program, and twins have every answer of a program disclosed.

**Fix.** A probe's answers keep their tokens. The verdict is found on those, and the asking node has only the rows disclosed that it will show (`HiddenValues`).

**Test.** `LesserPromisesTest`, `WhyDisclosesTest` and its mutant.

**Cost.** A round trip to a depot for each part of the tree that shows new values, and 503 if no depot replies in 5 s. The rows of a sample are chosen by the order of their tokens.
Some more are still disclosed: bindings that turn out to be circular, and all candidates if one variable holds both tokens and open values. A twin of an earlier build discloses all, as before.
