package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the rows of a list of deadlines that answers after a start can rest on. */
final class OpenListings {
  private OpenListings() {}

  /**
   * The ranges of those rows' numbers, by table and column. It has only the tables that no rule
   * joins with a fact, and that no wait reads.
   */
  static Map<String, Map<Integer, LongSummaryStatistics>> of(
      Analysis analysis, long start, TableReader tables) {
    Program program = analysis.program();
    Needs needs = analysis.needs();
    var version = new Derivations(analysis);
    var questions = new TableQuestions(program, tables);
    var found = new HashMap<String, Map<Integer, LongSummaryStatistics>>();
    var readOtherwise = new HashSet<String>();
    Set<String> read = new HashSet<>();
    program
        .rules()
        .forEach(rule -> Literals.atoms(rule.body()).forEach(atom -> read.add(atom.relation())));
    for (Rule rule : program.rules()) {
      List<Literal> changing = rule.body().stream().filter(one -> !needs.timeless(one)).toList();
      List<Literal.Atom> atoms = Literals.atoms(rule.body());
      boolean isListed =
          !read.contains(rule.head().relation())
              && !changing.isEmpty()
              && changing.stream()
                  .allMatch(one -> one instanceof Literal.Point && !version.isThreshold(one));
      for (Literal.Atom atom : atoms) {
        if (!isListed
            || !rule.body().contains(atom)
            || !addOpenRows(
                atom,
                rule,
                version,
                start,
                questions,
                found.computeIfAbsent(atom.relation(), _ -> new HashMap<>()))) {
          readOtherwise.add(atom.relation());
        }
      }
    }
    found.keySet().removeAll(readOtherwise);
    return found;
  }

  /** False if that takes too much work. */
  private static boolean addOpenRows(
      Literal.Atom atom,
      Rule rule,
      Derivations version,
      long start,
      TableQuestions questions,
      Map<Integer, LongSummaryStatistics> ranges) {
    List<Term> row = atom.arguments();
    List<Integer> columns =
        IntStream.range(0, row.size()).filter(i -> row.get(i).type() == Type.TIME).boxed().toList();
    if (columns.isEmpty()) {
      return true;
    }
    List<List<Term>> waits =
        rule.body().stream()
            .filter(one -> !version.needs().timeless(one))
            .flatMap(one -> version.waitsOf(one).stream())
            .toList();
    OpenWaits.Evaluated listed = OpenWaits.evaluate(rule.body(), waits, Set.of(), version.needs());
    List<Literal> isOpen =
        Literals.concat(
            listed.conditions(),
            waits.isEmpty() ? List.of() : List.of(StampTests.anyLater(listed.ends(), start)));
    Optional<List<LongSummaryStatistics>> open =
        questions.ranges(columns.stream().map(row::get).toList(), isOpen);
    for (int i = 0; i < columns.size(); i++) {
      LongSummaryStatistics range =
          ranges.computeIfAbsent(columns.get(i), _ -> new LongSummaryStatistics());
      if (open.isPresent() && !open.get().isEmpty()) {
        range.combine(open.get().get(i));
      }
    }
    return open.isPresent();
  }
}
