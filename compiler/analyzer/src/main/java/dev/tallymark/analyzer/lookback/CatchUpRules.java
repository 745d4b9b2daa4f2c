package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Rewrites a new version so that its outputs have just the rows that catch up. Each test reads one
 * row or one fact, and public tables. So nothing leaves a depot to be compared.
 */
public final class CatchUpRules {
  /**
   * An earlier version.
   *
   * @param ranToTheChange false if an earlier change stopped it. Only the tests on times and facts
   *     count then, or each new table would give again all that an old edit gave.
   * @param outputs those for which it could have been waiting on other rows than the new version
   * @param edited those whose rules differ from the new version's
   */
  public record Earlier(
      Analysis analysis, boolean ranToTheChange, Set<String> outputs, Set<String> edited) {}

  /**
   * @param stoppedAt the old versions have given all that is final by then
   * @param until the new version's own run gives all that is final later
   * @param requestedStart nobody asked for the answers that are final by then
   */
  public record Times(long stoppedAt, long until, long requestedStart) {}

  /** The rules have too many ways to derive a row to be tested one by one. */
  private static final class TooManyWays extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Derivations next;
  private final Times times;
  private final TableReader tables;
  private final ProgramDraft draft;
  private final StampTests names = new StampTests("catch-up");

  private CatchUpRules(Analysis next, Times times, TableReader tables) {
    this.next = new Derivations(next);
    this.times = times;
    this.tables = tables;
    draft = new ProgramDraft(next.program());
  }

  /** It may also give rows that are final after the change. Empty if the rules are too tangled. */
  public static Optional<Program> of(
      Analysis next, List<Earlier> earlier, Times times, TableReader tables) {
    try {
      return Optional.of(new CatchUpRules(next, times, tables).write(earlier));
    } catch (TooManyWays _) {
      return Optional.empty();
    }
  }

  private Program write(List<Earlier> earlier) {
    List<Derivations> olds = earlier.stream().map(one -> new Derivations(one.analysis)).toList();
    // One tangled output spoils all, so that is found out before the others' tests are written.
    for (int i = 0; i < earlier.size(); i++) {
      for (String output : earlier.get(i).outputs) {
        if (!next.needs().timeless(output)
            && !StateOutput.is(next.program().relation(output))
            && olds.get(i).hasTooManyWays(output)) {
          throw new TooManyWays();
        }
      }
    }
    for (String output : next.program().outputs()) {
      if (next.needs().timeless(output)) {
        continue;
      }
      if (StateOutput.is(next.program().relation(output))) {
        StateCatchUp.rulesOf(output, next, earlier, times)
            .forEach(rule -> draft.addToOutput(output, rule));
        continue;
      }
      var tests = new ArrayList<OldOutput>();
      for (int i = 0; i < earlier.size(); i++) {
        if (earlier.get(i).outputs.contains(output)) {
          String prefix = "earlier %d/".formatted(i);
          tests.add(new OldOutput(earlier.get(i), olds.get(i), output, prefix));
        }
      }
      long givesAllAfter = times.stoppedAt < times.until ? times.stoppedAt : Time.FOR_EVER;
      if (tests.stream().anyMatch(OldOutput::isEditWithNoTime)) {
        givesAllAfter = Math.min(givesAllAfter, times.requestedStart);
      }
      var rules = new ArrayList<>(finalAfter(output, givesAllAfter));
      if (givesAllAfter != Time.NEVER) {
        tests.forEach(old -> rules.addAll(old.openRows()));
      }
      rules.forEach(rule -> draft.addToOutput(output, rule));
    }
    return draft.finish();
  }

  private List<Rule> finalAfter(String output, long time) {
    if (time >= times.until) {
      return List.of();
    }
    Function<Literal, List<List<Literal>>> isLater =
        literal ->
            next.waitsOf(literal).stream()
                .map(wait -> new RowTest(List.of(), wait).after(time))
                .toList();
    return new RowParts(next, draft, "/later for " + output, _ -> time == Time.NEVER, isLater)
        .of(output);
  }

  private static List<Way> all(Optional<List<Way>> ways) {
    return ways.orElseThrow(TooManyWays::new);
  }

  private static Rule with(Rule rule, List<Literal> more) {
    return new Rule(rule.head(), Literals.concat(rule.body(), more), rule.span());
  }

  /** The tests of one output against one earlier version. */
  private final class OldOutput {
    private final Earlier version;
    private final Derivations old;
    private final String output;
    private final String prefix;
    private final List<Term> row;
    private final List<Way> ways;
    private final OpenWaits waits;
    private final EarlierTables oldTables;
    private final List<RowTest> ofRow;
    private final Set<Integer> shownTimes = new TreeSet<>();
    private final Set<Integer> shownNames = new TreeSet<>();
    private final Set<Integer> shownAggregates = new TreeSet<>();
    private final Map<String, List<List<Literal>>> ofFacts = new HashMap<>();

