package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.lookback.Candidates.Basis;
import dev.tallymark.analyzer.lookback.Candidates.Candidate;
import dev.tallymark.analyzer.lookback.Candidates.Way;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The windows that two versions of a report have around a change, as their rules and tables compute
 * them for supposed facts.
 *
 * @param column the one that shows a window
 * @param lastShared under the clock, the old version gives no window that ends later
 */
record ListedWindows(int column, long at, long lastShared, List<Pair> pairs) {
  private static final int SUPPOSED_FACTS = 256;

  /** One depot's windows, say, in each version: when each ends, by the value that it shows. */
  record Pair(NavigableMap<Long, Long> old, NavigableMap<Long, Long> next) {
    /** As far as both are listed. */
    boolean showTheSame() {
      long first = Math.max(old.firstKey(), next.firstKey());
      long last = Math.min(old.lastKey(), next.lastKey());
      return first <= last
          && old.subMap(first, true, last, true)
              .keySet()
              .equals(next.subMap(first, true, last, true).keySet());
    }

    boolean shareOneThatEndsAfter(long time) {
      return old.entrySet().stream()
          .anyMatch(one -> time < one.getValue() && one.getValue().equals(next.get(one.getKey())));
    }

    boolean skipsNoTime(long edge) {
      return showTheSame() || (edge < old.lastKey() && endBy(edge, next) <= endBy(edge, old));
    }

    private static long endBy(long edge, NavigableMap<Long, Long> windows) {
      return windows.floorEntry(edge) instanceof Map.Entry<Long, Long> last
          ? last.getValue()
          : Time.NEVER;
    }
  }

  private record Series(Map<Integer, Term> name, Set<Term> symbols) {
    boolean mayBe(Series other) {
      return !name.isEmpty()
          || symbols.isEmpty()
          || other.symbols.isEmpty()
          || !Collections.disjoint(symbols, other.symbols);
    }
  }

  private record Version(String output, Analysis rules, TableChange.Probe tables) {
    List<Way> ways() {
      return new Candidates(rules, tables, 0, 0, 1).waysOf(output);
    }

    long lateness() {
      return LateUnions.latenessIn(rules.program()).values().stream().reduce(0L, Math::max);
    }

    Stream<Candidate> around(long time, long reach) {
      var all = new Candidates(rules, tables, time, reach, 1 + reach / SUPPOSED_FACTS);
      return all.waysOf(output).stream()
          .flatMap(
              way ->
                  all
                      .of(way)
                      .orElseThrow(
                          () ->
                              new Unproved(
                                  "`%s` has too many windows to compare".formatted(output)))
                      .stream());
    }

    /** When the last window of a fact at this time ends. */
    long lastEnd(long time) {
      return around(time, 0)
          .mapToLong(Candidate::deadline)
          .filter(end -> end < LookBack.LAST_CLOCK)
          .reduce(time, Math::max);
    }

    /** Whether no window has facts on both sides of a clock. */
    boolean endsAllAt(long clock) {
      return ways().stream().allMatch(way -> way.basis() != Basis.TABLES)
          && around(clock, 0)
              .allMatch(one -> clock < one.tick() || one.deadline() - lateness() <= clock);
    }

    Map<Series, NavigableMap<Long, Long>> windows(
        long time, long reach, int column, Set<Integer> names) {
      var all = new LinkedHashMap<Series, NavigableMap<Long, Long>>();
      long lateness = lateness();
      for (Candidate one : around(time, reach).toList()) {
        Set<Term> symbols =
            one.subject().stream()
                .filter(Term.Symbol.class::isInstance)
                .collect(Collectors.toSet());
        all.computeIfAbsent(new Series(one.only(names), symbols), _ -> new TreeMap<>())
            .merge(
                ((Term.Numeric) requireNonNull(one.row().get(column))).bits(),
                one.deadline() - lateness,
                Math::max);
      }
      return all;
    }
  }

  /**
   * Empty if no column shows a window that clocks and tables tell, or if the clock keeps them
   * apart.
   */
  static Optional<ListedWindows> around(
      long at, long clock, String output, Analysis before, Analysis after, TableChange tables) {
    var old = new Version(output, before, tables.before());
    var next = new Version(output, after, tables.after());
    List<Way> ways = Stream.concat(old.ways().stream(), next.ways().stream()).toList();
    List<Column> columns = before.program().relation(output).columns();
    int column =
        IntStream.range(0, columns.size())
            .filter(
                i ->
                    Linear.isInteger(columns.get(i).type())
                        && before.needs().dependencies().rules(output).stream()
                            .anyMatch(
                                rule -> !(rule.head().arguments().get(i) instanceof Term.Numeric))
                        && ways.stream().allMatch(way -> way.timed().contains(i)))
            .findFirst()
            .orElse(-1);
    long lastShared = column >= 0 && old.endsAllAt(clock) ? clock : Time.FOR_EVER;
    if (column < 0 || (lastShared == clock && next.endsAllAt(clock))) {
      return Optional.empty();
    }
    Set<Integer> names =
        IntStream.range(0, columns.size())
            .filter(
                i ->
                    ways.stream()
                        .allMatch(way -> way.columns().contains(i) && !way.timed().contains(i)))
            .boxed()
            .collect(Collectors.toSet());
    long end = Math.max(old.lastEnd(at), next.lastEnd(at)) + 1;
    long reach = 2 * (Math.max(old.lastEnd(end), next.lastEnd(end)) - at);
    var later =
        DeadlinePairs.grouped(
            next.windows(at, reach, column, names).entrySet(), one -> one.getKey().name);
    var pairs = new LinkedHashSet<Pair>();
    old.windows(at, reach, column, names)
        .forEach(
            (series, own) ->
                later.getOrDefault(series.name, List.of()).stream()
                    .filter(other -> series.mayBe(other.getKey()))
                    .forEach(other -> pairs.add(new Pair(own, other.getValue()))));
    return Optional.of(
        new ListedWindows(
            column,
            at - Math.max(old.lateness(), next.lateness()),
            lastShared,
            List.copyOf(pairs)));
  }

  boolean areTheSame() {
    return pairs.stream().allMatch(Pair::showTheSame);
  }

  /**
   * Whether both versions show a window that one has open, and may fold other facts for it. An edit
   * from hours to days makes other windows, though the first of each begins at midnight.
   */
  boolean mayGetTwoRows(boolean foldAlike, boolean isEdit) {
    for (Pair pair : pairs) {
      for (var window : pair.old.entrySet()) {
        long end = window.getValue();
        if (pair.next.get(window.getKey()) instanceof Long other
            && at < Math.max(end, other)
            && end <= lastShared
            && (end == other ? !foldAlike : !isEdit || pair.showTheSame())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether each series has an open window that is the same in both, as after a change of step. */
  boolean allShareAnOpenOne() {
    return !pairs.isEmpty() && pairs.stream().allMatch(pair -> pair.shareOneThatEndsAfter(at));
  }

  OptionalLong firstEdgeThatSkipsNoTime(long least) {
    return LongStream.concat(
            LongStream.of(least),
            pairs.stream()
                .flatMap(pair -> pair.old.tailMap(least).keySet().stream())
                .mapToLong(Long::longValue))
        .sorted()
        .distinct()
        .filter(edge -> pairs.stream().allMatch(pair -> pair.skipsNoTime(edge)))
        .findFirst();
  }
}
