# X18 and X20: what stays open, and why

The first two rows are fixed by [X23](x23-more-left-a-site-under-offsite.md).

**Found by** a model-written reading of the known issues. No fix below was built. Each was weighed against the code.

| how it shows | why it stays | shown by |
| --- | --- | --- |
| A kept checkpoint outlasts `offsite` | A twin keeps one only where facts may have expired, for a program that it alone has suspended. The program's state reads those rows. If each twin has suspended another program, only that checkpoint can give one twin both again (I8) | no test. Two simulated tries looked for the largest old file after such suspensions, and it had gone |
| So does a `damaged-TIME` directory | It may be the last copy of answers. Its rows lie in RocksDB as well as in files, and a damaged store cannot be rewritten without them | no test |
| A row has the columns of a program that begins later | A reader that has moved between arrangements sees rows from before its floor, and [would take blanks for values](a-row-kept-the-columns-of-other-rows.md) | `UnionOfFiltersTest` |
| A node that is cut off accepts a revoked token | It cannot tell that from an outage with no revocation, in which it must take facts | no test |
| Entries of format 1 have no salt | A salt would change the log's digests, which replicas, backups and tally nodes compare | no test |
