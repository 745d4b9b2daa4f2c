# W11: the order of arrival showed around a replacement

**Found by** the review of 08e68a77.

**How it showed.** Of two like parcels, one was an answer of the new version. A row had `version` 2 at one node and 1 at another, for good. An expired row came again from a version with a longer window.

| cause | fix |
| --- | --- |
| A row kept the stamp of its first derivation | [W1](w1-a-withheld-derivation-hid-a-later-one.md) |
| A log kept the first version to arrive, and waited only two seconds for an earlier one | When an earlier version derives the row too, its answer takes the same place in the log. So all nodes end with the earliest version |
| A node forgets an expired row once the newest rules cannot derive it again | It now goes by every version that still runs. A replacement whose rules could reach rows that are forgotten gets 422, and a later `start` avoids that |

**Tests.** `VersionBoundariesTest`.

**Cost.** The refusal, which is met only where a window grows by more than answers are kept. The identity of a later version's answer now stores its position. While a replacement is pending, each repeat from the old version costs a read.

**What is left.** A subscriber who reads a row with no time before the earlier version has derived it sees the later number. No fix is possible. Let d000 hold a fact after `T` from which the new version derives the row, and d001 one before `T` from which the old one does.
While d001 is silent the fleet cannot tell this from a history without its fact, so the row must stream (B3, B7), and can only bear the new number. While d000 is silent instead, it can only bear the old one.
So the same facts give either number, unless a silent depot may stop a program that streams. The row is true of both versions. A test in `VersionBoundariesTest` is marked as a known bug for it.

We tried never to relabel a row. On real processes the subscriber's number then stayed, but this bug was back: `version` 2 at one node and 1 at another, for good. Two nodes that each reach only one of those depots must stream different numbers, so either one of them changes, or they never agree. We kept their agreement, since the final answers then do not depend on the order of arrival.

## Attempts to break it

`UnlikeVersionsTest` replaces rules with one derivation or several by each other, and resumes each: no row was lost or came twice. Reading the answer log showed no further fault. The refusal for expired answers was not attacked.
