package dev.tallymark.tally.question;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.question.TickTests.Varies;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a question over the first year of all time, with no facts, and notes which rules fire. */
final class FactlessRun {
  /** The values of {@code shown} wherever the body holds. */
  private record Watch(List<Term> shown, List<Literal> body) {}

  private static final long LAST_CLOSE = 400 * 86_400_000L;
  private static final long STEPS_PER_SLICE = 20_000;
  private static final long MAX_STEPS = 10_000_000;
  private static final long MAX_STATE_BYTES = 32 << 20;

  // A name that a roster lacks is as far as the slowest depot, so one stands for them all.
  private static final Roster EVERY_DEPOT = new Roster(List.of(""));

  private static final Literal NEVER =
      Literals.equal(new Term.Numeric(0, Type.NUMBER), new Term.Numeric(1, Type.NUMBER));

  private final Analysis question;
  private final Map<String, List<byte[]>> statics = new HashMap<>();
  private final Program program;
  private final Dependencies graph;

  FactlessRun(Analysis question, Function<String, List<byte[]>> tables) {
    ScopedProgram.staticsReadBy(question).forEach(name -> statics.put(name, tables.apply(name)));
    this.question = question;
    program = question.program();
    graph = question.needs().dependencies();
  }

  /** The depots of a group that has no outer variable. Empty too if that is too much work. */
  List<String> membersOf(Wait.Group group) {
    var members = new Watch(List.of(group.depot()), group.body());
    return run(program, List.of(members), _ -> false).stream()
        .flatMap(rows -> rows.getFirst().stream())
        .map(row -> (String) row.getFirst())
        .toList();
  }

  /** A rule that has not fired when the work runs out counts as one that does not. */
  boolean ticksGiveAnswers() {
    List<Watch> answers =
        factlessRules().stream()
            .filter(rule -> program.outputs().contains(rule.head().relation()) && joinsATick(rule))
            .map(rule -> new Watch(List.of(), rule.body()))
            .toList();
    Predicate<List<Set<List<Object>>>> any = rows -> !rows.stream().allMatch(Set::isEmpty);
    // If it cannot run, the fleet will stop it too, and say why.
    return run(program, answers, any).filter(any).isPresent();
  }

  /**
   * Whether some rule may have a series of rows that begins after 1970, but by {@code start}. A
   * series is the rows that agree in what does not vary with the ticks. The rules run as they are,
   * and again without their tests of the date: a series that only the latter give has a date.
   */
  boolean mayHaveDatedRowsBy(long start) {
    var empty = new WithoutFacts(program);
    Program factless = empty.program();
    var tests = new TickTests(factless);
    Dependencies ticking = Dependencies.of(factless);
    var pairs = new ArrayList<Watch>();
    for (Rule written : factlessRules()) {
      if (!(empty.of(written).orElse(null) instanceof Rule rule)) {
        continue;
      }
      var undated = new UndatedRule(rule, tests, awaitedBy(written), start);
      if (rule.body().stream().allMatch(ticking::timeless)) {
        pairs.add(new Watch(List.of(), undated.without(Varies.IN_CYCLES)));
        pairs.add(new Watch(List.of(), List.of(NEVER)));
      } else if (undated.testsTheDate()) {
        pairs.add(new Watch(undated.series(), undated.without(Varies.WITH_THE_DATE)));
        pairs.add(new Watch(undated.series(), rule.body()));
        // The work may run out before a long cycle has come round.
        pairs.add(new Watch(List.of(), undated.without(Varies.IN_CYCLES)));
        pairs.add(new Watch(List.of(), rule.body()));
      }
    }
    return run(factless, pairs, _ -> false)
        .map(
            rows ->
                IntStream.range(0, rows.size() / 2)
                    .anyMatch(i -> !rows.get(2 * i + 1).containsAll(rows.get(2 * i))))
        .orElse(true);
  }

  /** Times before which no row of the rule is final. */
  private List<Term> awaitedBy(Rule rule) {
    return question.points().stream()
        .flatMap(
            one ->
                one instanceof Analysis.Waits waits && waits.rule().equals(rule)
                    ? waits.need().stream()
                    : Stream.empty())
        .filter(
            wait ->
                wait instanceof Wait.Close close
                    && !close.mayNameNoDepot()
                    && close.through().size() == 1)
        .map(wait -> wait.through().getFirst())
        .toList();
  }

