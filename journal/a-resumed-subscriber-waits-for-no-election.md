# A subscriber that resumes waits for no election

**Problem.** We restarted a fleet of four depots in waves beside the benchmark (`lab/checks/campaigns/restart_in_waves.py`). The depots' waves delayed no close by more than 56 ms, but a tally node's delayed one by 2,096.
A subscriber of the stopped node resumed at the other with its cursor. That node first asked the catalog whether the program still existed, and the catalog had just lost a voter.

| option | verdict |
| --- | --- |
| Subscribe at several nodes | The run did so. Both connections had ended up at one node after the wave before |
| Hand the catalog's lead over on SIGTERM | Helps neither a crash nor a fleet that is left without a quorum |
| Never ask, if the cursor names a program that the node has | A call just after a removal at another node would get a stream that ends at once, where it gets 404 today |
| **Ask, and go on after 100 ms without the reply** | Chosen. It is what the node did anyway once the question had timed out |

The same run then had a worst wait of 289 ms, on a machine with a load over 100. That includes the benchmark's own 100 ms before it reconnects. Each figure is from one run.
A cursor of a program that the node does not have still waits for the catalog, since it may belong to a newer one.
