package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;

/**
 * What a depot's log was when it closed ahead of the clock, before being switched off. It stays
 * true of that prefix. With it a twin can seal a new program that far without asking the depot.
 *
 * @param marks by stream number
 * @param horizon the greatest finite close
 * @param joined the depots whose news the prefix carries (I7)
 * @param latestFact no fact in the prefix has a later clock
 */
public record ClosedAhead(
    LogPoint end, List<Mark> marks, long horizon, List<String> joined, long latestFact) {
  /** How far every stream is closed. */
  public long through() {
    return marks.stream().mapToLong(Mark::through).min().orElse(Time.NEVER);
  }

  public void write(Out out) {
    end.write(out);
    out.list(marks, Mark::write)
        .signed(horizon)
        .list(joined, (depot, o) -> o.text(depot))
        .signed(latestFact);
  }

  public static ClosedAhead read(In in) {
    return new ClosedAhead(
        LogPoint.read(in), in.list(Mark::read), in.signed(), in.list(In::text), in.signed());
  }
}
