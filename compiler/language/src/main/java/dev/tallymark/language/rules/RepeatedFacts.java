package dev.tallymark.language.rules;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Warns of a {@code sum} or {@code mean} that counts a fact once for each match in a second stream,
 * as it does a sale beside {@code promo{item: i, at: v}}.
 */
final class RepeatedFacts {
  private RepeatedFacts() {}

  static Optional<Diagnostic> warningOf(
      Aggregate sum, SumRows rows, Function<Atom, SumRows.Kind> kinds) {
    List<Atom> givers = rows.changingGivers();
    if (givers.isEmpty()) {
      return Optional.empty();
    }
    Set<Term> fixed = fixedBy(givers, sum);
    for (Literal literal : sum.body()) {
      if (literal instanceof Atom other) {
        for (Term argument : other.arguments()) {
          if (argument instanceof Variable variable
              && !fixed.contains(variable)
              && sum.over().contains(variable)
              && !variable.name().startsWith("_")
              && !Names.isCopy(variable.name())
              && mayHaveSeveralValues(variable, other, kinds.apply(other))) {
            return Optional.of(warning(sum, givers.getFirst(), other, variable));
          }
        }
      }
    }
    return Optional.empty();
  }

  /** A derived relation often has one row for a key, unless it has a time as a stream does. */
  private static boolean mayHaveSeveralValues(Variable variable, Atom atom, SumRows.Kind kind) {
    return kind == SumRows.Kind.STREAM
        || (kind == SumRows.Kind.DERIVED
            && variable.type() == Type.TIME
            && atom.arguments().size() > 1
            && !atom.relation().startsWith("+"));
  }

  /** Those that have one value for a row of the givers, or that a negation may narrow to one. */
  private static Set<Term> fixedBy(List<Atom> givers, Aggregate sum) {
    var fixed = new HashSet<Term>(sum.outer());
    givers.forEach(atom -> fixed.addAll(atom.arguments()));
    for (Literal literal : sum.body()) {
      if (literal instanceof Aggregate inner) {
        fixed.add(inner.result());
      } else if (literal instanceof Literal.Negation negation) {
        fixed.addAll(negation.outer());
      }
    }
    for (int known = -1; known < fixed.size(); ) {
      known = fixed.size();
      for (Literal literal : sum.body()) {
        if (literal instanceof Literal.Comparison(var operator, Term left, Term right, _)
            && operator == Literal.Operator.EQUAL) {
          if (SumRows.variables(right).allMatch(fixed::contains)) {
            fixed.add(left);
          }
          if (SumRows.variables(left).allMatch(fixed::contains)) {
            fixed.add(right);
          }
        }
      }
    }
    return fixed;
  }

  private static Diagnostic warning(Aggregate sum, Atom giver, Atom other, Variable variable) {
    String name = Names.written(variable.name());
    String matched = LateUnions.writtenName(other.relation());
    return Diagnostic.warning(
            "counted-for-each-match",
            "this `%s` counts a row of `%s` once for each `%s` that `%s` has for it"
                .formatted(
                    sum.fold().name().toLowerCase(Locale.ROOT),
                    LateUnions.writtenName(giver.relation()),
                    name,
                    matched),
            other.span(),
            "two matches count the value twice")
        .help(
            ("to count it once, derive the matches in a rule of their own whose head leaves `%s`"
                    + " out, and read that here. If there is only one match, or each is to count,"
                    + " write `_%s`")
                .formatted(name, name));
  }
}
