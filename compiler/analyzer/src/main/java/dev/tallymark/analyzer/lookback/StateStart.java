package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.StateOutput;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * How a version's state outputs begin.
 *
 * @param follows whether an earlier version has filled the log. The states then give their
 *     difference from it.
 * @param added the outputs that the log has no rows of, although the version follows another
 * @param overdue the date of an earlier version's difference that was not final when this one
 *     began. It is given too, or changes that come quicker than the waits would put all off for
 *     ever.
 */
public record StateStart(boolean follows, List<String> added, OptionalLong overdue) {
  public static final StateStart FIRST = new StateStart(false, List.of(), OptionalLong.empty());

  public StateStart following() {
    return new StateStart(true, added, overdue);
  }

  public boolean continues(String output) {
    return follows && !added.contains(output);
  }

  /** The dates of the differences of a version that begins after this time, in order. */
  public List<Long> differencesAfter(long start) {
    return LongStream.concat(overdue.stream(), LongStream.of(StateOutput.firstChangeAfter(start)))
        .boxed()
        .toList();
  }

  void write(Out out) {
    out.flag(follows).list(added, (output, o) -> o.text(output)).flag(overdue.isPresent());
    overdue.ifPresent(out::signed);
  }

  static StateStart read(In in) {
    return new StateStart(
        in.flag(),
        List.copyOf(in.list(In::text)),
        in.flag() ? OptionalLong.of(in.signed()) : OptionalLong.empty());
  }
}
