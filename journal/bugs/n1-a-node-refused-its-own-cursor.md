# N1: A node refused its own cursors and seal ids

**Found by** the review of 08e68a77.

**How it showed.** A page's `next` of over 4,096 characters got 400, which stopped the PostgreSQL sink for good. So did the id of a seal that names many depots. Pages of five answers or fewer never ended.

**Cause.** The request's line had the HTTP library's limit. A seal's id spells out each depot once for each stream. A resumed subscriber reads some answers again without sending them, and those used up a small page's polls.

**Fix.** The line may have 64 KiB. A seal's id of over 3,000 bytes is compressed. What is read again does not count against a poll's limit.

**Tests.** `RoutesTest`, `TokensTest` and `CursorsIT`.

**Cost.** Long seal ids have a new form, which older nodes answer with 404.
