# M3: Smaller faults of the commands and connectors

**Found by** the review of 08e68a77, as suspicions and smaller points.

| how it showed, and why | fix | test |
| --- | --- | --- |
| The backup of a stopped node was dated at the time of the command, though a spare may have taken more facts since | it is dated at the store's last write, and the command says what it may lack | `BackupIT` |
| A long answer stopped the Kafka sink at every start, since its row was in both key and value | a row of over 65,536 characters is in the key as a digest | `SinksTest` |
| The source did not check that its `--url` is of its `--depot` | it checks each URL | `KafkaLossIT` |
| The connectors' unit named a path that the Debian package does not have | it searches both places | none |
| An answer that was larger than Kafka takes stopped the sink, and with it every later answer | it goes in parts, which are halved until Kafka takes them | `KafkaLossIT` |
| The source noticed a topic that was made again only while it ran | see [D5](d5-the-source-skipped-records-after-a-power-cut.md) | `KafkaLossIT` |
| `/rows`, `ask` and PostgreSQL's `complete_through` lacked the label of a write-off | each has `written_off`; see [W15](w15-clients-passed-a-part-off-as-the-whole.md) | see there |
| A callback of `FactWriter` that called `close` or `add` waited for its own thread | neither waits on that thread | `ClientFaultsTest` |
| The runbook said that static relations are fixed | it no longer does | none |

**Cost.** The key of such a long answer differs from the one that an older build gave it. A consumer has to join the parts of such an answer, which may come after later answers.
