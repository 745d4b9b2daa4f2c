# The Kafka source believed a leader that had been deposed

**Found by** a tester of the clients and connectors.

**How it showed.** A partition's leader lost its link to Kafka's controller, and clients could still reach it. Kafka elected another, and a punctual producer moved there. The source read nothing more, closed all the same, and 70 to 107 false final alerts followed, in three runs of four.

**Cause.** Such a broker does not step down. The source asked it alone where the partition ended, and had read that far.

**Fix.** `LeaderLogs` asks every replica in sync, and the furthest end counts. A successor is always one of those, unless the topic allows unclean elections. The consumer also looks for new leaders every 10 s, and the source warns when Kafka holds its closes up.

**Test.** `LeaderLogsTest`, which fails if only the leader is asked. On three real brokers the tester's two cases no longer close over any scan.

**Cost.** The source asks each broker that has a replica, twice a second. While the deposed broker stays cut off and runs on, closes stand still, and the source may read nothing. So the tester's script, which demands closes meanwhile, ends with no result. A copy of it demands them once the link is back, and held in both cases.
