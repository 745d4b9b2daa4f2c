package dev.tallymark.bench.contrast;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Values for some of a rule's variables, for {@link HashedJoins}. Immutable. */
record Binding(Map<Variable, Object> values) {
  static Optional<Binding> matching(Literal.Atom atom, List<Object> row) {
    var values = new HashMap<Variable, Object>();
    var binding = new Binding(values);
    for (int i = 0; i < row.size(); i++) {
      if (atom.arguments().get(i) instanceof Variable variable) {
        values.putIfAbsent(variable, row.get(i));
      }
      if (!binding.valueOf(atom.arguments().get(i)).equals(row.get(i))) {
        return Optional.empty();
      }
    }
    return Optional.of(binding);
  }

  static Binding of(List<Variable> variables, List<Object> row) {
    var values = new HashMap<Variable, Object>();
    for (int i = 0; i < row.size(); i++) {
      values.put(variables.get(i), row.get(i));
    }
    return new Binding(values);
  }

  Binding and(Binding other) {
    var both = new HashMap<>(values);
    both.putAll(other.values);
    return new Binding(both);
  }

  /** With what the comparisons assign, unless one fails. They must be in an order that works. */
  Optional<Binding> where(List<Literal.Comparison> comparisons) {
    Binding binding = this;
    for (Literal.Comparison comparison : comparisons) {
      if (comparison.left() instanceof Variable fresh && !binding.values.containsKey(fresh)) {
        binding = binding.and(new Binding(Map.of(fresh, binding.valueOf(comparison.right()))));
      } else if (!binding.satisfies(comparison)) {
        return Optional.empty();
      }
    }
    return Optional.of(binding);
  }

  List<Object> row(List<? extends Term> terms) {
    return terms.stream().map(this::valueOf).toList();
  }

  private boolean satisfies(Literal.Comparison comparison) {
    Object left = valueOf(comparison.left());
    Object right = valueOf(comparison.right());
    return switch (comparison.operator()) {
      case EQUAL -> left.equals(right);
      case NOT_EQUAL -> !left.equals(right);
      case LESS -> (Long) left < (Long) right;
      case LESS_OR_EQUAL -> (Long) left <= (Long) right;
      case GREATER -> (Long) left > (Long) right;
      case GREATER_OR_EQUAL -> (Long) left >= (Long) right;
      default ->
          throw new UnsupportedOperationException(
              "the naive evaluation lacks " + comparison.operator());
    };
  }

  private Object valueOf(Term term) {
    return switch (term) {
      case Variable variable -> requireNonNull(values.get(variable));
      case Term.Symbol(String text) -> text;
      case Term.Numeric(long bits, _) -> bits;
      case Term.Call(Functor functor, List<Term> arguments, _) -> {
        long left = (Long) valueOf(arguments.getFirst());
        long right = (Long) valueOf(arguments.getLast());
        yield switch (functor) {
          case ADD -> left + right;
          case SUBTRACT -> left - right;
          case BUCKET -> left - Math.floorMod(left, right);
          default ->
              throw new UnsupportedOperationException("the naive evaluation lacks " + functor);
        };
      }
    };
  }
}
