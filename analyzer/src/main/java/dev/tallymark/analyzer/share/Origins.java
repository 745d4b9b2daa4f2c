package dev.tallymark.analyzer.share;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.share.Filter.Place;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Follows the values of a column back through a stage's steps, to received tables and constants. A
 * value that is computed, counted, ticked or read from a static relation cannot be followed.
 */
final class Origins {
  /** The weight of a place whose values cannot be followed. */
  static final long UNKNOWN = Long.MAX_VALUE;

  private final List<Step> steps;
  private final Map<Place, Long> weights = new HashMap<>();

  /** Where a value could be followed through several atoms, it takes the lightest. */
  Origins(Stage stage, ToLongFunction<String> weightOfReceived) {
    steps = stage.strata().stream().flatMap(List::stream).toList();
    for (Table table : stage.tables()) {
      String name = table.relation().name();
      boolean loaded = !(table.relation().kind() instanceof Relation.Derived);
      long weight = table.received() ? weightOfReceived.applyAsLong(name) : loaded ? UNKNOWN : 0;
      for (int column = 0; column < table.row().size(); column++) {
        weights.put(new Place(name, column), weight);
      }
    }
    // Weights only rise. A cycle that brings in no value of its own adds nothing.
    for (boolean rose = true; rose; ) {
      rose = false;
      for (Step step : steps) {
        for (int column = 0; column < step.head().arguments().size(); column++) {
          var place = new Place(step.head().relation(), column);
          Term value = step.head().arguments().get(column);
          long weight =
              constant(value, body(step)).isPresent()
                  ? 0
                  : lightest(value, atoms(body(step))).map(this::weight).orElse(UNKNOWN);
          if (weight > weight(place)) {
            weights.put(place, weight);
            rose = true;
          }
        }
      }
    }
  }

  long weight(Place place) {
    return weights.getOrDefault(place, UNKNOWN);
  }

  /** Where among the atoms the value stands and can be followed. */
  Optional<Place> lightest(Term value, List<Atom> atoms) {
    Place best = null;
    for (Atom atom : atoms) {
      for (int column = 0; column < atom.arguments().size(); column++) {
        var place = new Place(atom.relation(), column);
        if (value instanceof Term.Variable
            && atom.arguments().get(column).equals(value)
            && weight(place) < (best == null ? UNKNOWN : weight(best))) {
          best = place;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /** Adds the place, all that its values pass on their way there, and the constants among them. */
  void trace(Place place, Set<Place> places, Set<Term> constants) {
    if (!places.add(place)) {
      return;
    }
    for (Step step : steps) {
      if (step.head().relation().equals(place.relation())) {
        Term value = step.head().arguments().get(place.column());
        constant(value, body(step))
            .ifPresentOrElse(
                constants::add,
                () -> trace(lightest(value, atoms(body(step))).orElseThrow(), places, constants));
      }
    }
  }

  /** The one value that the term can have in the body, if it is a key. */
  static Optional<Term> constant(Term term, List<Literal> body) {
    if (isConstant(term)) {
      return Optional.of(term);
    }
    for (Literal literal : body) {
      if (literal instanceof Literal.Comparison(var operator, Term left, Term right, _)
          && operator == Literal.Operator.EQUAL
          && ((left.equals(term) && isConstant(right))
              || (right.equals(term) && isConstant(left)))) {
        return Optional.of(left.equals(term) ? right : left);
      }
    }
    return Optional.empty();
  }

  /** Without those inside points. */
  static List<Atom> atoms(List<Literal> body) {
    return body.stream().filter(Atom.class::isInstance).map(Atom.class::cast).toList();
  }

  /** What a step's head takes its values from. */
  static List<Literal> body(Step step) {
    return switch (step) {
      case Step.Join join -> join.body();
      case Step.Rank rank -> List.of(rank.members());
      case Step.Decide decide -> List.of(decide.candidate(), decide.point());
    };
  }

  private static boolean isConstant(Term term) {
    return term instanceof Term.Symbol
        || (term instanceof Term.Numeric && term.type() != Type.FLOAT);
  }
}