    OldOutput(Earlier version, Derivations old, String output, String prefix) {
      this.version = version;
      this.old = old;
      this.output = output;
      this.prefix = prefix;
      row = RowTest.rowOf(next.program().relation(output));
      ways = all(old.waysOf(output));
      waits = new OpenWaits(old, ways);
      oldTables = new EarlierTables(version.analysis, prefix, draft, next.program().schema());
      List<Integer> key =
          ReportKeys.of(old.program(), output)
              .orElseGet(() -> IntStream.range(0, row.size()).boxed().toList());
      ofRow = waits.boundedByRow(new TreeSet<>(key));
      Set<Variable> bounding =
          Variables.ofTerms(ofRow.stream().flatMap(test -> test.ends().stream()).toList());
      for (int column : key) {
        boolean isTime = waits.showsATime(column) || bounding.contains(row.get(column));
        if (isTime) {
          shownTimes.add(column);
        } else {
          (waits.showsAnAggregate(column) ? shownAggregates : shownNames).add(column);
        }
      }
    }

    /** A total with no key would come a second time, with another value. */
    boolean isEditWithNoTime() {
      return version.ranToTheChange
          && version.edited.contains(output)
          && (shownTimes.isEmpty() || waits.waitsForEverOnAShownFact())
          && shownAggregates.stream().noneMatch(this::nextShowsAnAggregate);
    }

    private boolean nextShowsAnAggregate(int column) {
      return next.waysOf(output)
          .map(own -> new OpenWaits(next, own).showsAnAggregate(column))
          .orElse(true);
    }

    List<Rule> openRows() {
      List<List<Literal>> rowTests = ready(ofRow);
      var rules = new ArrayList<Rule>();
      var onFacts =
          new RowParts(
              next,
              draft,
              "/on facts for " + prefix + output,
              b -> !next.mayLackFacts(b),
              _ -> List.of());
      for (Rule rule : onFacts.of(output)) {
        rowTests.forEach(test -> rules.add(with(rule, applied(test, rule.head().arguments()))));
      }
      rules.addAll(
          new RowParts(next, draft, "/open for " + prefix + output, _ -> false, this::ofFact)
              .of(output));
      rules.addAll(factless(rowTests));
      return rules.isEmpty() ? rules : unlessFinished(rules);
    }

    /** A fact that came late is tested as the fact that it would have been. */
    private List<List<Literal>> ofFact(Literal literal) {
      if (!(next.streamOf(literal).orElse(null) instanceof Relation stream)) {
        return List.of();
      }
      List<Term> fact = ((Literal.Atom) literal).arguments();
      if (!ofFacts.containsKey(stream.name())) {
        ofFacts.put(stream.name(), ready(waits.boundedByFact(stream)));
      }
      return ofFacts.get(stream.name()).stream().map(test -> applied(test, fact)).toList();
    }

    private List<Rule> factless(List<List<Literal>> rowTests) {
      List<Way> own = all(next.factlessWaysOf(output));
      List<List<Literal>> isOpen =
          own.isEmpty() || !version.ranToTheChange
              ? List.of()
              : ready(waits.unfinished(shownNames));
      String last = isOpen.isEmpty() ? "" : declareLastDeadlines();
      var rules = new ArrayList<Rule>();
      for (Way way : own) {
        var tests = new ArrayList<List<Literal>>();
        rowTests.forEach(test -> tests.add(applied(test, way.row())));
        for (List<Term> wait : isOpen.isEmpty() ? List.<List<Term>>of() : latestWaits(way)) {
          tests.add(Literals.concat(anyOf(isOpen, way.row()), afterLast(last, way, wait)));
        }
        for (List<Literal> test : way.waits().isEmpty() ? List.<List<Literal>>of() : tests) {
          narrowed(way, test).ifPresent(rules::add);
        }
      }
      return rules;
    }

    private List<List<Term>> latestWaits(Way way) {
      List<RowTest> each = way.waits().stream().map(w -> new RowTest(way.body(), w)).toList();
      return RowTest.widest(each, next.needs()).stream().map(RowTest::ends).toList();
    }

    private String declareLastDeadlines() {
      var columns = new ArrayList<>(shownNames.stream().map(row::get).toList());
      columns.add(new Term.Numeric(0, Type.TIME));
      Relation past = ProgramDraft.derived(prefix + "past deadlines of " + output, columns);
      String last = prefix + "last deadline of " + output;
      draft.declare(past);
      draft.declareLike(last, past.name());
      for (Rule rule : OpenDeadlines.past(past.name(), old, ways, shownNames, times.stoppedAt)) {
        draft.add(past.name(), new Rule(rule.head(), oldTables.imported(rule.body()), rule.span()));
      }
      draft.add(last, OpenDeadlines.last(last, past));
      return last;
    }

