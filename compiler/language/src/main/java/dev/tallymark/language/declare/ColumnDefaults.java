package dev.tallymark.language.declare;

import dev.tallymark.input.IsoTime;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.text.Findings;
import java.math.BigInteger;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Checks the defaults of a declaration's columns, and turns them into constants. */
final class ColumnDefaults {
  private static final BigInteger MAX_UNSIGNED =
      BigInteger.ONE.shiftLeft(Long.SIZE).subtract(BigInteger.ONE);

  private ColumnDefaults() {}

  static Map<Integer, Term> of(
      Statement.Declaration declaration, Relation relation, Findings findings) {
    var defaults = new TreeMap<Integer, Term>();
    for (int at = 0; at < relation.columns().size(); at++) {
      Column column = relation.columns().get(at);
      Expr written = declaration.columns().get(at).defaultValue().orElse(null);
      if (written == null) {
        continue;
      }
      Optional<Term> constant = constant(written, column.type());
      if ((column.role() == Column.Role.OWNER && Reference.isDeclared(relation, at))
          || column.role() == Column.Role.CLOCK) {
        findings.add(
            Diagnostic.error(
                    "schema",
                    "the owner and the clock cannot have defaults",
                    written.span(),
                    "remove this")
                .note("every fact must say where and when it happened"));
      } else if (constant.isEmpty()) {
        findings.add(
            Diagnostic.error(
                "type",
                "the default of `"
                    + column.name()
                    + "` must be a `"
                    + Sort.nameOf(column.type())
                    + "`",
                written.span(),
                "another type, or out of range"));
      } else {
        defaults.put(at, constant.get());
      }
    }
    return Collections.unmodifiableMap(defaults);
  }

  private static Optional<Term> constant(Expr written, Type type) {
    boolean signed = type == Type.NUMBER || type == Type.TIME;
    return switch (written) {
      case Expr.Text text when type == Type.SYMBOL -> Optional.of(new Term.Symbol(text.value()));
      case Expr.Text text when type == Type.TIME ->
          IsoTime.parse(text.value()).stream()
              .boxed()
              .findFirst()
              .flatMap(time -> number(time, type));
      case Expr.Whole whole when type == Type.FLOAT -> decimal(whole.value().doubleValue());
      case Expr.Whole whole when signed && whole.value().bitLength() < Long.SIZE ->
          number(whole.value().longValue(), type);
      case Expr.Whole whole
          when type == Type.UNSIGNED
              && whole.value().signum() >= 0
              && whole.value().compareTo(MAX_UNSIGNED) <= 0 ->
          number(whole.value().longValue(), type);
      case Expr.Unsigned unsigned when type == Type.UNSIGNED -> number(unsigned.bits(), type);
      case Expr.Decimal decimal when type == Type.FLOAT -> decimal(decimal.value());
      case Expr.Duration duration when signed -> number(duration.millis(), type);
      default -> Optional.empty();
    };
  }

  /** Adding zero leaves one zero of the two, as a fact would have it. */
  private static Optional<Term> decimal(double value) {
    return Double.isFinite(value)
        ? number(Double.doubleToLongBits(value + 0.0), Type.FLOAT)
        : Optional.empty();
  }

  private static Optional<Term> number(long bits, Type type) {
    return Optional.of(new Term.Numeric(bits, type));
  }
}
