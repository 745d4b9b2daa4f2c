# Emptied twins were whole without the answers

**Found by.** A model-written check of the project's known issues.

**How it showed.** Both twins lost their disks after an expiry. They never copied the answers of the third node, yet said `whole`, and the program could not be resumed.

**Cause.** A node copied only after a refusal or a gap. Empty twins refuse nobody.

**Fix.** `PeerAnswers` compares logs with every peer. A running program's log must come as far as the peer's had at first contact. A suspended program's must have the same sum of rows, since progress alone misses answers that ran ahead. A log that lacks something and stands still is copied by itself.

**Test.** `PeersAnswersTest`, and two mutants.

**Cost.** A peer that is down delays `whole` by up to 2 s. While a program's state is lost, a restarted node is not whole until it has heard every peer. While any program is suspended, nodes exchange summaries every 5 s.
