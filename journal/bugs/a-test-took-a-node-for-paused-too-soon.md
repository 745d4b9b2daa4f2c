# A test took a node for paused too soon

`RestartIT` once got a 200 for a scan just after it had sent the replica `SIGSTOP`. The machine's load was about 190 on 32 cores, and the whole test took 78 ms.

`kill` returns once the signal is queued. The process stops only when one of its threads has been scheduled to take it, and until then the others can sync and reply.
The tests now wait until `ps` shows no running thread. What they demand is unchanged. That this was the cause is inferred: the node's logs were not kept.
