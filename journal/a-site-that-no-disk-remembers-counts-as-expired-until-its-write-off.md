# A site that no disk remembers counts as expired until its write-off

**The problem.** Two sites' scans were counted as 2, and delivered. One site was destroyed, every tally disk was lost, and the site was then written off. The count came again as 1, with a label.
[A write-off counts as an expiry](a-write-off-counts-as-an-expiry.md) up to the last close that the twins have of the site, and these twins had none.

Losing both twins of a shard is not enough for that. Every tally node stores every answer, the write-off merges their logs, and no log takes a labeled answer below its `progress`.

**The decision.** The catalog knows when its voters have lost their log. In such a fleet the call records an `UnknownPast`: the fleet's time, and which programs are older than that loss.
If the chosen twins then have nothing of the site, that time stands for its last close. The rest was there: those programs go on beyond it with `event: expired`, or are suspended.

| option | why not |
| --- | --- |
| Record each site's closes in the catalog before answers rest on them | Exact, but no answer could come without a quorum |
| Record them now and then | That is a lower bound, and the newest answers are the ones at risk |
| Treat every site that the twins have not heard so | A new depot that burns down before it is heard would suspend every program of a fleet that has lost nothing |
| Mark the twins that began empty | All do at first, and it would also stop programs whose answers are safe at another node |
| **Go by the voters' lost log** | Chosen. The depots keep the catalog, so this mark outlives the disks |

**Cost.** The bound is the write-off's time, and not the site's last close. So labeled answers of the time between the two are given up too, and that is announced.

**What no design can mend.** Put every tally node back on an older disk, and destroy the site. Every byte that is left equals that of a fleet whose site burned down when those disks were copied.
That fleet has delivered nothing since, and must go on with labels. The same holds if the site is destroyed while new twins have read only a part of its log. [The terms](../docs/guarantees.md#what-no-node-can-know) have this.
Two narrow cases were [mended later](bugs/a-write-off-forgot-disks-that-were-lost-meanwhile.md): the disks are lost between the call and the end of its round, and under a manual clock the lost site had closed beyond all others without telling the catalog.

**Tests.** `WriteOffAfterLostDisksTest`, with two mutants. In this one case the simulator takes the catalog's bound for the end of the lost facts.
