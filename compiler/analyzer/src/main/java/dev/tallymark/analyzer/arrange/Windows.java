package dev.tallymark.analyzer.arrange;

import dev.tallymark.language.core.CalendarPeriods;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides time into the windows of {@code bucket} or {@code start_of}. Only one thread may use it.
 */
public final class Windows {
  /** No window ends beyond the range of a number, since clocks lie within this of zero too. */
  private static final long WIDEST = 1L << 53;

  private final long width;
  private final @Nullable CalendarPeriods periods;

  /** For a term that {@link #divides} some clock. */
  public Windows(Term.Call window) {
    periods = window.functor() == Functor.BUCKET ? null : CalendarPeriods.of(window);
    width =
        periods == null ? ((Term.Numeric) window.arguments().getLast()).bits() : periods.longest();
  }

  /** Whether the term is the start of the window that holds the clock. */
  static boolean divides(Term term, Term clock) {
    return term instanceof Term.Call(Functor functor, List<Term> arguments, _)
        && arguments.getFirst().equals(clock)
        && (functor == Functor.START_OF
            || (functor == Functor.BUCKET
                && arguments.getLast() instanceof Term.Numeric(long width, _)
                && width > 0
                && width <= WIDEST));
  }

  public long start(long time) {
    return periods == null ? time - Math.floorMod(time, width) : periods.start(time);
  }

  /** The last millisecond of the window that holds the time. */
  public long end(long time) {
    return periods == null ? start(time) + width - 1 : periods.end(time);
  }

  public long longest() {
    return width;
  }
}
