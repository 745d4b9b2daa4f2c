package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.fleet.SiteStreams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A stage, fitted to one depot: which facts it can use, and which rows of the static relations.
 * Both come from the few values that a body's variables can have, given its constants, its static
 * atoms, and that every fact here names this depot as its owner.
 */
final class Fitting {
  /** A larger set costs more memory than it saves work. */
  private static final int MOST_VALUES = 256;

  /** Each carries knowledge one atom further. Stopping early only leaves a guard looser. */
  private static final int ROUNDS = 3;

  /** A guard is tested outside the quota of any program, so it must stay cheap. */
  private static final int MOST_INEQUALITIES = 4;

  /** If more alternatives have inequalities, they are all left to the engine. */
  private static final int MOST_WITH_INEQUALITIES = 4;

  private final Stage stage;
  private final Schema schema;
  private final Statics statics;
  private final long[] depot;
  private final SiteStreams siteStreams;
  private final Map<String, Relation> relations = new HashMap<>();
  private final Map<String, List<Step>> byHead = new HashMap<>();
  private final List<Guard.Alternative> alternatives = new ArrayList<>();
  private final Set<String> wholeStatics = new HashSet<>();
  private final Map<String, Set<byte[]>> someStatics = new HashMap<>();

  Fitting(Stage stage, Schema schema, Statics statics, String depot) {
    this.stage = stage;
    this.schema = schema;
    this.statics = statics;
    this.depot = Guard.hashOf(depot);
    siteStreams = new SiteStreams(schema, depot);
    for (Table table : stage.tables()) {
      relations.put(table.relation().name(), table.relation());
      wholeStatics.addAll(Steps.groupRelations(table.complete()));
      wholeStatics.addAll(Steps.groupRelations(table.spent()));
    }
    List<Step> steps = stage.strata().stream().flatMap(List::stream).toList();
    for (Step step : steps) {
      byHead.computeIfAbsent(step.head().relation(), _ -> new ArrayList<>()).add(step);
    }
    var satisfiable = new ArrayList<Step>();
    for (Step step : steps) {
      if (examine(
          step instanceof Step.Rank rank ? List.of(rank.members()) : Steps.asRule(step).body(),
          new HashMap<>())) {
        satisfiable.add(step);
      }
      if (step instanceof Step.Decide decide) {
        wholeStatics.addAll(Steps.groupRelations(decide.need()));
      }
    }
    stage.sends().forEach(send -> use(send.relation(), List.of(), List.of(), Optional.empty()));
    // The witnesses of a negation are of no use at a depot that can have no candidate.
    if (!sendsFrom(relation -> !byHead.containsKey(relation.name()), satisfiable)) {
      alternatives.clear();
    }
  }

  Stage stage() {
    return stage;
  }

  Guard guard() {
    boolean cheap =
        alternatives.stream()
                .filter(one -> !one.inequalities().isEmpty() || one.part().isPresent())
                .count()
            <= MOST_WITH_INEQUALITIES;
    return new Guard(
        alternatives.stream()
            .map(
                one ->
                    cheap ? one : new Guard.Alternative(one.stream(), one.conditions(), List.of()))
            .distinct()
            .toList());
  }

  /** Enough of the static relations for the stage to derive here what it would from all. */
  Map<String, List<byte[]>> statics() {
    var needed = new HashMap<String, List<byte[]>>();
    someStatics.forEach((relation, rows) -> needed.put(relation, List.copyOf(rows)));
    wholeStatics.forEach(relation -> needed.put(relation, statics.all(relation)));
    return needed;
  }

  /** Whether it sends nothing until it has been given a fact. */
  boolean needsAFact() {
    return !sendsFrom(
        relation ->
            !(relation.kind() instanceof Relation.Stream) && !byHead.containsKey(relation.name()),
        stage.strata().stream().flatMap(List::stream).toList());
  }

  /** Whether these steps might derive something to send, from the given relations alone. */
  private boolean sendsFrom(Predicate<Relation> given, List<Step> steps) {
    var derivable = new HashSet<String>();
    relations.values().stream().filter(given).forEach(relation -> derivable.add(relation.name()));
    for (int known = -1; known < derivable.size(); ) {
      known = derivable.size();
      for (Step step : steps) {
        if (readsOnly(step, derivable)) {
          derivable.add(step.head().relation());
        }
      }
    }
    return stage.sends().stream().anyMatch(send -> derivable.contains(send.relation()));
  }

  /** Apart from its points, which can hold of nothing. */
  private static boolean readsOnly(Step step, Set<String> some) {
    return Steps.asRule(step).body().stream()
        .allMatch(literal -> !(literal instanceof Atom atom) || some.contains(atom.relation()));
  }

