package dev.tallymark.tally.question;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Runs a question over the first year of all time, with no facts, and notes which rules fire. */
final class FactlessRun {
  enum Outcome {
    /** No tick gave an answer. */
    SILENT,
    /** Every rule that can contribute to an answer with no fact did so, from ticks. */
    ENDLESS,
    /** Ticks gave answers, but some other rule may have rows of its own before the first fact. */
    MIXED
  }

  private static final long LAST_CLOSE = 400 * 86_400_000L;
  private static final long STEPS_PER_SLICE = 20_000;
  private static final long MAX_STEPS = 10_000_000;
  private static final long MAX_STATE_BYTES = 32 << 20;
  private static final Relation FIRED =
      new Relation(
          "factless/fired",
          List.of(new Column("rule", Type.NUMBER, Column.Role.PLAIN)),
          new Relation.Derived(),
          Span.NOWHERE);

  // A name that a roster lacks is as far as the slowest depot, so one stands for them all.
  private static final Roster EVERY_DEPOT = new Roster(List.of(""));

  private final Analysis question;
  private final Program program;
  private final Dependencies graph;

  FactlessRun(Analysis question) {
    this.question = question;
    program = question.program();
    graph = question.needs().dependencies();
  }

  /** A rule that has not fired when the work runs out counts as one that does not. */
  Outcome on(Function<String, List<byte[]>> tables) {
    List<Rule> rules = factlessRules();
    List<Rule> fired = firing(rules.stream().filter(this::joinsATick).toList(), tables);
    if (fired.stream().noneMatch(rule -> program.outputs().contains(rule.head().relation()))) {
      return Outcome.SILENT;
    }
    return fired.size() == rules.size() ? Outcome.ENDLESS : Outcome.MIXED;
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

  private List<Rule> firing(List<Rule> rules, Function<String, List<byte[]>> tables) {
    if (rules.isEmpty() || !(planFor(rules).orElse(null) instanceof Plan plan)) {
      return List.of();
    }
    var statics = new HashMap<String, List<byte[]>>();
    ScopedProgram.staticsReadBy(question).forEach(name -> statics.put(name, tables.apply(name)));
    var fired = new BitSet();
    Engine engine =
        Engines.create(
            new Engine.Setup(plan.schema(), plan.stages().getFirst(), statics, 0),
            (_, tuple) -> fired.set((int) Values.number(tuple.values(), 0)));
    int streams = Math.max(1, plan.schema().streams().size());
    long closed = 0;
    try {
      while (fired.cardinality() < rules.size()
          && engine.work() < MAX_STEPS
          && engine.stateBytes() < MAX_STATE_BYTES) {
        if (engine.run(STEPS_PER_SLICE)) {
          if (closed == LAST_CLOSE) {
            break;
          }
          closed = Math.min(2 * closed + 1, LAST_CLOSE);
          engine.advance(Cut.level(EVERY_DEPOT, streams, closed));
        }
      }
    } catch (Runaway _) {
      return List.of(); // the fleet will stop it too, and say why
    }
    return fired.stream().mapToObj(rules::get).toList();
  }

  private Optional<Plan> planFor(List<Rule> watched) {
    var rules = new ArrayList<>(program.rules());
    for (int i = 0; i < watched.size(); i++) {
      var head =
          new Literal.Atom(FIRED.name(), List.of(new Term.Numeric(i, Type.NUMBER)), Span.NOWHERE);
      rules.add(new Rule(head, watched.get(i).body(), watched.get(i).span()));
    }
    var relations = new LinkedHashMap<>(program.relations());
    relations.put(FIRED.name(), FIRED);
    var probe = new Program(program.schema(), relations, rules, List.of(FIRED.name()));
    return QuestionPlan.withLooseTicks(
            probe, new Layout.OneProcess(), StartPoint.BEGINNING, Time.NEVER)
        .value()
        .map(made -> made.compiled().plan());
  }
}
