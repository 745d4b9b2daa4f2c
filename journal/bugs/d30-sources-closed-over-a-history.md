# D30: sources closed over a history

**Found by** a model-written test of the loaders on real processes.

**How it showed.** One late row at d000 stopped a load. d001's source then closed over the rows that were still unsent, and 360 delivered parcels were reported missing. A source that started before the load did the same, and so did one beside `--keep-open` or `--keep-late`.

**Cause.** [The claim](a-kafka-source-closed-over-a-history.md) stood for a running command, where it should stand for a history that is not yet whole. So it began too late, and ended at the first failure, at every depot.

**Fix.** `--history` at the founding, or at `depot add`, lists the depot in `config/history-depots.txt`. Its log then begins with the claim and a manual clock, before any call is taken.
Every load makes the claim too. Only a load without `--keep-open` that has sent everything withdraws it, at the depots that it had rows for. The server demands the admin's token for that, and `depot end-history` is the admin's own way.
As the claim goes, each stream is closed as far as all its other claims have asked. Our first fix lacked that, and a source that did not ask again left its depot open.

## The default

| option | why not |
| --- | --- |
| Every fleet with a manual clock has the claim | Most have no history. Their sources would never close, and nothing in their commands would say why |
| A load refuses a depot that was not founded for it | The harm is done by the source's first close, with or without a load. Refusing would only bar fleets that have no source |
| The last load withdraws the claim at every depot | Histories are often loaded depot by depot, and that is this bug again |
| **Off, and the manual's one way to load a history begins with it** | chosen. The option takes the place of `--clock manual`, so that way has no further step |

**Tests.** `IngestTest.aHistoryHoldsOtherSourcesBackUntilItsLastLoadHasEnded`, which had demanded the withdrawal at a late row, and `AwaitedHistoryIT`.

**Cost.** A load that is given up, or a depot that turns out to have no history, holds its source's closes until the admin says so. The load's last words name the command, and the source logs whom it waits for.
