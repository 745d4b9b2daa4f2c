# N65: a purge filled the disks, and a full disk leaked the heap

**Found by** an independent, model-written test of the disks, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With an office whose one row never changed, the first expiry of facts had every tally node rewrite 800 MiB of answers | Each rise of `purged_through` ordered that, and an expiry raises it too | The catalog notes when a purge first leaves a row out (`ReportEndedRows`). Until then nothing is ordered | `RoomForPurgesTest`, and a mutant |
| The rewrite filled the disk, and began again at each start | It was one `compactRange` of the whole store | `StorePurge` merges one file at a time, if that fits in half of the free room. It spares what lies beneath no newer file, and the answers unless some have gone | `StorePurgeTest` |
| Each full disk added 72 MB to the live heap, until the node ended | The event loop kept the old life's timers, and two caches of the planner kept its first `TallyNode` | When a life ends, `LoopClock` drops their tasks, and `Life` its way to the machines. The caches keep only the catalog that they have counted | `SupervisorTest`. The caches have none |
| Each broken-off purge left its copy in the office's log, so 92 MiB grew to 204 | A purge's plan was only in memory | It is now its first entry, `PurgeBegun`, and any later owner goes on behind the last page. None begins unless as much is free as the store takes | three in `RoomForPurgesTest`, and two mutants |

## Options for the store

| option | why not |
| --- | --- |
| Order a rewrite only at the steps that end a row | A reader that lags lets go of its rows steps later, and a real reference changes at every step anyway |
| `compactRange` over all but the answers' keys | A file of the first level spans every key, and nothing tells beforehand what room the call takes. A question's answers must go too |
| Go by each file's count of tombstones alone | An expired answer is written over, and leaves none. So a retention of answers has them all merged |
| RocksDB's own limit on the store's size | It also fails ordinary flushes |

## Wrong guesses

- We took the office's "a purge would end a row" for exact. It is true of any change that no purge has seen, also of a key's first row. Only the purge itself knows.
- We expected `Aborted` when RocksDB merges a file itself. If it has just finished, the reply is `InvalidArgument`, which would have ended the node's life. The test with small memtables found that.
- Dropping the timers' tasks passed the unit test, and the real node still ran out of memory after five times. A heap dump showed that each timer also reached the old listeners, through its `Life`. The test now has one.

## On real processes

One run each, on three cores. Beside 800 MiB of answers and with 300 MiB free, the first expiry took 1 MiB, and no node stopped. With a row that had ended, the least free room was 114 MiB, one node put a merge off twice, and none stopped.
A node with a heap of 512 MiB served after twelve full disks, where it had ended after five. The office with too little room waited, and took changes afterwards.

A model-written campaign of purges under power cuts and full disks gave right rows twice. The erased keys left the files about 42 s after its end both times, which failed its limit of 40 s in the first run. In one run before these and other changes they took 14 s. The last to go were the arrangements' files, which `StorePurge` does not touch. That was not seen again. One later run of the campaign on each of two builds, searching every 3.6 s, took 30 s before [purges were reported](../a-purge-is-reported-by-every-node.md) and 18 s after. In both the last files were the office's, which was working off several purges in a row. Each waits for a checkpoint of every twin, so the time goes with how many steps the campaign has left behind. A twin also rests for a minute after it has given up a copy for want of room, which may have been the 42 s, but no log showed that.
In the second run one search found a key in a replica's RocksDB manifest, and a `GET` just after it said that the purge was done. The manifest may have gone in between. The next search was clean, and so were four others that began as soon as a purge was reported. In one of those runs a report had not come after 40 s, which was not traced. The office then waited up to 30 s for the catalog to have its last purge, and that is now 5.

## Cost

A purge that lacks room now waits, so an erased row stays for longer. The office asks for as much as its store takes, where a purge took about 70% of that. It knows only its owner's room.
A tally node's files are split by the first byte of their keys. A timer of 100 ms or more costs an entry in a map. A new owner of the office reads its log once more before its first purge. None of these was timed.
