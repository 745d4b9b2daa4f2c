# M10: sinks stood still, and looked well

**Found by** an independent, model-written test of the connectors.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After one 404, a sink of two programs never sent another alert of one | Only a supervisor started work again, and the process did not exit | The sink starts that program again, after 1 to 32 s | `ManyProgramsTest` |
| After a power cut, the PostgreSQL sink waited behind its own old session | The server keeps a silent client's locks until TCP gives up | `DeadSessions` | `PostgresSinkIT` |
| A webhook got one alert for ever | Java's client throws at a 204 with a body, which passed for no reply | It counts as taken | `WebhookTest` |
| A trigger's `raise exception` was tried for ever | The sink listed the hopeless errors | It lists those that may pass | `PostgresSinkIT` |

**The server's timeout is not enough.** `idle_in_transaction_session_timeout` covers only a session between statements. So a sink that has waited 10 s for a lock also ends those transactions of its role's sinks that have waited 30 s for their client. The test tears a packet, to need that.

**Left.** A program that keeps failing beside others shows only in the log. Posting it to `--status-to` would page somebody at each new try.
