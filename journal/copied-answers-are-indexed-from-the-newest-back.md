# Copied answers are taken whole, and indexed from the newest back

**Problem.** An emptied node copied answers at 8 to 14 MB/s, against a target of 100. Its first thread spent about 3 µs on each, most of it for the key of its identity.

| option | verdict |
| --- | --- |
| Fill the Bloom filters from the copy, and index nothing | not built. One stranger in 250 would need a scan of the log |
| Index on another thread | not built. It races with expiry and removal, and the node would still wait for it |
| Write the lender's blocks as they are | not built. A calm log has a block of two or three answers for each second, and decoding them is needed anyway, for their dates |
| **Take the rows unchecked while the logs' sums agree, pack them into full blocks, and index them later** | chosen |

Equal sums show that two logs begin with the same rows. So the rest of the lender's are all new, and a piece that the borrower has already is passed over. Where the sums differ, rows are merged one by one, as before.

`UnindexedCopies` keeps the greatest date of each 512 rows and of all before them. A later row needs no index. For any other, the lane waits while the index is hastened back to that date.
So a log whose rows show no time holds its lane for as long as the copy used to. A state's log is always merged, since its identities are its table. A search by first column reads the log until the index is whole.

```sh
lab/bench/alert_storm.py 200000 100 --copy
```

| 400,000 answers, on 32 quiet cores, in turn | seconds | MB/s |
| --- | --- | --- |
| before (16.2 MB) | 1.14, 1.21, 1.24 | 13 to 14 |
| after (19.9 MB, since blocks carry the sums) | 0.49, 0.39; the script failed in a third run | 41 to 51 |

**The target is not shown.** That copy is the first half second of a new process, so most of its code is not compiled yet, and its thread was busy throughout. The index costs what it did, later, at about a fifth of the first thread's time.
