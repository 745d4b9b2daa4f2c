# M14: sound questions were refused

**Found by** independent, model-written tests of everyday use, of changes, of the planner and of access.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Once facts had expired through a full hour, an hourly count "reads all facts" | The search for a start took 12 steps, each a multiple of the shortfall, which was 1 ms | Steps grow until one will do, and are then halved back | `WhereQuestionsBeginTest` |
| A chain of 3,500 relations was "a defect in Tallymark" | `ExactStamps` recursed for each | Beyond 400 it shows nothing, which is its safe side | `ReportsIT` |
