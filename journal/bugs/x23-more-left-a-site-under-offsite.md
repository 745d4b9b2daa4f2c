# X23: under `offsite`, more left a site than a program needs, and copies outlasted the limit

**Found by** a model-written reading of the known issues. [An earlier entry](x18-x20-what-stays-open.md) had left it open.

| cause | fix | test |
| --- | --- | --- |
| The fleet moves local work to the shards where that is cheaper, which sends a row for each fact | It does not for a program that reads a stream with a limit, unless the author asks | `LocalWorkChoiceTest`, and a mutant |
| A tally node's `damaged-TIME` directory stayed until an operator deleted it | The node deletes it after the grace | `RocksStoreTest` |
| A twin kept an earlier checkpoint for as long as it alone had suspended a program | It gives that up after the grace | `OffsiteCheckpointTest`, and a mutant |

The grace is the one that deleted rows already had: a 24th of the shortest limit, and at least 10 s. Waiting for the whole limit would let the oldest rows stay for twice as long.

**Wrong guesses.** The first test had each twin suspend another program, and its mutant survived: those twins heal in turns, and the copy goes by itself. A copy lasts only while the other twin is dead.
The first fix timed each kept copy. But a twin that goes back to its copy may keep the same state again, so the time now runs until a checkpoint is made with no copy beside it. It is not stored, so a node that restarts more often than the grace renews it.

**Cost.** Under a limit, programs keep their own windows at the depots, and a large one may need `--local-work shards`. A program that one twin has suspended stays so, if its facts have expired and the other twin is gone for longer than the grace. Nothing was timed.
