Replaced by [A bare time must lie in this century](../a-bare-time-must-lie-in-this-century.md).

# W37: the Kafka source took seconds for milliseconds

**Found by** an independent, model-written test of the connectors. The third row was found while the readers were compared for this fix.

| how it showed | cause | fix |
| --- | --- | --- |
| Records with Unix seconds were stored in January 1970, and a mark in microseconds could close a manual depot for 57,000 years | The source shared the parser of `ingest`, but not its check of units | `RecordTimeCheck`, for facts and marks, and `--time-unit` as the way out |
| Under a manual clock, a table's dates in seconds passed if all were whole hours as milliseconds | They were excused as deadlines | The excuse is deleted, so a table is read alike under both clocks |
| A barcode that began or ended with GS1's group separator was one parcel in JSON and Kafka, and another in CSV | The CSV parser drops what Java calls white space, which includes six control characters | `MaskedControls` takes them past the parser |

**A clock that began in 1970.** A file is judged by its other rows, but a topic has no end. Refusing every doubtful number would stop a simulation at its second 37 and its day 11.
So under a manual clock, a time passes if the clock has come a third of the way to it. After a restart the depot's close shows that. Marks must be checked too, or marks in seconds would close the depot there and then vouch for the facts.

**Tests.** `KafkaTimesIT`, `SameSymbolTest` and `TableTimeCheckTest`. One case of the last demanded the excuse, and now demands the refusal.

**Cost.** Under a manual clock too, a table whose only times lie in days 11 to 29 must put `ms` after them.