    /** Ticks have no beginning, so a row on one needs a past deadline to be later than. */
    private List<Literal> afterLast(String last, Way way, List<Term> wait) {
      var deadline = new Variable("last past deadline", Type.TIME);
      var arguments = new ArrayList<>(shownNames.stream().map(way.row()::get).toList());
      arguments.add(deadline);
      var body = new ArrayList<Literal>(List.of(new Literal.Atom(last, arguments, Span.NOWHERE)));
      if (OpenDeadlines.freeTicks(way, next).isEmpty()) {
        body.add(
            Literals.compare(Literal.Operator.LESS_OR_EQUAL, StampTests.least(wait), deadline));
        return List.of(StampTests.none(body, Variables.of(way.body())));
      }
      wait.forEach(time -> body.add(Literals.compare(Literal.Operator.GREATER, time, deadline)));
      return body;
    }

    /**
     * The rule with the least times of its candidates spelled out, which bounds its look-back.
     * Empty if the tables leave it no candidate that is final by the change.
     */
    private Optional<Rule> narrowed(Way way, List<Literal> test) {
      var body = new ArrayList<>(Literals.concat(way.body(), test));
      var fixed = new ArrayList<>(body.stream().filter(next.needs()::timeless).toList());
      way.waits().forEach(wait -> fixed.add(StampTests.noLater(wait, times.until)));
      Set<Variable> known = Variables.bound(fixed, Set.of());
      fixed.removeIf(literal -> !known.containsAll(Variables.of(literal)));
      Set<Variable> placing = Variables.of(body.stream().filter(l -> !fixed.contains(l)).toList());
      List<Variable> numbers =
          placing.stream().filter(v -> known.contains(v) && Linear.isInteger(v.type())).toList();
      if (new TableQuestions(draft.current(), tables).ranges(numbers, fixed).orElse(null)
          instanceof List<LongSummaryStatistics> ranges) {
        if (ranges.isEmpty()) {
          return Optional.empty();
        }
        for (int i = 0; i < numbers.size(); i++) {
          body.add(ImpliedBounds.atLeast(numbers.get(i), ranges.get(i).getMin()));
        }
      }
      return Optional.of(
          new Rule(new Literal.Atom(output, way.row(), Span.NOWHERE), body, Span.NOWHERE));
    }

    /** Leaves out each row that shows the time of a fact that the old version had finished with. */
    private List<Rule> unlessFinished(List<Rule> rules) {
      Set<Integer> copied = OpenWaits.copiedColumns(old, ways);
      copied.retainAll(
          next.waysOf(output).map(own -> OpenWaits.copiedColumns(next, own)).orElse(Set.of()));
      if (Collections.disjoint(copied, shownTimes)) {
        return rules;
      }
      List<List<Literal>> unfinished = ready(waits.unfinished(copied));
      return unfinished.isEmpty()
          ? List.of()
          : rules.stream()
              .map(rule -> with(rule, anyOf(unfinished, rule.head().arguments())))
              .toList();
    }

    /** Bodies over {@link RowTest#column}, with what no row has a say in decided now. */
    private List<List<Literal>> ready(List<RowTest> tests) {
      var bodies = new LinkedHashSet<List<Literal>>();
      for (RowTest test : tests) {
        List<Literal> body = oldTables.imported(test.after(times.stoppedAt));
        new UnkeyedTables(new TableQuestions(draft.current(), tables), old.needs())
            .without(body)
            .ifPresent(bodies::add);
      }
      return bodies.contains(List.of()) ? List.of(List.of()) : List.copyOf(bodies);
    }
  }

  private List<Literal> applied(List<Literal> test, List<Term> values) {
    Set<Variable> used = Variables.of(test);
    var columns = new ArrayList<Term>();
    var given = new ArrayList<Term>();
    for (int i = 0; i < values.size(); i++) {
      for (Variable column : used) {
        if (column.name().equals(RowTest.column(i, column.type()).name())) {
          columns.add(column);
          given.add(values.get(i));
        }
      }
    }
    return names.instance(columns, test, given);
  }

  private List<Literal> anyOf(List<List<Literal>> tests, List<Term> values) {
    if (tests.size() == 1) {
      return applied(tests.getFirst(), values);
    }
    Set<Variable> outer = Variables.ofTerms(values);
    List<Literal> noneHolds =
        tests.stream().map(test -> StampTests.none(applied(test, values), outer)).toList();
    return List.of(StampTests.none(noneHolds, outer));
  }
}
