package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.node.link.RowSelection.Equality;
import dev.tallymark.node.link.RowSelection.Filter;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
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

  /** Whether all its readers can move to other arrangements as soon as those have caught up. */
  boolean isSuperseded;

  /** By the steady clock, when it first held something that nobody reads. */
  OptionalLong narrowedAt = OptionalLong.empty();

  /** No such row has a later clock. */
  long unreadThrough = Time.NEVER;

  private final ArrangementSpec spec;
  private FilterSet filters;
  private List<Integer> blanks;
  private @Nullable RowSelection selection;

  Supply(ArrangementSpec spec, RowSelection selection) {
    this.spec = spec;
    filters = FilterSet.of(selection.filters());
    blanks = selection.blanks();
  }

  RowSelection selection() {
    if (selection == null) {
      selection = new RowSelection(filters.filters(), blanks);
    }
    return selection;
  }

  boolean mayGrow() {
    return phase == Phase.GATHERING || phase == Phase.DUE;
  }

  void add(Filter filter) {
    Invariant.check(mayGrow(), "an arrangement gains no filter once a depot has been asked");
    filters.add(filter);
    selection = null;
  }

  /** Keeps only these readers' rows and these tables' values, and says whether that is less. */
  boolean narrowTo(Collection<ArrangementReader> readers, Stream<ArrangementSpec> tables) {
    var needed =
        FilterSet.of(
            readers.stream()
                .map(reader -> reader.equalities)
                .distinct()
                .map(equalities -> new Filter(equalities, filters.since(equalities)))
                .toList());
    var read = new BitSet();
    tables.forEach(
        table -> {
          for (int at = 0, columns = spec.columns().size(); at < spec.width(); at++) {
            if (at < columns
                ? table.columns().contains(spec.columns().get(at))
                : table.flags().contains(spec.flags().get(at - columns))) {
              read.set(at);
            }
          }
        });
    List<Integer> unread =
        IntStream.range(0, spec.width()).filter(at -> !read.get(at)).boxed().toList();
    if (unread.equals(blanks)
        && new HashSet<>(needed.filters()).equals(new HashSet<>(selection().filters()))) {
      return false;
    }
    filters = needed;
    blanks = unread;
    selection = null;
    return true;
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
    return filters.fewestTests(equalities).isPresent() && hasValuesOf(table);
  }

  boolean hasValuesOf(ArrangementSpec table) {
    return spec.covers(table)
        && (blanks.isEmpty() || IntStream.of(table.positionsIn(spec)).noneMatch(blanks::contains));
  }

  /** Not to be changed. */
  FilterSet filters() {
    return filters;
  }

  /** Its columns and flags without the blank ones, and with no guards. */
  ArrangementSpec values() {
    int columns = spec.columns().size();
    return new ArrangementSpec(
        spec.stream(),
        spec.key(),
        filled(0, columns).mapToObj(spec.columns()::get).toList(),
        List.of(),
        spec.home(),
        filled(columns, spec.width()).mapToObj(at -> spec.flags().get(at - columns)).toList());
  }

  private IntStream filled(int from, int to) {
    return IntStream.range(from, to).filter(at -> !blanks.contains(at));
  }
}
