# M24: a tuple's seal got 410, and `versions` named the wrong table

**Found by** an independent, model-written test that held replies against a record of requests.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `current` listed a tuple whose seal got 410 | A seal expired by its stamp, and the insertion of a tuple that holds does not | The seals of a program with a state do not expire. Thinning always leaves a later close, so their evidence was there | `SealsOfTuplesTest` |
| A program that was deployed after a new table was listed with table 1 | The first version is from the beginning of time, when no later table was in force | It goes by the program's start | `ApplyIT` |

**Cost.** Such a program's seal gives evidence, and not 410, also when its answer has expired.
