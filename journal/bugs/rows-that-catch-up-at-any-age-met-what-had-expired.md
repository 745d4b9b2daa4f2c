# Rows that catch up at any age met what had expired

**Found by** the author of [W67's fixes](w67-edits-that-could-not-be-handed-over.md), from reading. The third showed when we wrote the tests for the other two.

Two kinds of row catch up however old they are: that of a parcel's last pickup, when an edit drops the wait on its arrival, and that of an order which a table lists anew. But a log [forgets an expired answer](w60-expired-answers-came-again-after-a-change.md) after two look-backs.

| how it showed | fix |
| --- | --- |
| An alert counted from the pickup, then from the arrival, and then from the pickup again. Its expired row came a second time | A pickup stands in for no wait if its own ended while an earlier text was in force. The last eight texts are tested, also across a change with no handover. |
| A table dropped an order and listed it again, and its expired alert came a second time | The log keeps the answers of a program whose deadlines a table gives, unseen, until their facts expire |
| A table listed an order whose window lay among expired facts. It got no row, and the warning did not say which | The tables are asked which new names may read a fact that is gone, and the reply lists up to 100 |

**Not chosen.** To keep every answer until its facts expire would remove `ChangeReach`. But where facts have no retention, the disk of `missing` would never level off. To drop each row that is older than what the log has forgotten would lose the alerts that these catch-ups are for.

**A wrong guess.** A row that has itself caught up fits no such test, so we first had the log keep those too. That rule's mutant survived: such a row is stamped later than any rule could derive it, and already leaves its name for good.

**Tests.** All three of `OldDeadlinesAfterExpiryTest` failed without the fixes. There are two mutants.

**Cost.** Where facts are kept for longer than answers, the rows of listed deadlines take room for longer. An edit that moves a wait to other facts analyzes up to eight earlier texts.
