# A snapshot is sent while it is read

[The first snapshot of ten million rows](references-are-streams-of-changes-at-an-office.md#ten-million-rows-and-100-readers) took 6 min 26 s. Profiles showed no one cause:

| where | what it did | now |
| --- | --- | --- |
| the office | ran on the quick compiler only, as a depot does | it has the optimizing one too |
| | decoded and encoded each row several times | `ReferenceRow` works on the bytes |
| the command | waited for each batch before it read on | `SnapshotBatches` sends while the file is read |
| | built a tree and two SHA-256 digests for each row | `RowHasher` reads the line once |
| | had a large nursery | a small one |

Two million rows took 75.8 s and 883 MB in the command before, and 17.7 s and 372 MB after.

## Ten million rows

Each is one run on eight shared cores, with a load of 60 to 160 on the machine's 32, so the seconds of CPU say more than the time. One depot, the office, and two tally nodes.

| what | time | CPU of the command | of the owner | of its partner | the command's memory |
| --- | --- | --- | --- | --- | --- |
| a first snapshot, sorted, 393 MB | 101 s | 72 s | 85 s | 47 s | 780 MB |
| the next, with 1% changed and 0.1% deleted | 112 s | 80 s | 63 s | 4 s | 770 MB |
| a first snapshot, unsorted | 229 s | 66 s | 269 s | 102 s | 780 MB |

The first reader of the unsorted one gave its first answer 12 s after its deploy, for 10 s of CPU at each twin.

**This is not near the floor.** A row costs 7 µs in the command, and 8 at the owner. A later snapshot costs as much as the first, since the office still parses and looks up each unchanged row.
The command could leave those out, by comparing digests of ranges of keys with the office's. That is not built. An unsorted file makes each look-up a random one; we did not profile it.
