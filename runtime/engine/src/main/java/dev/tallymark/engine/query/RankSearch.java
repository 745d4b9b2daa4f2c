package dev.tallymark.engine.query;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Finds the value that has some place in the order of a group, in a fixed amount of memory. */
sealed interface RankSearch permits PercentileSearch, CutoffSearch {
  int BYTES = 32 << 10;

  /** Null for an aggregate that is folded. */
  static @Nullable RankSearch of(Literal.Aggregate aggregate) {
    Literal.Fold fold = aggregate.fold();
    if (fold != Literal.Fold.PERCENTILE && !fold.isCutoff()) {
      return null;
    }
    Type type = aggregate.target().orElseThrow().type();
    return fold.isCutoff()
        ? new CutoffSearch(markOf(aggregate), fold == Literal.Fold.TOP, type)
        : new PercentileSearch(markOf(aggregate), type);
  }

  /** The percentile, or the number of places. */
  static long markOf(Literal.Aggregate aggregate) {
    var marked = (Term.Call) aggregate.target().orElseThrow();
    return ((Term.Numeric) marked.arguments().getLast()).bits();
  }

  /** A key whose signed order is that of the values, with NaN last. It is its own inverse. */
  static long ordered(long word, Type type) {
    return switch (type) {
      case UNSIGNED -> word ^ Long.MIN_VALUE;
      case FLOAT -> word < 0 ? word ^ Long.MAX_VALUE : word;
      default -> word;
    };
  }

  void reset();

  void add(long value);

  /** Ends a reading of the group, and says whether the group must be read again. */
  boolean wantsAnotherReading();

  OptionalLong result();
}
