# X15: `move-node` revoked nothing, or the live node

**Found by** an independent, model-written test of the operator's tools. The paused node was a known issue.

**How it showed.** A move to the same host name said that the old certificate was revoked, and the old machine could still acknowledge facts.
A repeat after `certify` revoked the certificate that the new machine served with. A paused node was moved, and served on.

**Cause.** An equal host was taken for a repeat, the revocation went by whatever certificate was in the key file, and no reply was taken for no process.

**Fix.** A move records its certificate's time, under a checksum, until the catalog has confirmed the revocation. With an equal host, the command finishes such a move if there is one.
Otherwise it changes nothing if the node answers, and makes a new move if the node is gone. A port that takes connections is not gone, unless the operator gives `--force`.

**Test.** `MoveNodeIT`.

**Cost.** Nothing tells the repeat of a finished move, while its node is down, from a second replacement of that machine. It first counted as the second, and an independent, model-written test then cut off a node that was restarting. Now the command refuses, and a second replacement takes `--again`.
