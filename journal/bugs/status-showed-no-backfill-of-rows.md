# `status` showed no backfill while rows were still being sent

**Seen.** At [the full size](../where-the-time-goes-at-the-full-size.md), no depot was shown as backfilling after 283 s, though they sent rows for 200 s more.

**Cause.** A depot's seal names two kinds of laggards: programs that it evaluates itself, and arrangements. The count had only the first kind, and most programs now read only arrangements. A twin's `entries` had the same gap.

**Fix.** A program also counts while it reads an arrangement with which the depot is far behind, and `entries` then goes by the arrangement that is furthest back. Depots with the same laggards share one list of readers, so a look at 600 depots does not visit 3,000 programs for each.

**Test.** `BackfillTest.aDepotIsShownAsBackfillingUntilItHasSentTheRowsOfANewArrangement`.
