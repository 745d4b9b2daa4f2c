# The Kafka sink never forgot a failure

**Found by** a model-written review, by reading. A test with a real broker then showed it.

**How it showed.** Kafka refused one record of a sink with two programs, and then took records again. Each new try of that program sent its answer and failed, so its cursor never moved.

**Cause.** All programs and all their tries shared one `Outlet`, which keeps its first failure.

**Fix.** Each try of each program has an `Outlet` of its own, over the one producer. Clearing the shared failure would have lost answers: one program's flush could take another's failure, and that one would then save its cursor.

**Test.** `KafkaLossIT#aSinkOfTwoProgramsGoesOnOnceKafkaTakesRecordsAgain`. At first it looked only for the answer, and passed without the fix.
