# Rows with no fact were lost, or false, after a change

**Found by** an independent, model-written test of changes to running programs.

**How it showed.** A replaced timetable raised 57 false alerts. A replaced table alerted on cancelled orders, and on a new holiday. An added condition dropped 20 of 20 open alerts. An edit or a table that brought a deadline into the past lost its alert.

**Cause.** Three estimates said what the old version keeps, and none had a safe side: the least and greatest delay of a whole output, a comparison of two tables within one rule by subject alone, and one more window for each tick that a changed table filters. The oracle took their results as inputs.

**Fix.** One comparison replaces the three. `Candidates` evaluates each version's own text and tables, which gives rows and deadlines. `DeadlinePairs` pairs them off, and the division stores those that went from open to past. `KeptDeadlines` writes that list into the old version's rules.
If the new rules rest on facts and the old ones on none, the output gets no clock. What cannot be listed is refused. [A later design](../a-change-stops-the-old-version.md) has replaced these rules.

We considered pairing in Datalog, inside the old run, which needs no stored list. But after an edit that run would need the next text, perhaps under another schema. Pairing by counts alone fails on a table that drops its oldest row each day, and pairing the nearest fails on a shift of over half a day. Our first version took the nearest, which was a guess.
Now a deadline has moved only if both readings say so. Otherwise the change is refused, and `handover=false` accepts the loss, also for a table. A holiday is told from a move by listing the deadlines again without the negated tables.
The new check also found the reverse of the added condition: an edit from a wait after each pickup to a listed deadline dropped the open pickups. Such an output is now divided at the change itself.

**What is not proved.** Tables have no keys. A daily timetable that is moved by 23 hours and also drops a day looks just like one that is moved by an hour the other way, and is read so. Recurring ticks are compared for eight days or one window around the change, and less if they are very many.

**Stored programs.** A plan of format 7 that compares two tables goes on as it is, and a resume keeps it. The next change lists its deadlines and plans it again.

**Tests.** `ChangesAgainstEachAloneTest` takes nothing from a division: it runs each text and table alone. `PassedOverTest` had the faulty rule of subjects as its model. Its new model also names every row exactly: a parcel keeps as many open deadlines as it has gained in the past and lost while open.
The oracle `Tenure` now lets a listed deadline that a tick times be kept, and the simulator lets an output lack a clock if the old version derives it from no fact. The fix needs both, and the new check judges both without them.

The simulator accepts the two refusals of rows with no fact without judging them.

With `-Dtallymark.cases=5200` the check passes 10,195 changes. Of those, 237 were refused, all because a timetable or a daily tick could be paired in two ways. `OrdinaryChangesTest` has no example or recipe refused.

**Cost.** Each change of such a program evaluates both versions' tables, as does a question for each table that it spans. We did not measure that. A division stores up to 1,000 entries for each output.
