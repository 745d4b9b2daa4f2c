package dev.tallymark.language.core;

import dev.tallymark.language.text.Limits;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/**
 * Bounds the work of every pass over a program, by counting steps and not time, so that all nodes
 * accept the same programs.
 *
 * <p>Passes do not count for themselves. The records of a program charge whoever makes or reads
 * them, in proportion to the list or the text involved, so a new pass is bounded from the start.
 * Outside {@link #attempt} nothing is counted.
 */
public final class CompileBudget {
  /**
   * For all the passes over one program. It is about a second of one core, and some 300 times what
   * the largest of the examples takes.
   */
  public static final long STEPS = 30_000_000;

  /** Passes recurse on terms, so a term that rewriting has made deeper than this is refused. */
  private static final int MAX_TERM_DEPTH = 4 * Limits.NESTING;

  /** A longer text costs a step for each character, since passes may copy it and keep the copy. */
  private static final int SHORT_TEXT = 64;

  /** Making a record costs memory too. */
  private static final int STEPS_TO_MAKE = 4;

  private static final long STEPS_PER_POLL = 1 << 16;
  private static final ScopedValue<CompileBudget> CURRENT = ScopedValue.newInstance();

  private static final class Exhausted extends RuntimeException {
    private static final long serialVersionUID = 1;

    Exhausted() {
      super(null, null, false, false);
    }
  }

  private final Runnable poll;
  private long steps;
  private long spent;
  private long nextPoll = STEPS_PER_POLL;

  /** {@code poll} is called about once a millisecond, and cancels the work by throwing. */
  public CompileBudget(long steps, Runnable poll) {
    this.steps = steps;
    this.poll = poll;
  }

  public CompileBudget() {
    this(STEPS, () -> {});
  }

  /** What the passes make of the source, or a refusal if they use up what is left. */
  public <T> Result<T> limit(Source source, Supplier<Result<T>> passes) {
    return attempt(passes).orElseGet(() -> Result.refused(List.of(tooComplex(source))));
  }

  /** Empty if the work uses up what is left. */
  public <T> Optional<T> attempt(Supplier<T> work) {
    try {
      return Optional.of(run(work));
    } catch (Exhausted _) {
      return Optional.empty();
    }
  }

  private static Diagnostic tooComplex(Source source) {
    return Diagnostic.error(
            "too-large", "this program is too complex to plan", new Span(source, 0, 0), "")
        .help(
            "split its longest rules, move aggregates and negations into relations of"
                + " their own, or make several programs of it");
  }

  private <T> T run(Supplier<T> passes) {
    try {
      return ScopedValue.where(CURRENT, this).call(passes::get);
    } catch (RuntimeException e) {
      // Record patterns and reflection wrap whatever an accessor throws.
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (cause instanceof Exhausted || cause instanceof CancellationException) {
          throw (RuntimeException) cause;
        }
      }
      throw e;
    }
  }

  public long spent() {
    return spent;
  }

  /** Charges the budget of this thread, if it has one. */
  public static void spend(long amount) {
    if (CURRENT.isBound()) {
      CURRENT.get().charge(amount);
    }
  }

  /** Raises the budget of this thread, if it has a smaller one. */
  public static void allow(long steps) {
    if (CURRENT.isBound()) {
      CURRENT.get().steps = Math.max(CURRENT.get().steps, steps);
    }
  }

  /** Pays for a look at each element. */
  public static <T> List<T> read(List<T> list) {
    spend(1 + list.size());
    return list;
  }

  public static String read(String text) {
    spend(Math.max(1, text.length() - SHORT_TEXT));
    return text;
  }

  static Term read(Term term) {
    spend(1);
    return term;
  }

  /** Pays for a new record that holds this list. */
  static void make(List<?> parts) {
    spend(STEPS_TO_MAKE * (1L + parts.size()));
  }

  /**
   * Pays for a new call by its size as a tree. Terms share their parts, so a few substitutions can
   * make one that takes little memory and for ever to compare.
   */
  static void makeCall(List<Term> arguments) {
    if (CURRENT.isBound()) {
      CURRENT.get().walk(arguments, 1);
    }
  }

  private void walk(List<Term> terms, int depth) {
    if (depth > MAX_TERM_DEPTH) {
      throw new Exhausted();
    }
    charge(1);
    for (Term term : terms) {
      if (term instanceof Term.Call call) {
        walk(call.arguments(), depth + 1);
      }
    }
  }

  private void charge(long amount) {
    spent += amount;
    if (spent > steps) {
      throw new Exhausted();
    }
    if (spent >= nextPoll) {
      nextPoll = spent + STEPS_PER_POLL;
      poll.run();
    }
  }
}