  /**
   * False if the body cannot hold here. What is known outside a point holds inside it, and not the
   * other way round.
   */
  private boolean examine(List<Literal> body, Map<Variable, long[]> known) {
    for (int round = 0; round < ROUNDS; round++) {
      for (Literal literal : body) {
        if (!narrow(literal, known)) {
          return false;
        }
      }
    }
    for (Literal literal : body) {
      if (literal instanceof Atom atom) {
        use(
            atom.relation(),
            conditions(atom, known),
            inequalities(atom, body),
            partTest(atom, body));
      } else if (literal instanceof Literal.Point point) {
        var _ = examine(point.body(), new HashMap<>(known));
      }
    }
    return true;
  }

  private void use(
      String name,
      List<Guard.Among> conditions,
      List<Inequality> inequalities,
      Optional<PartTest> part) {
    Relation relation = requireNonNull(relations.get(name));
    if (relation.kind() instanceof Relation.Stream) {
      int owner = relation.indexOf(Column.Role.OWNER);
      alternatives.add(
          new Guard.Alternative(
              schema.streamNumber(name),
              List.copyOf(conditions.stream().filter(among -> among.column() != owner).toList()),
              inequalities,
              part.filter(
                  one ->
                      relation.columns().get(one.part().column()).role() != Column.Role.PRIVATE)));
    } else if (relation.kind() instanceof Relation.Static) {
      if (conditions.isEmpty()) {
        wholeStatics.add(name);
      } else {
        someStatics
            .computeIfAbsent(name, _ -> new LinkedHashSet<>())
            .addAll(statics.matching(name, conditions));
      }
    }
  }

  /** False if the literal cannot hold here. */
  private boolean narrow(Literal literal, Map<Variable, long[]> known) {
    if (literal instanceof Literal.Comparison(var operator, var left, var right, _)) {
      return operator != Literal.Operator.EQUAL
          || (confine(left, valuesOf(right, known), known)
              && confine(right, valuesOf(left, known), known));
    }
    if (!(literal instanceof Atom atom)) {
      return true;
    }
    Relation relation = requireNonNull(relations.get(atom.relation()));
    List<Term> arguments = atom.arguments();
    if (relation.kind() instanceof Relation.Stream) {
      return siteStreams.include(schema.streamNumber(relation.name()))
          && confine(arguments.get(relation.indexOf(Column.Role.OWNER)), depot, known);
    }
    IntFunction<long @Nullable []> column;
    List<Guard.Among> conditions = conditions(atom, known);
    if (relation.kind() instanceof Relation.Static && !conditions.isEmpty()) {
      List<byte[]> rows = statics.matching(atom.relation(), conditions);
      column = at -> sorted(rows.stream().mapToLong(row -> Values.hash(row, at)));
    } else if (byHead.get(atom.relation()) instanceof List<Step> steps) {
      column = at -> listed(steps, at);
    } else {
      return true;
    }
    return IntStream.range(0, arguments.size())
        .allMatch(at -> confine(arguments.get(at), column.apply(at), known));
  }

  /** The values of a column that every rule fills with a constant. */
  private static long @Nullable [] listed(List<Step> steps, int column) {
    var all = LongStream.builder();
    for (Step step : steps) {
      long[] value = valuesOf(step.head().arguments().get(column), Map.of());
      if (value == null) {
        return null;
      }
      all.add(value[0]);
    }
    return sorted(all.build());
  }

  private static boolean confine(Term term, long @Nullable [] values, Map<Variable, long[]> known) {
    if (values == null || term.type() == Type.FLOAT) {
      return true;
    }
    long[] before = valuesOf(term, known);
    long[] both =
        before == null
            ? values
            : Arrays.stream(before).filter(one -> Arrays.binarySearch(values, one) >= 0).toArray();
    if (term instanceof Variable variable && both.length <= MOST_VALUES) {
      known.put(variable, both);
    }
    return both.length > 0;
  }

  private static List<Guard.Among> conditions(Atom atom, Map<Variable, long[]> known) {
    var conditions = new ArrayList<Guard.Among>();
    for (int column = 0; column < atom.arguments().size(); column++) {
      if (valuesOf(atom.arguments().get(column), known) instanceof long[] hashes) {
        conditions.add(new Guard.Among(column, hashes));
      }
    }
    return conditions;
  }

  private static List<Inequality> inequalities(Atom atom, List<Literal> body) {
    return body.stream()
        .flatMap(literal -> Inequality.of(literal, atom.arguments()).stream())
        .limit(MOST_INEQUALITIES)
        .toList();
  }

  private static Optional<PartTest> partTest(Atom atom, List<Literal> body) {
    return body.stream()
        .flatMap(literal -> PartTest.of(literal, atom.arguments()).stream())
        .findFirst();
  }

  /** Null for "any". Equal floats need not have equal bits, so nothing is known of those. */
  private static long @Nullable [] valuesOf(Term term, Map<Variable, long[]> known) {
    return switch (term) {
      case Variable variable -> known.get(variable);
      case Term.Symbol(String text) -> Guard.hashOf(text);
      case Term.Numeric(long bits, Type type) -> type == Type.FLOAT ? null : Guard.hashOf(bits);
      case Term.Call _ -> null;
    };
  }

  private static long[] sorted(LongStream hashes) {
    return hashes.sorted().distinct().toArray();
  }
}
