# D22: a node opened another fleet's store

**Found by** an independent, model-written test of the operator's tools.

**How it showed.** A dead `t1` was moved to a machine that had been `t1` of a trial, and an intact site stopped for good as an old copy.
A fleet that was founded again on the same hosts read the old facts by its new schema, put a private value in an answer, and let the old admin in.

**Cause.** Every fleet names its nodes alike, and a store was stamped only with its format.

**Fix.** `StoreOwner` stamps a store with its fleet, and with its tally node or site. The stamp is a key of the store, so it has a checksum and is in every copy.
A store of another owner is refused while it is open only for reading: the node exits with 1. `backup` refuses it too, `restore` stamps anew, and nothing is mended from a damaged store that names another owner.

A store of formats 1 to 7 has no stamp. The first idea was to tell its fleet by its catalog, but that holds only what differs from the founding.
So `fleet.json` now says in which format each node got its machine. One that was founded, added or moved since stamps began refuses unstamped data. Any other adopts it, once.
Adoption stamps only the fleet, or two disks that were swapped during an upgrade could never go back.

**Three finds in that fix,** by another independent, model-written test.
"Once" was not so: an upgraded node adopted any unstamped disk, for ever. The host now notes the identity of the first store that a node claims (`FirstStore`). A plain mark would also have refused the node's own snapshot from before the upgrade.
A node that a new command had placed, but an old build had run, refused its own store. A used permit now shows that it ran there.
A moved node refused its site's last disk, with no way out. Nothing on that host can tell whose it is, so the refusal stays, and names `restore --adopt`.

**The first start after the upgrade** still adopted any store. But earlier builds had already noted, in `run/`, the lineage of the store that the node last ran on. A store with another is now refused.

**An upgraded store fitted any site,** as another independent, model-written test found: a new depot took a removed spare's disk, and waited for that site's owner. Such a store has only the fleet's stamp, but it names its pair, and that now tells its site.

**One tally node took another's upgraded store,** since that names no pair. The fleet-wide stamp had been meant for swapped disks, which the host's records now refuse. So a node stamps every store that it accepts with its own name.
A store that formats 8 left with the fleet's stamp alone passes the same check as one with none. `restore --adopt` notes it on the host, so a mistaken adoption brands nothing until the node has run on it. We first put that note with the first store's, and the node would then have refused its own.

**What cannot be fixed.** If `run/` is lost too, only the host's permit can tell, and `up` refuses if that names another fleet. With no such permit, a store from before formats 8 is adopted.
Such a store has nothing that must differ between two fleets that were founded alike, and the host then has no record at all. So the node's own store and a stranger's give it the same input. To refuse both would refuse every upgrade from the builds that kept no record, and stored data must open.
Log points still do not name their log. A foreign one came only from a foreign store.

**Test.** `StoreOwnerTest` and `ForeignDiskIT`. `StoredFleetsIT` covers adoption, and `StoreOwnerTest.norAnothersIfItHasLostTheRecordOfItsLastRun` is the expected failure.

**Cost.** One key in each store, and one field for each node in `fleet.json`. A tally node no longer starts on another tally node's disk.
