package dev.tallymark.engine.run;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.query.Query;
import dev.tallymark.engine.store.Index;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.wait.Waiting;
import dev.tallymark.seal.Need;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link Step.Rank} at work: for each group, how many members it has and what they rely on. */
final class Ranking implements Holder {
  private final LiveTable head;
  private final long[] ordinals;
  private final Store groups;
  private final Index byGroup;
  private final int countColumn;
  private final @Nullable Expiry expiry;
  private final long[] tuple;

  /**
   * A group is a row like the head's, with the count so far in the last column.
   *
   * @param ordinals the only counts that are worth deriving, in rising order; or none, for all
   */
  Ranking(
      LiveTable head, long[] ordinals, Pages pages, Function<Store, @Nullable Expiry> expiring) {
    this.head = head;
    this.ordinals = ordinals;
    groups = new Store(head.store().types(), false, pages);
    countColumn = groups.types().size() - 1;
    byGroup = groups.index(IntStream.range(0, countColumn).toArray(), -1);
    expiry = expiring.apply(groups);
    tuple = new long[countColumn + 1];
  }

  /** The query's results start with the group, and it never gives a member twice. */
  void count(Query member) {
    System.arraycopy(member.results(), 0, tuple, 0, countColumn);
    int row = byGroup.first(tuple, Long.MIN_VALUE);
    if (row == Rows.NONE) {
      tuple[countColumn] = 1;
      row = groups.add(tuple, member.stamp(), member.need());
      if (expiry != null && !expiry.admit(row)) {
        return;
      }
    } else {
      // The row is alone under its key, so the index stays in order.
      groups.update(row, countColumn, ++tuple[countColumn], member.stamp(), member.need());
    }
    if (!stops() || Arrays.binarySearch(ordinals, tuple[countColumn]) >= 0) {
      head.add(tuple, groups.stamp(row), groups.need(row));
    }
  }

  /** Whether there is a count beyond which further members change nothing. */
  boolean stops() {
    return ordinals.length > 0;
  }

  /** Whether the member's group, which it has in these columns, has reached that count. */
  boolean isFull(long[] member, int[] group) {
    for (int i = 0; i < countColumn; i++) {
      tuple[i] = member[group[i]];
    }
    return byGroup.first(tuple, Long.MIN_VALUE) != Rows.NONE
        && tuple[countColumn] >= ordinals[ordinals.length - 1];
  }

  @Override
  public Store store() {
    return groups;
  }

  @Override
  public @Nullable Waiting waiting() {
    return expiry == null ? null : expiry.waiting();
  }

  @Override
  public void restore(long[] saved, long stamp, Need need) {
    int row = groups.add(saved, stamp, need);
    if (expiry != null) {
      expiry.restore(row);
    }
  }
}
