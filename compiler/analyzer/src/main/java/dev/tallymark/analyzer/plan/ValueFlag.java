package dev.tallymark.analyzer.plan;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A column of an arrangement that the depots compute: 1 if {@code substr(value, start, length)} is
 * the text, and else 0. It lets a program test a blinded value's prefix, or rule one value out, and
 * still read the rows that all programs share.
 *
 * @param column a blinded column of the stream, or its owner for {@link #placeIn}
 * @param length negative for all the rest
 * @param text or a {@link PrefixPattern} that the value must match: see {@link #matching}
 */
public record ValueFlag(int column, long start, long length, String text) {
  /** Each is computed for every fact, outside any program's budget. */
  static final int MOST_PER_ARRANGEMENT = 8;

  static final Comparator<ValueFlag> ORDER =
      Comparator.comparingInt(ValueFlag::column)
          .thenComparingLong(ValueFlag::start)
          .thenComparingLong(ValueFlag::length)
          .thenComparing(ValueFlag::text);

  private static final int LONGEST_TEXT = 64;

  /** As the start and the length, it says that the text is a pattern. */
  private static final long PATTERN = Long.MIN_VALUE;

  private static ValueFlag matching(int column, String pattern) {
    return new ValueFlag(column, PATTERN, PATTERN, pattern);
  }

  public boolean isPattern() {
    return start == PATTERN && length == PATTERN && PrefixPattern.isOne(text);
  }

  /**
   * Not a test, but the place of the fact in its depot's log. With the depot, it tells apart the
   * facts that differ only in columns which a row lacks. It is negative for a fact that differs
   * from an earlier one only in columns which the stream has gained since.
   */
  public static ValueFlag placeIn(Relation stream) {
    return new ValueFlag(stream.indexOf(Column.Role.OWNER), 0, stream.columns().size(), "");
  }

  /** The flag that decides a literal, if that is such a test of a blinded column of the fact. */
  public static Optional<ValueFlag> deciding(Literal literal, Atom fact, Relation stream) {
    if (literal
            instanceof Comparison(Operator operator, Term.Symbol(String pattern), Variable value, _)
        && (operator == Operator.MATCH || operator == Operator.NOT_MATCH)
        && pattern.length() <= LONGEST_TEXT) {
      return Optional.of(matching(fact.arguments().indexOf(value), pattern))
          .filter(one -> one.isPattern() && one.testsBlindedValueOf(stream));
    }
    if (!(literal instanceof Comparison(Operator operator, Term left, Term right, _))
        || (operator != Operator.EQUAL && operator != Operator.NOT_EQUAL)
        || !((left instanceof Term.Symbol ? left : right) instanceof Term.Symbol(String text))
        || text.length() > LONGEST_TEXT) {
      return Optional.empty();
    }
    Term tested = left instanceof Term.Symbol ? right : left;
    Optional<ValueFlag> flag =
        switch (tested) {
          // A program about one value is small enough without an arrangement.
          case Variable value when operator == Operator.NOT_EQUAL ->
              Optional.of(new ValueFlag(fact.arguments().indexOf(value), 0, -1, text));
          case Term.Call(Functor functor, List<Term> operands, _)
              when functor == Functor.SUBSTR
                  && operands.get(0) instanceof Variable value
                  && operands.get(1) instanceof Term.Numeric(long start, _)
                  && operands.get(2) instanceof Term.Numeric(long length, _) ->
              Optional.of(new ValueFlag(fact.arguments().indexOf(value), start, length, text));
          default -> Optional.empty();
        };
    return flag.filter(one -> !one.isPattern() && one.testsBlindedValueOf(stream));
  }

  /** Binds the flag's value, given the stream's atom. Only a depot can evaluate it. */
  public Literal definition(Variable result, Atom fact) {
    var value = (Variable) fact.arguments().get(column);
    List<Term> operands =
        List.of(value, new Term.Numeric(start, Type.NUMBER), new Term.Numeric(length, Type.NUMBER));
    Literal test =
        isPattern()
            ? new Comparison(Operator.MATCH, new Term.Symbol(text), value, fact.span())
            : Literals.equal(
                new Term.Call(Functor.SUBSTR, operands, Type.SYMBOL), new Term.Symbol(text));
    return new Literal.Aggregate(
        result,
        Literal.Fold.COUNT,
        Optional.empty(),
        List.of(),
        List.of(value),
        List.of(test),
        fact.span());
  }

  boolean isAllowedIn(Relation stream) {
    return testsBlindedValueOf(stream) || column == stream.indexOf(Column.Role.OWNER);
  }

  private boolean testsBlindedValueOf(Relation stream) {
    return column >= 0
        && column < stream.columns().size()
        && stream.columns().get(column).role() == Column.Role.BLINDED;
  }

  void write(Out out) {
    out.natural(column).signed(start).signed(length).text(text);
  }

  static ValueFlag read(In in) {
    return new ValueFlag(in.index(), in.signed(), in.signed(), in.text());
  }
}
