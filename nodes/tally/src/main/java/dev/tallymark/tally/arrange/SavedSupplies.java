package dev.tallymark.tally.arrange;

import dev.tallymark.node.link.RowSelection;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.seal.Time;
import java.util.Collection;

/** The part of a checkpoint that says what each arrangement is filled with. */
final class SavedSupplies {
  private static final int FORMAT_5_SELECTION = 1;
  private static final int UNREAD_THROUGH = 2;
  private static final int SELECTION = 3;
  private static final int ASIDE = 4;
  private static final int VALUES_FOLLOW_CLOCKS = 5;

  private SavedSupplies() {}

  static void write(Collection<SharedArrangement> all, Out out) {
    out.list(
        all,
        (one, o) ->
            new TaggedFields()
                .put(SELECTION, one.supply.selection(), RowSelection::write)
                .put(ASIDE, one.supply.isAside, (aside, to) -> to.flag(aside))
                .put(VALUES_FOLLOW_CLOCKS, true, (follow, to) -> to.flag(follow))
                .put(UNREAD_THROUGH, one.supply.unreadThrough, (clock, to) -> to.signed(clock))
                .write(o.natural(one.id)));
  }

  /** Before format 5 there was no such part, and an arrangement had all that its spec describes. */
  static void restore(In in, ArrangementStore store, long nowMillis) {
    for (int left = in.hasMore() ? in.index() : 0; left > 0; left--) {
      long id = in.natural();
      TaggedFields fields = TaggedFields.read(in);
      if (store.get(id) instanceof SharedArrangement one) {
        one.supply =
            new Supply(
                one.spec(),
                fields
                    .get(SELECTION, RowSelection::read)
                    .or(() -> fields.get(FORMAT_5_SELECTION, RowSelection::readFormat5))
                    .orElseThrow(() -> new In.Malformed("an arrangement has no filters")));
        one.supply.isAside = fields.get(ASIDE, In::flag).orElse(false);
        one.supply.hasEarlierValues = !fields.get(VALUES_FOLLOW_CLOCKS, In::flag).orElse(false);
        one.supply.noteUnread(fields.get(UNREAD_THROUGH, In::signed).orElse(Time.NEVER), nowMillis);
      }
    }
  }
}
