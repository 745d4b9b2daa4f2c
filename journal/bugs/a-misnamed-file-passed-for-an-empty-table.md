# A misnamed file passed for an empty table

**Found by** an independent, model-written test of the clients and connectors, on real fleets.

**How it showed.** `eval` took a table that was saved as `exempt.csv` for empty, and gave a false row under a negation, with exit 0.

**Cause.** A relation with no `REL.facts` is empty, which is needed where a folder has only some of a schema's relations.

**Fix.** `FactFiles.exists` refuses if the folder has that relation's name with another usual ending, for the streams and tables that the program reads. A founding already warns of each missing table. A warning for every missing file was not chosen: it would come on most runs, and so be passed over.

**Test.** `EvalCommandTest.aFileWithAnotherEndingIsNotTakenForAnEmptyRelation`. **Cost.** None.