  /** The rules of the derivations of answers that have a time, and no positive fact. */
  private List<Rule> factlessRules() {
    var found = new LinkedHashSet<Rule>();
    var relations = new HashSet<String>();
    for (int known = -1; known < found.size(); ) {
      known = found.size();
      for (Rule rule : program.rules()) {
        if (joined(rule).allMatch(name -> isTick(name) || relations.contains(name))
            && question.thresholds(rule).isEmpty()) {
          found.add(rule);
          relations.add(rule.head().relation());
        }
      }
    }
    Set<String> used = joinedBeneath(program.outputs(), found::contains);
    return found.stream()
        .filter(rule -> used.contains(rule.head().relation()))
        .filter(rule -> !rule.body().stream().allMatch(graph::timeless))
        .toList();
  }

  private boolean joinsATick(Rule rule) {
    return joinedBeneath(joined(rule).toList(), _ -> true).stream().anyMatch(this::isTick);
  }

  private Set<String> joinedBeneath(List<String> relations, Predicate<Rule> through) {
    var reached = new HashSet<>(relations);
    var pending = new ArrayDeque<>(relations);
    while (!pending.isEmpty()) {
      graph.rules(pending.remove()).stream()
          .filter(through)
          .flatMap(this::joined)
          .filter(reached::add)
          .forEach(pending::add);
    }
    return reached;
  }

  private Stream<String> joined(Rule rule) {
    return rule.body().stream()
        .filter(one -> one instanceof Literal.Atom && !graph.timeless(one))
        .map(atom -> ((Literal.Atom) atom).relation());
  }

  private boolean isTick(String relation) {
    return program.relation(relation).kind() instanceof Relation.Tick;
  }

  /**
   * The rows of each watch, once they are enough, or else at the last close that the work allows.
   * Empty if the rules cannot run.
   */
  private Optional<List<Set<List<Object>>>> run(
      Program rules, List<Watch> watches, Predicate<List<Set<List<Object>>>> enough) {
    if (watches.isEmpty()) {
      return Optional.of(List.of());
    }
    if (!(planFor(rules, watches).orElse(null) instanceof Plan plan)) {
      return Optional.empty();
    }
    List<Set<List<Object>>> rows =
        watches.stream().<Set<List<Object>>>map(_ -> new HashSet<>()).toList();
    Engine engine =
        Engines.create(
            new Engine.Setup(plan.schema(), plan.stages().getFirst(), statics, 0),
            (_, tuple) -> {
              List<Object> row = Values.decode(tuple.values());
              rows.get((int) Values.number(tuple.values(), 0)).add(row.subList(1, row.size()));
            });
    int streams = Math.max(1, plan.schema().streams().size());
    Optional<List<Set<List<Object>>>> settled = Optional.empty();
    long closed = 0;
    try {
      while (engine.work() < MAX_STEPS && engine.stateBytes() < MAX_STATE_BYTES) {
        boolean isIdle = engine.run(STEPS_PER_SLICE);
        if (enough.test(rows) || (isIdle && closed == LAST_CLOSE)) {
          return Optional.of(rows);
        }
        if (isIdle) {
          if (closed > 0) {
            settled = Optional.of(rows.stream().<Set<List<Object>>>map(HashSet::new).toList());
          }
          closed = Math.min(2 * closed + 1, LAST_CLOSE);
          engine.advance(Cut.level(EVERY_DEPOT, streams, closed));
        }
      }
    } catch (Runaway _) {
      return settled;
    }
    return settled;
  }

  /** Each watch is an output, whose rows begin with its position. */
  private static Optional<Plan> planFor(Program program, List<Watch> watches) {
    var rules = new ArrayList<>(program.rules());
    var relations = new LinkedHashMap<>(program.relations());
    var outputs = new ArrayList<String>();
    for (Watch watch : watches) {
      String name = "factless/" + outputs.size();
      var row = new ArrayList<>(watch.shown);
      row.addFirst(new Term.Numeric(outputs.size(), Type.NUMBER));
      List<Column> columns =
          IntStream.range(0, row.size())
              .mapToObj(i -> new Column("c" + i, row.get(i).type(), Column.Role.PLAIN))
              .toList();
      relations.put(name, new Relation(name, columns, new Relation.Derived(), Span.NOWHERE));
      rules.add(
          new Rule(
              new Literal.Atom(name, List.copyOf(row), Span.NOWHERE), watch.body, Span.NOWHERE));
      outputs.add(name);
    }
    var probe = new Program(program.schema(), relations, rules, outputs);
    return QuestionPlan.withLooseTicks(
            probe, new Layout.OneProcess(), StartPoint.BEGINNING, Time.NEVER)
        .value()
        .map(made -> made.compiled().plan());
  }
}
