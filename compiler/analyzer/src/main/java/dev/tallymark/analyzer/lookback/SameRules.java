package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.EarliestByNegation;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.analyzer.rewrite.UnifyEqualVariables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/**
 * One text under two sets of tables or two latenesses, so that its ways correspond one by one.
 *
 * @param changed the relations of either version that the other lacks, or has other rows of
 */
record SameRules(Version old, Version next, Set<String> changed) {
  /** Rules with the names that plans have for their tables. Each report is written out once. */
  record Version(Derivations rules, Map<String, List<Way>> ways, Map<Span, Boolean> early) {
    Version(Program scoped) {
      this(new Derivations(UnifyEqualVariables.apply(scoped)), new HashMap<>(), new HashMap<>());
    }

    static Version of(Program written, SortedMap<String, String> tables) {
      return new Version(ScopedProgram.of(written, new RunScope(Time.FOR_EVER, tables, List.of())));
    }

    static Version of(Program written, Forerunner.Setting setting, long since) {
      return of(
          LateUnions.since(LateUnions.with(written, setting.lateness()), since), setting.tables());
    }

    List<Way> waysOf(String output) {
      return ways.computeIfAbsent(output, _ -> ReportKeys.waysOf(rules, output));
    }

    /** The way, with the waits that its run has. A minimum may be final before its bound. */
    Way asRun(Way way) {
      var waits = new ArrayList<>(way.waits());
      for (Literal literal : way.body()) {
        if (literal instanceof Literal.Aggregate fold
            && fold.fold() == Literal.Fold.MIN
            && !rules.needs().timeless(fold)
            && endsEarly(fold)) {
          rules.waitsOf(fold).forEach(waits::remove);
          waits.addAll(rules.waitsOf(EarliestByNegation.noneBelow(fold, fold.result())));
        }
      }
      return new Way(way.row(), way.body(), List.copyOf(waits));
    }

    private boolean endsEarly(Literal.Aggregate least) {
      return early.computeIfAbsent(
          least.span(),
          span ->
              Analyzer.analyze(rules.program()).value().stream()
                  .flatMap(analysis -> analysis.points().stream())
                  .anyMatch(
                      verdict ->
                          verdict.point() instanceof Literal.Negation none
                              && none.span().equals(span)));
    }

    /** Empty if that takes too much work. */
    Optional<List<List<Object>>> rowsOf(List<Term> terms, List<Literal> body, TableReader tables) {
      return new TableQuestions(rules.program(), tables).rows(terms, body);
    }

    Set<String> read() {
      return rules.needs().dependencies().beneath(rules.program().outputs(), _ -> false);
    }
  }

  static SameRules of(Version old, Version next) {
    Set<String> same = RuleTexts.shared(old.rules.program(), next.rules.program(), _ -> true);
    same.retainAll(old.read());
    same.retainAll(next.read());
    var changed = new HashSet<>(old.read());
    changed.addAll(next.read());
    changed.removeAll(same);
    return new SameRules(old, next, changed);
  }

  /** A test that costs next to nothing, and that most programs fail. */
  static boolean mayHaveTotals(Program program) {
    return program.rules().stream()
        .flatMap(rule -> rule.body().stream())
        .anyMatch(Literal.Aggregate.class::isInstance);
  }

  /** One for each way of a report, and none for any other output. */
  List<TotalGroup> groupsOf(Version version, String output) {
    return version.waysOf(output).stream()
        .map(way -> new TotalGroup(way, version.rules, changed))
        .toList();
  }
}
