# D35: `apply --prune` deleted a program that had a file

**Found by** two independent, model-written tests, of the operator's tools and of the ways in.

**How it showed.** A program's file gained a `.static` line, which `deploy` would refuse. `apply --prune` deleted the program with its answers, and exited with 0.

**Cause.** Any file with a stream, a reference or a table counted as a schema, and pruning went by the files that had been taken. An [earlier fix](apply-pruned-a-program-whose-file-was-empty.md) had mended only the empty file.

**Fix.** Pruning goes by the folder's file names, whatever the files hold. A schema is a file with nothing else in it, and any other goes to the fleet, which refuses it. A file that imports a program which would be pruned is refused too.
Pruning no longer reads a description first, which stopped it at a program whose author had lost a grant, and one refused deletion does not stop the others.

**Cost.** None.

**Test.** `ApplyIT.thePlanIsWhatHappensAndAnImportIsItsText`.
