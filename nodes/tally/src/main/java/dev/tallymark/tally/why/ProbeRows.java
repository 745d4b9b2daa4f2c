package dev.tallymark.tally.why;

import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** What a probe has given so far, by output. Each value is a constant term. */
final class ProbeRows {
  /** So that no explanation depends on the order in which rows came. */
  static final Comparator<List<Term>> ORDER =
      (left, right) -> {
        int order = 0;
        for (int i = 0; order == 0 && i < left.size(); i++) {
          order =
              left.get(i) instanceof Term.Symbol(String text)
                  ? text.compareTo(((Term.Symbol) right.get(i)).value())
                  : Long.compare(
                      ((Term.Numeric) left.get(i)).bits(), ((Term.Numeric) right.get(i)).bits());
        }
        return order;
      };

  private final Map<String, List<List<Term>>> byOutput = new HashMap<>();
  private final Map<String, Long> stamps = new HashMap<>();
  private int size;

  void add(String output, List<Term> row, long stamp) {
    stamps.merge(output, stamp, Math::max);
    byOutput.computeIfAbsent(output, _ -> new ArrayList<>()).add(row);
    size++;
  }

  /** The latest among the rows of an output. */
  long stamp(String output) {
    return stamps.getOrDefault(output, Time.NEVER);
  }

  int mostOfOneOutput() {
    return byOutput.values().stream().mapToInt(List::size).max().orElse(0);
  }

  int size() {
    return size;
  }

  int count(String output) {
    return byOutput.getOrDefault(output, List.of()).size();
  }

  List<List<Term>> of(String output) {
    return byOutput.getOrDefault(output, List.of()).stream().sorted(ORDER).toList();
  }

  void replaceAll(UnaryOperator<List<List<Term>>> change) {
    byOutput.replaceAll((_, rows) -> change.apply(rows));
  }

  static Map<Term.Variable, Term> binding(List<Term.Variable> columns, List<Term> row) {
    var binding = new LinkedHashMap<Term.Variable, Term>();
    columns.forEach(column -> binding.put(column, row.get(binding.size())));
    return binding;
  }
}
