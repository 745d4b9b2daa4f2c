package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.node.link.RowSelection.Equality;
import dev.tallymark.node.link.RowSelection.Filter;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which rows and values one arrangement is filled with. That may grow until a depot has been asked
 * for them, and only shrinks afterwards. So the arrangement has all of it, as far as it has each
 * log.
 */
final class Supply {
  /** {@code GATHERING} leads to {@code DUE}, and that and {@code COPYING} to {@code ORDERED}. */
  enum Phase {
    /** It waits for further readers, before the depots read their logs for it. */
    GATHERING,
    /** It is being filled from other arrangements, and nobody may read it yet. */
    COPYING,
    /** It goes into the next order. */
    DUE,
    ORDERED
  }

  Phase phase = Phase.ORDERED;

  /** Whether its first rows came from other arrangements. */
  boolean isCopy;

  /** Whether it is only for the tables that chose it, and takes no readers from others. */
  boolean isAside;

  /** Whether all its readers can move to other arrangements as soon as those have caught up. */
  boolean isSuperseded;

  /** Whether it was restored from a checkpoint of formats 10 or earlier. */
  boolean hasEarlierValues;

  /** By the steady clock, when it first held something that nobody reads. */
  OptionalLong narrowedAt = OptionalLong.empty();

  /** No such row has a later clock. */
  long unreadThrough = Time.NEVER;

  private final ArrangementSpec spec;
  private FilterSet filters;
  private @Nullable RowSelection selection;

  /** False if every row has every value. */
  private boolean mayHaveBlanks;

  Supply(ArrangementSpec spec, RowSelection selection) {
    this.spec = spec;
    filters = FilterSet.of(selection.filters());
    mayHaveBlanks = selection().filters().stream().anyMatch(one -> !one.unread().isEmpty());
  }

  /** The spec has all the values of each table. */
  Supply(ArrangementSpec spec, Collection<Demand> demands) {
    this(spec, new RowSelection(demands.stream().map(one -> one.filterIn(spec)).toList()));
  }

  RowSelection selection() {
    if (selection == null) {
      selection = new RowSelection(filters.filters());
    }
    return selection;
  }

  boolean mayGrow() {
    return phase == Phase.GATHERING || phase == Phase.DUE;
  }

  void add(Demand demand) {
    Invariant.check(mayGrow(), "an arrangement gains no filter once a depot has been asked");
    Filter filter = demand.filterIn(spec);
    mayHaveBlanks |= !filter.unread().isEmpty() && !covers(demand.spec(), filter.equalities());
    filters.add(filter);
    selection = null;
  }

  /** From this clock on it has the table's rows, with all their values. */
  long since(TableRows table) {
    return filters.sinceWithValuesOf(new Demand(table, Time.NEVER).filterIn(spec));
  }

  /**
   * Up to formats 10, a row had the values of every filter whose equalities it met, whatever its
   * clock. Each table that is restored from such a checkpoint says here that it relies on that.
   */
  void claimEarlierValues(TableRows table) {
    filters.add(new Demand(table, filters.since(table.equalities())).filterIn(spec));
    selection = null;
  }

  /**
   * Keeps only the rows and values that are demanded, and says whether that is less.
   *
   * @param floor nothing earlier is ordered anyway
   */
  boolean narrowTo(Stream<Demand> demands, long floor) {
    var needed = new Supply(spec, demands.distinct().map(one -> partOf(one, floor)).toList());
    if (needed.includes(selection(), Time.NEVER)) {
      return false;
    }
    filters = needed.filters;
    selection = needed.selection;
    mayHaveBlanks = needed.mayHaveBlanks;
    return true;
  }

  private Demand partOf(Demand demand, long floor) {
    long since = since(demand.table());
    return demand.since() > Math.max(since, floor) ? demand : new Demand(demand.table(), since);
  }

  /** Whether it has all the rows and values that the selection has from this clock on. */
  boolean includes(RowSelection other, long floor) {
    return other.filters().stream().map(one -> one.from(floor)).allMatch(filters::includes);
  }

  /** Rows up to this clock may be, or may hold, what nobody reads. */
  void noteUnread(long clock, long nowMillis) {
    if (clock != Time.NEVER) {
      narrowedAt = OptionalLong.of(narrowedAt.orElse(nowMillis));
      unreadThrough = clock;
    }
  }

  /** Whether it has every value of the table, and from some time on every row. */
  boolean covers(ArrangementSpec table, List<Equality> equalities) {
    return filters.fewestTests(equalities).isPresent()
        && spec.covers(table)
        && (!mayHaveBlanks
            || filters.includes(new Filter(equalities, Time.FOR_EVER, Filter.unread(table, spec))));
  }

  /** Not to be changed. */
  FilterSet filters() {
    return filters;
  }

  /** The same rows and values, in an arrangement that has all of its {@link #values}. */
  Supply within(ArrangementSpec other) {
    return new Supply(
        other,
        new RowSelection(
            selection().filters().stream()
                .map(
                    one ->
                        new Filter(
                            one.equalities(),
                            one.since(),
                            Filter.unread(without(one.unread()), other)))
                .toList()));
  }

  /** Whether all its rows from this clock on have the same values. */
  boolean isUniform(long floor) {
    List<Filter> kept = selection().filters().stream().map(one -> one.from(floor)).toList();
    return readAlike(kept) || readAlike(FilterSet.of(kept).filters());
  }

  private static boolean readAlike(List<Filter> filters) {
    return filters.stream().map(Filter::unread).distinct().count() == 1;
  }

  /** The columns and flags that some filter reads, with no guards. */
  ArrangementSpec values() {
    var unread = new ArrayList<>(selection().filters().getFirst().unread());
    selection().filters().forEach(filter -> unread.retainAll(filter.unread()));
    return without(unread);
  }

  private ArrangementSpec without(List<Integer> positions) {
    var columns = new ArrayList<>(spec.columns());
    var flags = new ArrayList<>(spec.flags());
    for (int at : positions.reversed()) {
      if (at < spec.columns().size()) {
        columns.remove(at);
      } else {
        flags.remove(at - spec.columns().size());
      }
    }
    return new ArrangementSpec(
        spec.stream(),
        spec.key(),
        List.copyOf(columns),
        List.of(),
        spec.home(),
        List.copyOf(flags));
  }
}
