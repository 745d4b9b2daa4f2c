package dev.tallymark.depot.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import java.util.List;
import java.util.Optional;

/**
 * A part of a fact's symbol must have a hash, as {@code substr(p, 13, 3) = "042"} asks. Programs
 * that each sample other parcels so cost a fact one look-up between them.
 */
record PartTest(Part part, long hash) {
  record Part(int column, long start, long length) {}

  /** Empty unless the literal tests a part of one of these arguments against a constant. */
  static Optional<PartTest> of(Literal literal, List<Term> arguments) {
    if (literal instanceof Literal.Comparison(var operator, Term left, Term right, _)
        && operator == Literal.Operator.EQUAL
        && (left instanceof Term.Symbol ? left : right) instanceof Term.Symbol(String text)
        && (left instanceof Term.Symbol ? right : left) instanceof Term.Call call
        && call.functor() == Functor.SUBSTR
        && call.arguments().get(0) instanceof Term.Variable value
        && arguments.contains(value)
        && call.arguments().get(1) instanceof Term.Numeric(long start, _)
        && call.arguments().get(2) instanceof Term.Numeric(long length, _)) {
      byte[] utf8 = text.getBytes(UTF_8);
      return Optional.of(
          new PartTest(
              new Part(arguments.indexOf(value), start, length),
              Values.hash(utf8, 0, utf8.length)));
    }
    return Optional.empty();
  }

  boolean mayHold(LocatedFact fact) {
    return fact.hash(part) == hash;
  }
}
