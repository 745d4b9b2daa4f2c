Replaced by [the office's pair discloses](the-offices-pair-discloses.md), as to who is asked. The survey is still as it is told here.

# A much nearer depot discloses, and the six syncs in a row stay for now

**Problem.** With 20 to 40 ms between depots and tally nodes, the median alert came 108 ms after its close was due, against a floor of 42.
Two of its three wide-area trips were the disclosure of its parcel number, by two depots that were chosen by a hash.

| option | verdict |
| --- | --- |
| Disclose ahead of the close | discloses parcels that turn out not to be missing |
| The operator names a near depot | one more setting, which goes stale |
| Each twin asks whichever depots were quickest of late | jitter makes twins choose differently, and each depot that is asked counts the value against the caps |
| **One survey, while disclosures are slow** | chosen |

After five disclosures in a row of 15 ms or more, `NearDepots` has every depot probed once. A depot that replies in under half the time of both usual ones replaces the second of them.
Among those within 10 ms of the quickest, the first by name is taken, so twins in one place agree. Surveys come 10 s apart at first, and then ever more rarely, up to an hour. On loopback there is none.

**Measured** on ten quiet cores: six depots, of which five had lines of 20 to 40 ms each way (the proxy's `lines`), with ten closes in each of three runs.
Once the near depot was found, the median wait was 51.9, 52.7 and 54.5 ms. The worst waits of the ten closes before were 110 to 133 ms. With no delay the median was 22 to 24 ms.

## The syncs

Three durable steps lie between a close and its alert: the pair's commit, the twin's note of how far it has read, and the answer log. Each is two syncs, the write-ahead log's and then its [mark](bugs/d2-damage-passed-for-a-torn-end.md).
None of these ways to fewer was built:

| way | syncs in a row | why not |
| --- | --- | --- |
| Sync the log and the mark at once | 3 | after a power cut the mark may be ahead of the log, and a sound store would be condemned at every node at once |
| Let the mark lag by one sync | 3 | damage to the last acknowledged write would again pass for a torn end |
| Start the twin's sync before the disclosure | 6 | hides only what a near depot has already removed |
| **Sync both at once, with the mark holding the previous number and a copy of the writes since,** in two slots | 3 | sound, since a start repairs a short log from the copy. But backups, salvage and every other reader of a stopped store must then apply that copy too |

The last [was built later](the-mark-is-synced-beside-the-log.md).
