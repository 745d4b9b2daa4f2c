package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The most that an answer can have relied on, of the closes of some depots.
 *
 * @param horizon the greatest finite close
 * @param endedStreams those that one of them has closed for ever, in ascending order
 * @param hasLeft whether one has closed them all so, and with them any that the schema gains
 */
public record HeardCloses(long horizon, List<Integer> endedStreams, boolean hasLeft) {
  public static final HeardCloses NONE = new HeardCloses(Time.NEVER, List.of(), false);

  public static HeardCloses of(long horizon, List<Mark> marks) {
    var ended = new ArrayList<Integer>(0);
    for (int stream = 0; stream < marks.size(); stream++) {
      if (marks.get(stream).through() == Time.FOR_EVER) {
        ended.add(stream);
      }
    }
    return new HeardCloses(
        horizon, List.copyOf(ended), !ended.isEmpty() && ended.size() == marks.size());
  }

  public HeardCloses and(HeardCloses other) {
    return new HeardCloses(
        Math.max(horizon, other.horizon),
        other.endedStreams.isEmpty() || endedStreams.containsAll(other.endedStreams)
            ? endedStreams
            : Stream.concat(endedStreams.stream(), other.endedStreams.stream())
                .distinct()
                .sorted()
                .toList(),
        hasLeft || other.hasLeft);
  }

  public void write(Out out) {
    out.signed(horizon).list(endedStreams, (stream, o) -> o.natural(stream)).flag(hasLeft);
  }

  public static HeardCloses read(In in) {
    return new HeardCloses(in.signed(), List.copyOf(in.list(In::index)), in.flag());
  }
}
