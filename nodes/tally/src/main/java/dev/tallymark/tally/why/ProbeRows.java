package dev.tallymark.tally.why;

import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private final Map<String, Map<List<Term>, Long>> stamps = new HashMap<>();
  private int size;

  void add(String output, List<Term> row, long stamp) {
    stamps.computeIfAbsent(output, _ -> new HashMap<>()).put(row, stamp);
    byOutput.computeIfAbsent(output, _ -> new ArrayList<>()).add(row);
    size++;
  }

  /** The latest among the rows of an output. */
  long stamp(String output) {
    return stamps.getOrDefault(output, Map.of()).values().stream().reduce(Time.NEVER, Math::max);
  }

  /** Empty unless the output has the row. */
  Optional<Long> stamp(String output, List<Term> row) {
    return Optional.ofNullable(stamps.getOrDefault(output, Map.of()).get(row));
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

  /** The change keeps the order of the rows. */
  void replaceAll(UnaryOperator<List<List<Term>>> change) {
    byOutput.replaceAll(
        (output, rows) -> {
          List<List<Term>> changed = change.apply(rows);
          var stamped = new HashMap<List<Term>, Long>();
          for (int i = 0; i < rows.size(); i++) {
            stamped.put(changed.get(i), stamp(output, rows.get(i)).orElseThrow());
          }
          stamps.put(output, stamped);
          return changed;
        });
  }

  static Map<Term.Variable, Term> binding(List<Term.Variable> columns, List<Term> row) {
    var binding = new LinkedHashMap<Term.Variable, Term>();
    columns.forEach(column -> binding.put(column, row.get(binding.size())));
    return binding;
  }
}
