# A reference's source read changes twice

**Found by** model-written reviews of the fixes of [D37](d37-a-retry-undid-a-later-change.md) and D38, from the code.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Kafka rewrote a partition under the same leader epoch, as after a rollback. Old changes were applied again, over later ones | Where no epoch says where the new records begin, the source went back to its last matching checksum, as it does for facts | It stops, unless no record lies between that checksum and the first that differs. The remedy is a reset and a snapshot | `UncleanElectionTest` |
| After an office had begun anew, a reset of one partition let the others be read from 0, over the snapshot | `requireNoReplayOverSnapshot` judged the topic as a whole | It judges each partition of which Kafka has a commit | `KafkaReferenceIT` |

| option for the first | why not |
| --- | --- |
| A checksum of every record | A rollback can take hours of them, and the offsets must fit one entry of the log |
| A running checksum of each stretch | It says that a stretch differs, and not where |
| Take a record for new if its timestamp is | Producers set those, and a machine that is rolled back may have its old clock too. A wrong guess loses a change in silence |

**What is left.** If the rewritten log is shorter than the lost one when its epoch ends, it looks just like an unclean election, and its new records are skipped. That takes a rollback and a change of leader while the source is not looking. It has no test that could pass, since the source is shown the very same things.

A later attempt found no cheap way either. To stop wherever no checksum covers the end of the reign would stop at nearly every unclean election. A checksum of each of the last thousand records adds kilobytes for each partition to every delivery, and still leaves deeper rollbacks. What would do is a receipt at the office for each record, and a stop once those have expired. That was not built.

**Cost.** A rollback of Kafka now needs the operator, also if no key changed twice. So does an old leader that comes back with a longer log. `itSkipsNoNewRecordWhereNoEpochTellsThemApart` allowed repeats, and has given way to a test that allows none.
