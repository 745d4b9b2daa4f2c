# N44: a site waited after a move before its first start

**Found by** a model-written test of the permits, and again by one of the operator's tools.

**How it showed.** A member was moved before its site had begun a log. Both members then asked for `accept-loss`, although no disk was lost.

**Cause.** A moved node got no permit, since it mostly replaces a machine that had a log.

**Fix.** It gets the permit `MOVED`. With a founder as its partner it may begin a log, once a quorum has confirmed that the catalog knows of none and has never lost a change.
A founding permit would not do: it holds after a loss of the catalog too. Nor can `move-node` decide, since a fleet that has not started looks just like a dead one.

**What is left.** After any loss of the catalog's changes, such a site still waits, and so does one with both members moved.

**Cost.** If every copy of the catalog is lost, at the depots too, that leaves no trace. A lost site then begins an empty log if one member is installed afresh as a founder and the other is moved. Before, both had to be installed afresh.

That cost was too high, and [the rule has since changed](d28-a-site-and-the-catalog-that-both-go-back.md).

**Test.** `MovedNewcomerTest`.
