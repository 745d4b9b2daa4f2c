# One index for sets, ranges and hot keys

**Problem.** `missing` asks "is there a scan of this parcel between `t` and `t + 24h`?" for every scan, and
the reverse for every witness. Most keys have one to ten rows, but a container or a hub can have a tenth of
all. Rows are deleted all the time. The budget is 64 bytes for each parcel, everything included.

**Options** (reasoned, not measured).

1. A B-tree for each order of columns, as Soufflé has. It copies the tuple for each index, and every probe
   descends from one root through several cold nodes.
2. A hash table of sorted arrays. Compact for large groups, but an array's header doubles the cost of a
   group of one, and an insert out of order is linear.
3. A hash table whose slot is the root of a tree that is threaded through the rows themselves. A group of
   one costs a slot and one word. A treap would need priorities, a balanced tree spare bits; a splay tree
   needs neither, is deterministic, and keeps the newest row at the root, where a stream works.

**Chosen: 3, with splay trees.** The tree orders the range column and then all the others, so the same index
tells repeats, and most tables need no second one. A cursor is only the last tuple that it saw. So a join can
stop when the fuel runs out, and rows can come and go beneath it. The bounds are amortized: one operation on
a hot key can be linear, after as many cheap ones.

**Limits must survive wrapping.** `u <= t + 24h` gives `t >= u - 24h` only if `t + 24h` does not wrap
around. Each index keeps the least and greatest value that it has seen, and a limit is used only if neither
wraps. The comparison is checked for each row anyway.

**A wrong guess.** Semi-naive evaluation hides a new row until its own turn, and I let every probe skip hidden
rows. The test with one parcel and 50,000 scans then took about 137 steps a scan instead of under 20: each
search for a witness walked past the hidden half of its batch. A search that stops at its first binding now takes
hidden rows too. They are in the model, so that is always safe.

**Stamps and needs** are not analyzed statically. A table notices that its stamps have so far been equal to one
of its columns, and stores them only from the first row for which that fails. That works for received tuples too.
