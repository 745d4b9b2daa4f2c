# W8: The Kafka source closed over scans that were still to come

**Found by** the review of 08e68a77.

**How it showed.** It gave no grace after an outage of Kafka that it had spent waiting for the depot. A wrong clock at its machine closed the depot days ahead. `depot clock wall --all` handed its depot to the clock, and it checked only one member's clock (K26).

**Cause.** It noticed trouble only in its own calls, trusted its own time of day, and a setting in the depot's log overrode `manual-depots.txt`.

**Fix.** A second thread asks Kafka each second, and a gap between replies starts the `Grace` again. A close goes by the earlier of the source's clock and the depot's. A listed depot refuses `wall` with 409, and a history load leaves it manual. The source checks every node of the depot, at its start and every 10 s. Under a wall clock, a fact or a mark that is over a day ahead is a bad record.

**Tests.** `GraceTest`, `KafkaLossIT` and `IngestTest`.

**Cost.** One more call each second to Kafka, and one to the depot. Closes wait for the grace after a pause of the source of 3 s, or a wait of 10 s for the depot.
