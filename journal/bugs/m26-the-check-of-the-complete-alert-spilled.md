# M26: the benchmark's check of the complete alert spilled 50 GB

**Found by** an independent, model-written test of the limits, at 100 million facts and 6 depots.

**Cause.** The benchmark's sample has some whole journeys, and all facts of one depot. Each query ran over both. That depot's other parcels lack their scans elsewhere, so nearly all of them seemed lost, and were joined with their containers and the calendar. The examiner then threw those rows away, since the sample does not decide them.
With 6 depots that one depot has 18 million scans. With 600 it has 3 million, and the query gave a million needless rows in 11 s.

**A wrong guess** was the join with the calendar, which meets a year of rows for each depot. Working out the day first made the query three times as fast at 600 depots, and it still overran 3 GB of files at 6.

**Fix.** The ledger says which facts are of a sampled journey, and only a program whose answers are about a depot sees the others. DuckDB gets 8 GB of memory and 16 of files.

**Test.** `ExaminerTest.onlyAnswersAboutADepotAreJudgedByItsOtherParcels`.
