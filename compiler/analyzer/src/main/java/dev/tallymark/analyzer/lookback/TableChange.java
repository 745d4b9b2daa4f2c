package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Term;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The tables of a version, and those of the next.
 *
 * @param changed the static relations whose tables differ
 */
public record TableChange(Set<String> changed, Probe before, Probe after, Sequel sequel) {
  static final Probe NO_ROWS = _ -> Optional.of(List.of());

  /** An edit to this text, while all tables are empty. */
  public static TableChange none(String next) {
    return new TableChange(Set.of(), NO_ROWS, NO_ROWS, new Sequel(next, List.of()));
  }

  /** Whether the output has the same rules and tables in both versions. */
  boolean leavesAlone(String output, Analysis old, Analysis next) {
    return Collections.disjoint(beneath(output, old), changed)
        && textOf(output, old).equals(textOf(output, next));
  }

  static List<String> textOf(String output, Analysis version) {
    return beneath(output, version).stream()
        .flatMap(relation -> version.needs().dependencies().rules(relation).stream())
        .map(Printer::print)
        .sorted()
        .toList();
  }

  static Set<String> beneath(String output, Analysis version) {
    return version.needs().dependencies().beneath(List.of(output), _ -> false);
  }

  /** Evaluates a program with one output, which reads only tables, by their relations' names. */
  @FunctionalInterface
  public interface Probe extends TableReader {
    default Optional<List<List<Term>>> rows(Program program) {
      List<Column> columns = program.relation(program.outputs().getFirst()).columns();
      return answers(program).map(all -> all.stream().map(row -> constants(columns, row)).toList());
    }

    private static List<Term> constants(List<Column> columns, List<Object> row) {
      return IntStream.range(0, columns.size())
          .<Term>mapToObj(
              i ->
                  row.get(i) instanceof Long bits
                      ? new Term.Numeric(bits, columns.get(i).type())
                      : new Term.Symbol((String) row.get(i)))
          .toList();
    }
  }
}
