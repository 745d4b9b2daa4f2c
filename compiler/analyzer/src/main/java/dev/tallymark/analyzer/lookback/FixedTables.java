package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What one version's tables say of a report's key. Where that takes too much work, it is no. */
final class FixedTables {
  /** A window that is open at a change lies within this of it, but for the lateness. */
  private static final long NEAR = Duration.ofDays(3).toMillis();

  private final Derivations version;
  private final TableQuestions questions;
  private final long at;
  private final Map<List<Object>, Boolean> answers = new HashMap<>();

  /** {@code at} is the time of the change. */
  FixedTables(Derivations version, TableReader tables, long at) {
    this.version = version;
    questions = new TableQuestions(version.program(), tables);
    this.at = Math.clamp(at, -LookBack.LAST_CLOCK, LookBack.LAST_CLOCK);
  }

  /** Whether all rows of the relation that agree in the given columns agree in this one. */
  boolean fixes(String relation, List<Integer> given, int column) {
    return answers.computeIfAbsent(
        List.of(relation, given, column),
        _ -> {
          List<Term> row = RowTest.rowOf(version.program().relation(relation));
          List<Term> asked =
              Stream.concat(given.stream(), Stream.of(column)).map(row::get).toList();
          var seen = new HashSet<List<Object>>();
          return questions
              .rows(asked, List.of(new Literal.Atom(relation, row, Span.NOWHERE)))
              .filter(all -> all.stream().allMatch(one -> seen.add(one.subList(0, given.size()))))
              .isPresent();
        });
  }

  /** Whether no zone that the body can give this call changes its clocks near the change. */
  boolean isSteady(CalendarCall call, List<Literal> body) {
    long reach = NEAR + Math.min(version.longestLateness(), LookBack.LAST_CLOCK);
    Literal differ =
        Literals.compare(
            Literal.Operator.NOT_EQUAL,
            call.format(new Term.Numeric(at - reach, Type.TIME), "%z"),
            call.format(new Term.Numeric(at + reach, Type.TIME), "%z"));
    return neverHolds(
        Literals.concat(call.zone() instanceof Term.Symbol ? List.of() : body, List.of(differ)));
  }

  /** Whether the tables and the constants alone leave the body no binding. */
  boolean neverHolds(List<Literal> body) {
    List<Literal> timeless = body.stream().filter(version.needs()::timeless).toList();
    Set<Variable> known = Variables.bound(timeless, Set.of());
    List<Literal> asked =
        timeless.stream().filter(one -> known.containsAll(Variables.of(one))).toList();
    return answers.computeIfAbsent(
        List.copyOf(asked),
        _ -> questions.ranges(List.of(), asked).filter(List::isEmpty).isPresent());
  }
}
