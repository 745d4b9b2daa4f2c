Replaced by [A bare time must lie in this century](../a-bare-time-must-lie-in-this-century.md).

# A stray clock vouched for seconds in Kafka

**Found by** an independent, model-written test of the clients, connectors and files.

**How it showed.** In a manual fleet with real dates, one scan of 9 January 1970 let all later records in seconds be stored under 1970.

**Cause.** Nothing counted as evidence against a clock that began in 1970.

**Fix.** A fact of our own time cancels the evidence so far, and a close or a mark of our own time cancels it for good.

**Test.** `TimeUnitCheckTest.norDoesAStrayClockAfterACloseInOurTime`.
