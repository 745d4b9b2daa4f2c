package dev.tallymark.tally.share;

import dev.tallymark.analyzer.share.Filter;
import dev.tallymark.analyzer.share.FindFilter;
import dev.tallymark.analyzer.share.SharedStage;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Which tables a reader filters. Any choice gives the same answers, so it goes by cost alone.
 *
 * @param rates of the received tables when it was made, which decide among the filters of these
 */
record Choice(List<String> tables, SortedMap<String, Long> rates) {
  static final Choice NONE = new Choice(List.of(), new TreeMap<>());

  /** All combinations are tried, of this many of the broadest tables. */
  private static final int MOST_TABLES = 4;

  Filter filter(SharedStage stage) {
    return find(stage).orElseThrow();
  }

  /** This one, unless another is clearly cheaper. */
  Choice reconsidered(
      SharedStage stage, List<String> allowed, SortedMap<String, Long> now, int costOfAKey) {
    List<String> broadest =
        allowed.stream()
            .sorted(Comparator.comparing(now::get, Comparator.reverseOrder()))
            .limit(MOST_TABLES)
            .toList();
    Choice best = this;
    double least =
        allowed.containsAll(tables)
            ? new Choice(tables, now).cost(stage, costOfAKey) * 3 / 4
            : Double.POSITIVE_INFINITY;
    for (int some = 0; some < 1 << broadest.size(); some++) {
      int chosen = some;
      var other =
          new Choice(
              broadest.stream()
                  .filter(t -> (chosen >> broadest.indexOf(t) & 1) == 1)
                  .sorted()
                  .toList(),
              now);
      double cost = other.cost(stage, costOfAKey);
      if (cost < least && !other.tables.equals(tables)) {
        best = other;
        least = cost;
      }
    }
    return best;
  }

  /** Among the tables that could be filtered. Each counts a little, even if nothing has come. */
  private double cost(SharedStage stage, int costOfAKey) {
    Optional<Filter> filter = find(stage);
    if (filter.isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    long open =
        stage.filterable().keySet().stream()
            .filter(table -> !tables.contains(table))
            .mapToLong(table -> 1 + rate(table))
            .sum();
    return open + costOfAKey * filter.get().ways().stream().mapToDouble(Filter.Way::weight).sum();
  }

  private Optional<Filter> find(SharedStage stage) {
    return tables.isEmpty()
        ? Optional.of(Filter.NONE)
        : FindFilter.of(stage.stage(), stage.lineages(), tables, this::rate);
  }

  private long rate(String table) {
    return rates.getOrDefault(table, 0L);
  }

  void write(Out out) {
    out.list(tables, (table, o) -> o.text(table));
    out.list(rates.entrySet(), (rate, o) -> o.text(rate.getKey()).natural(rate.getValue()));
  }

  static Choice read(In in) {
    var choice = new Choice(in.list(In::text), new TreeMap<>());
    for (int left = in.index(); left > 0; left--) {
      choice.rates.put(in.text(), in.natural());
    }
    return choice;
  }
}
