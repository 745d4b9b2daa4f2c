# The Kafka source closes its depot

**Problem.** Under a wall clock a depot closes at now minus 5 s. With Kafka in front of it, any longer stop of the connector makes the
backlog late, and each of those scans is a false alert that is final. All options were reasoned, not measured.

| | |
| --- | --- |
| leave it, and keep late facts | the answers are wrong for the people who read them. It remains as `--closes none` |
| a lease by which the source holds the clock back | a new entry in the log and a new state to fail over. If the lease could run out, it would be a timeout that stands in for a close |
| require a manual clock of the whole fleet | real fleets are mixed |
| **a list of depots that do not close by themselves** | the closer is only a client of the log, so nothing else changes |

The list is configuration at each host. If only one member has it, the depot closes by the clock after a failover. The source checks only the member that answers.

**When to close.** Watermarks from the records' own clocks stall on an idle partition, and the usual cure is a timeout. Instead the source notes the
time, then asks where every partition ends, and closes behind that time once the depot has all up to those ends. An idle partition is simply at its end.
Producers that know better send marks.

Three traps, found by reading:
- A consumer that reads only committed records takes an open transaction for the end. The ends come from the admin client, which does not.
- Our first version took the least mark after the next poll. A partition made in between would have been left out. It is now taken with the survey.
- When a broker comes back, the source could close before the producers had handed over their buffers. Hence the grace.

**One process, not a consumer group.** A close speaks for all partitions, and a depot's rate fits one thread. Since the depot knows repeats, a second process is a standby with no election.

**Not Kafka Connect.** It would need a cluster of workers at each site, and its tasks each see only some partitions.

**Sinks send at least once.** A resumed subscription may repeat answers, so Kafka's transactions would not be enough by themselves, and a webhook has none.
An answer's identity is the key instead. The client knew repeats by MD5, where a crafted collision could hide an alert; it now uses SHA-256.

**Jars.** The connectors are a second program. Maven fetches test dependencies even when it skips the tests, so the broker is in a profile that `-Dquick` turns off.

**Checks.** In `KafkaCrashIT` deliveries come on a partition that lags by 30 hours, so a lost or overtaken record raises a false alert. It kills all three
connectors, a depot's owner, a tally node and the broker. Three seeded bugs each failed a test, once: a commit before the acknowledgement, the greatest mark for the least, and a close that ignores unread records.
With one broker, it does not try a change of leader or a broker's power cut.
