# A damaged file ends one twin, which then starts as after a crash

**Problem.** Rows are read in place from mapped files, by any worker, in the middle of a program's step. A file can be overwritten, cut short or deleted at any time.
That must cost a copy and never an answer, and the file may be the last copy of expired facts (I8).

| option | against it |
| --- | --- |
| Condemn the whole store, as for a bad block of RocksDB | One byte of a background file would cost the catalog's vote, the answers and the critical lane |
| Fetch the one file from the other twin, and go on | Twins append in different orders, so they share only files that one has copied from the other. And the step that failed is half done |
| **Stop the twin, check its files, and start it again** | A program's own state is restored too |

A failed read throws `DamagedFile`. It is an `Error`, because a `Leash` takes any exception for the program's fault, and would have suspended it.
A file that was cut short gives the JVM's own `InternalError`, which counts the same. `DamageGuard` catches both around each task of the twin's thread.
The `Berth` then has every file read on another thread:

- If the checkpoint's files are whole, the twin starts from it. The error had passed, or was in a newer file.
- If not, and the depots have all facts, the checkpoint is erased. The sound files stay for the copy to reuse.
- Otherwise it is kept, and checked again every 10 s, until a copy has been staged beside it.

Files that nothing reads are checked at each start, before the twin counts as a copy, and then at 4 MiB/s: every 10 s to every hour. Each checkpoint also sees that its files exist.

## Two bugs in the first version
- **A damaged twin erased the last copy.** Both twins were damaged. t0 noticed first, asked t1, which still called itself good, and erased its own checkpoint to copy it.
  `TwinFilesTest` found that. The copy is now staged.
- **An empty twin copied a damaged one for ever** (seed 234, the one failure in the first 400 seeds with these faults). A former twin had lost a file, and went on offering its checkpoint.
  Saying "I have nothing" would make others give programs up, though the error may pass. So it says nothing, like a node that is down, and the rules for silent nodes apply.

## On real processes
With 26 million facts and 1,011 programs under load, we cut every file of one twin's normal lane to no bytes. The process went on, and copied 2.5 GB from the other twin.
The benchmark's 2,265 sampled answers were all right.
