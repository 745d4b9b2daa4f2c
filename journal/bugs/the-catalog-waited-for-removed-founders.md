# The catalog waited for nodes that had been removed

**How it showed.** Both founding members had been replaced by spares and removed, at more than half of the founding sites. The catalog then never started again after a restore, or after any restart of a fleet's only tally node.

**Found by** a tester of the operator's tools.

**Cause.** Voters that may have lost changes wait for half of the founding sites, and `Survey` took each site's nodes from the genesis.

**Fix.** It takes them from its copy of the catalog. Half of the open sites will do too, since founding sites may have left.
An empty or old copy may list no node that still runs. So after 5 s without enough sites, the voters also fetch a newer copy from a node that they do not know, and then wait for the sites that this one lists.

**Test.** `ReplacedFoundersTest`.

**Cost.** With no backup, such a fleet starts up to 15 s later, since its nodes name their version only every 10 s. Voters in that state believe the copy of any node that has the fleet's secret, as they believed any founder's.

**Tried by a tester.** On real processes under TLS, both founders of the only site were replaced and removed, and all three tally nodes then lost their disks. With no backup, and with one from before the replacement, the catalog took changes again and the answers were right.
