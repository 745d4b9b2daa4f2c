package dev.tallymark.language.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A typed expression. Terms carry no place, so equal terms are {@code equals}. */
public sealed interface Term {
  Type type();

  /**
   * Whether this is a time, or a sum or difference with a time in it. Signed arithmetic anywhere
   * within such a term has no value if it leaves 64 bits. All other arithmetic wraps around, and so
   * does a product of a time, as a hash of it must.
   */
  default boolean sumsTimes() {
    return type() == Type.TIME
        || (this instanceof Call(var functor, var arguments, _)
            && (functor == Functor.ADD || functor == Functor.SUBTRACT || functor == Functor.NEGATE)
            && arguments.stream().anyMatch(Term::sumsTimes));
  }

  /** A name means one variable throughout its rule, inside points too, and has one type. */
  record Variable(String name, Type type) implements Term {

    @Override
    public String name() {
      return CompileBudget.read(name);
    }
  }

  record Symbol(String value) implements Term {

    @Override
    public String value() {
      return PinnedZones.areKnownAs(value) ? value : CompileBudget.read(value);
    }

    @Override
    public Type type() {
      return Type.SYMBOL;
    }
  }

  /** A number, time or unsigned as it is; a float as its IEEE 754 bits. */
  record Numeric(long bits, Type type) implements Term {}

  /** Has no value where the functor has none, as in division by zero; nothing is derived then. */
  record Call(Functor functor, List<Term> arguments, Type type) implements Term {
    public Call {
      CompileBudget.makeCall(arguments);
    }

    @Override
    public List<Term> arguments() {
      return CompileBudget.read(arguments);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Call call
          && functor == call.functor
          && type == call.type
          && arguments().equals(call.arguments);
    }

    @Override
    public int hashCode() {
      return 31 * (31 * arguments().hashCode() + functor.hashCode()) + type.hashCode();
    }
  }
}
