package dev.tallymark.analyzer.share;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognises a {@link Silence}. Whatever else the point or the stage might mean rules it out. */
final class FindSilence {
  /** The least and the most that a witness's time may be after the candidate's. */
  private record Window(long from, long to) {}

  private final Stage depots;
  private final Stage stage;
  private final List<Step> steps;

  private FindSilence(Stage depots, Stage stage) {
    this.depots = depots;
    this.stage = stage;
    steps = stepsOf(stage);
  }

  /** {@code extracted} are the tables of the stage that receive one extract and nothing else. */
  static Optional<Silence> in(Stage depots, Stage stage, Collection<String> extracted) {
    var search = new FindSilence(depots, stage);
    return search.steps.stream()
        .filter(Step.Decide.class::isInstance)
        .flatMap(step -> search.at((Step.Decide) step, extracted).stream())
        .findFirst();
  }

  private Optional<Silence> at(Step.Decide decide, Collection<String> extracted) {
    Atom candidate = decide.candidate();
    List<Atom> atoms = Origins.atoms(decide.point().body());
    if (!decide.cancelsAtOnce()
        || decide.order().isPresent()
        || atoms.size() != 1
        || decide.need().size() != 1
        || !(decide.need().getFirst()
            instanceof Wait.Close(String stream, Wait.Every _, var need))) {
      return Optional.empty();
    }
    Atom witness = atoms.getFirst();
    int t = clockOf(candidate.relation());
    int u = clockOf(witness.relation());
    if (!extracted.containsAll(List.of(candidate.relation(), witness.relation()))
        || candidate.relation().equals(witness.relation())
        || t < 0
        || u < 0
        || !hasDistinctVariables(witness)) {
      return Optional.empty();
    }
    List<Integer> columns = positions(witness, candidate);
    Term time = candidate.arguments().get(t);
    Window window = window(decide.point().body(), time, witness.arguments().get(u));
    List<Integer> alsoWitness = alsoWitness(decide, witness.relation());
    Table candidates = table(candidate.relation());
    if (window == null
        || alsoWitness == null
        || (!alsoWitness.isEmpty() && !isOwnWitness(alsoWitness, columns, u, t))
        || columns.get(u) >= 0
        || columns.contains(t)
        || need.size() != 1
        || !Linear.of(need.getFirst()).equals(Linear.of(time).plus(window.to))) {
      return Optional.empty();
    }
    var pattern =
        new Silence.Pattern(
            types(candidate), t, types(witness), u, columns, window.from, alsoWitness);
    boolean onlyUse =
        stage.sends().stream().noneMatch(send -> send.relation().equals(witness.relation()))
            && steps.stream()
                .noneMatch(step -> !step.equals(decide) && reads(step, witness.relation()));
    var atItsTime = new Lag.Part(Optional.of(stream), 0);
    return Lag.past(t, candidates.complete(), candidates.row())
        .filter(arrival -> arrival.parts().stream().allMatch(atItsTime::equals))
        .map(
            _ ->
                new Silence(
                    candidate.relation(), witness.relation(), pattern, window.to, stream, onlyUse));
  }

  private static boolean reads(Step step, String relation) {
    return Literals.atoms(Origins.body(step)).stream()
        .anyMatch(atom -> atom.relation().equals(relation));
  }

  /** Null unless the body's comparisons put {@code u} in a window after {@code t}, and no more. */
  private static @Nullable Window window(List<Literal> body, Term t, Term u) {
    long from = Long.MIN_VALUE;
    long to = Long.MAX_VALUE;
    for (Literal literal : body) {
      if (literal instanceof Atom) {
        continue;
      }
      if (!(literal instanceof Literal.Comparison comparison)) {
        return null;
      }
      boolean turned = !comparison.left().equals(u);
      Term other = turned ? comparison.left() : comparison.right();
      if ((turned && !comparison.right().equals(u)) || !Linear.isInteger(other.type())) {
        return null;
      }
      Linear offset = Linear.of(other).minus(Linear.of(t));
      if (!offset.isConstant()) {
        return null;
      }
      switch (turned ? comparison.operator().turned() : comparison.operator()) {
        case GREATER -> from = Math.max(from, offset.constant() + 1);
        case GREATER_OR_EQUAL -> from = Math.max(from, offset.constant());
        case LESS -> to = Math.min(to, offset.constant() - 1);
        case LESS_OR_EQUAL -> to = Math.min(to, offset.constant());
        default -> {
          return null;
        }
      }
    }
    return 0 < from && from <= to && to <= Silence.LONGEST ? new Window(from, to) : null;
  }

