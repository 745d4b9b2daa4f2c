# M3: Smaller faults of the commands and connectors

| how it showed, and why | fix | test |
| --- | --- | --- |
| The backup of a stopped node was dated at the time of the command, though a spare may have taken more facts since | it is dated at the store's last write, and the command says what it may lack | `BackupIT` |
| A long answer stopped the Kafka sink at every start, since its row was in both key and value | a row of over 65,536 characters is in the key as a digest | `SinksTest` |
| The source did not check that its `--url` is of its `--depot` | it checks each URL | `KafkaLossIT` |
| The connectors' unit named a path that the Debian package does not have | it searches both places | none |

**Cost.** The key of such a long answer differs from the one that an older build gave it. An answer that is larger than the broker takes still stops the sink, until the broker's limit is raised.
