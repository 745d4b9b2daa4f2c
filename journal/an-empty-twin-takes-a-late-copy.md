# A twin that started from nothing takes a copy until it has rebuilt its state

**Problem.** At the full size, a critical twin with an empty disk did not ask for a copy, and read the depots' logs again.

**Cause.** An empty node waits 2 s for offers, and then starts its twins from nothing. A later offer was still taken, unless the twin "had caught up".
But the node's catalog is empty too, so the twin had no programs, and had caught up at once. So did a twin whose depots had been silent for 3 s.

We reproduced it with real processes: 8 depots, 26.8 million facts, live traffic, and the other tally nodes paused for 6 s while the emptied one started.
Without the pause it copied 606 MB in 8 s. With it, it copied nothing and ordered its arrangement from the depots.

**Options.** Waiting longer for offers only moves the limit, and delays a fleet's founding while a tally node is down. Never starting without the other twin's word
would leave a shard idle although the depots have everything. We chose to keep the early start, and to take a good copy until the twin runs some program and has worked through
every depot's log, or has heard that nobody has any state. A twin never gives up a checkpoint of its own for this once facts have expired, since two such twins could copy each other at once.

**A long copy now waits longer for a piece.** It gave up after 6 s, however many gigabytes it had. Borrower and lender now wait as long as the copy has taken so far, up to a minute.
The lender neither saves nor trims meanwhile, which is why there is a limit.
