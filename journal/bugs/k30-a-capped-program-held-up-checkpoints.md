# K30: a capped program held up its twin's checkpoint

**Found by** the review of 08e68a77, in the project's own records.

**How it showed.** While the catalog was down, a twin with 2 MiB of one program's undisclosed answers stopped saving. That held up expiry and moves in its lane.

**Cause.** Such a program was given no more turns, and only a program at rest can be saved.

**Fix.** It gets turns again once a checkpoint has waited 10 s for it, and none of its answers has been disclosed for as long. The answers that the queue has no room for stay with the `Notary`, which weighs them, packs them and saves them.

**Test.** `LesserPromisesTest`, and `WaitingDisclosuresTest` for the answers and their progress, also across a restart.

**Cost.** Those answers count as the program's state, so a very long outage of the catalog can use up its room.

## Attempts to break it

On real processes, a capped program derived 60,000 answers while two of three tally nodes were down, and the third restarted. Every node had them all afterwards.