  /**
   * Null unless the candidates are only received and decided, and the witnesses only received, but
   * for the one step by which a tuple that was sent once serves as both.
   */
  private @Nullable List<Integer> alsoWitness(Step.Decide decide, String witnesses) {
    String candidates = decide.candidate().relation();
    List<Integer> columns = List.of();
    for (Step step : steps) {
      String head = step.head().relation();
      boolean reads = !step.equals(decide) && reads(step, candidates);
      if (reads
          && head.equals(witnesses)
          && columns.isEmpty()
          && step instanceof Step.Join(Atom copy, List<Literal> body)
          && body.size() == 1
          && body.getFirst() instanceof Atom original
          && hasDistinctVariables(original)
          && !positions(copy, original).contains(-1)) {
        columns = positions(copy, original);
      } else if (reads || head.equals(witnesses) || head.equals(candidates)) {
        return null;
      }
    }
    return stage.sends().stream().anyMatch(send -> send.relation().equals(candidates))
        ? null
        : columns;
  }

  /** Whether a candidate, as a witness, has the same key and time. */
  private static boolean isOwnWitness(List<Integer> copy, List<Integer> columns, int u, int t) {
    return copy.get(u) == t
        && IntStream.range(0, copy.size())
            .allMatch(i -> columns.get(i) < 0 || columns.get(i).equals(copy.get(i)));
  }

  /** The column in which each tuple of an extract has its fact's clock, or -1. */
  private int clockOf(String relation) {
    return IntStream.range(0, table(relation).row().size())
        .filter(column -> isClock(relation, column, depots.tables().size()))
        .findFirst()
        .orElse(-1);
  }

  private boolean isClock(String relation, int column, int depth) {
    for (Table table : depots.tables()) {
      if (table.relation().name().equals(relation)
          && table.relation().kind() instanceof Relation.Stream) {
        return table.relation().indexOf(Column.Role.CLOCK) == column;
      }
    }
    List<Step> rules =
        stepsOf(depots).stream().filter(step -> step.head().relation().equals(relation)).toList();
    return depth > 0
        && !rules.isEmpty()
        && rules.stream().allMatch(step -> passesClock(step, column, depth));
  }

  private boolean passesClock(Step step, int column, int depth) {
    Term value = step.head().arguments().get(column);
    return step instanceof Step.Join join
        && value instanceof Variable
        && Origins.atoms(join.body()).stream()
            .filter(atom -> atom.arguments().contains(value))
            .anyMatch(atom -> isClock(atom.relation(), atom.arguments().indexOf(value), depth - 1));
  }

  private Table table(String relation) {
    return stage.tables().stream()
        .filter(table -> table.relation().name().equals(relation))
        .findFirst()
        .orElseThrow();
  }

  private static List<Integer> positions(Atom of, Atom in) {
    return of.arguments().stream().map(in.arguments()::indexOf).toList();
  }

  private static boolean hasDistinctVariables(Atom atom) {
    return atom.arguments().stream().filter(Variable.class::isInstance).distinct().count()
        == atom.arguments().size();
  }

  private static List<Type> types(Atom atom) {
    return atom.arguments().stream().map(Term::type).toList();
  }

  private static List<Step> stepsOf(Stage stage) {
    return stage.strata().stream().flatMap(List::stream).toList();
  }
}
