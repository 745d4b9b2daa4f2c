# Edits were refused for facts that they did not need

**Found by** the long check `changes`: 7 of 500 chains with expiry, from seed 100000.

| how it showed | cause | fix |
| --- | --- | --- |
| An edit of a reader of listed deadlines got 422, if the list still had a row from before the facts that are kept (seeds 100050, 100121, 100173, 100203, 100214) | A catch-up that takes waits over guards only the clocks of its facts. A rule that rests on no fact counted as one of a single fact, and so had no guard at all | Its windows get guards, as in any other catch-up. The reply warns that such rows do not catch up |
| Under a lateness, an edit from `due` to a fixed wait got 422 while a wait was open (100206 and 100214 of the far deadlines) | The planner splits a bounded negation into one for punctual and one for late facts, and `TakeOver` can hand a wait only to a single step | A catch-up that takes waits over keeps its negations whole |

The first had been put down to the lateness, but three of its five seeds fail without one in the new text.
No open wait is dropped by the new guard: if an old listed wait is open and reads expired facts, `forTakingOver` finds no guards, and the change is refused as before.

We did not teach `TakeOver` chains of steps. Only a catch-up can take a wait with a bounded rule, and it is short, so the faster plan is worth little there.

**Tests.** `WaitsOnExpiredFactsTest.aListWithRowsFromBeforeTheFactsThatAreKeptIsEdited` and `theyCatchUpIfAReaderWithALatenessIsGivenAFixedWait`. The checker is unchanged.

**Cost.** Such a catch-up keeps a copy of the union of punctual and late witnesses while it runs. Not timed.
