package dev.tallymark.engine.query;

import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;
import java.util.stream.Stream;

/** The names of the variables in terms and literals. */
public final class Variables {
  /** What making a stream is charged to a {@link CompileBudget}, for the memory that it takes. */
  public static final int STEPS_PER_STREAM = 24;

  private Variables() {}

  public static Stream<String> of(Term term) {
    CompileBudget.spend(STEPS_PER_STREAM);
    return switch (term) {
      case Variable variable -> Stream.of(variable.name());
      case Term.Call call -> of(call.arguments());
      case Term.Symbol _, Term.Numeric _ -> Stream.empty();
    };
  }

  public static Stream<String> of(List<? extends Term> terms) {
    CompileBudget.spend(2 * STEPS_PER_STREAM);
    return terms.stream().flatMap(Variables::of);
  }

  /** Those that the literal shares with its body: a point's own are left out. */
  public static Stream<String> of(Literal literal) {
    return switch (literal) {
      case Atom atom -> of(atom.arguments());
      case Comparison comparison -> of(List.of(comparison.left(), comparison.right()));
      case Literal.Range range -> Stream.concat(of(range.value()), of(arguments(range)));
      case Literal.Negation negation -> of(negation.outer());
      case Literal.Aggregate fold -> Stream.concat(of(fold.result()), of(fold.outer()));
    };
  }

  /** Every occurrence, within points too. */
  public static Stream<String> within(Literal literal) {
    if (!(literal instanceof Literal.Point point)) {
      return of(literal);
    }
    Stream<String> folded =
        point instanceof Literal.Aggregate fold
            ? Stream.concat(of(fold.over()), of(fold.target().stream().toList()))
            : Stream.empty();
    return Stream.of(of(literal), folded, point.body().stream().flatMap(Variables::within))
        .flatMap(names -> names);
  }

  static List<Term> arguments(Literal.Range range) {
    return Stream.concat(Stream.of(range.from(), range.to()), range.step().stream()).toList();
  }
}
