package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.OptionalLong;

/**
 * Where a program begins, as its author asked.
 *
 * @param start chooses answers: those that are final on the facts and closes up to it may be left
 *     out. {@link Time#NEVER} asks for all answers.
 * @param since hides the facts with an earlier clock, and so changes what the program means
 */
public record StartPoint(long start, OptionalLong since) {
  /** All answers, on all facts. */
  public static final StartPoint BEGINNING = at(Time.NEVER);

  public static StartPoint at(long start) {
    return new StartPoint(start, OptionalLong.empty());
  }

  /** All answers, on the facts from that time on. */
  public static StartPoint hidingBefore(long since) {
    return new StartPoint(Time.NEVER, OptionalLong.of(since));
  }

  /** The least clock of a fact in the program's model. */
  public long firstFact() {
    return since.orElse(Time.NEVER);
  }

  /** No tick in the program's model is earlier than this. */
  public long firstTick() {
    return since.orElse(0);
  }

  /** A {@code since} of 0 counts as none, since that is how none is shown. */
  public boolean asksTheSameAs(StartPoint other) {
    return start == other.start && since.orElse(0) == other.since.orElse(0);
  }

  public void write(Out out) {
    out.signed(start).flag(since.isPresent());
    since.ifPresent(out::signed);
  }

  public static StartPoint read(In in) {
    return new StartPoint(
        in.signed(), in.flag() ? OptionalLong.of(in.signed()) : OptionalLong.empty());
  }
}
