package dev.tallymark.node.link;

import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;

/**
 * A prefix of a depot's log, and what it promises.
 *
 * @param digest tells this history from any other
 * @param marks by stream number; empty at the start of the log
 * @param horizon the greatest finite close
 * @param joined the depots whose news this prefix carries (I7)
 */
public record Reach(
    long position, long digest, List<Mark> marks, long horizon, List<String> joined) {
  public static final Reach START = new Reach(0, 0, List.of(), Time.NEVER, List.of());

  public Mark mark(int stream) {
    return Mark.of(marks, stream);
  }

  /** The facts that its closes count. */
  public long closedFacts() {
    long facts = 0;
    for (Mark mark : marks) {
      facts += mark.count();
    }
    return facts;
  }

  public boolean isAfter(Reach other) {
    return position > other.position;
  }

  public LogPoint point() {
    return new LogPoint(position, digest);
  }

  /** {@code streams} are the founding ones. A depot may know of more than this node does. */
  boolean fits(int streams) {
    return marks.isEmpty() || marks.size() >= streams;
  }

  public void write(Out out) {
    out.natural(position).fixed(digest).signed(horizon).natural(marks.size());
    // Streams mostly close together, at the horizon.
    marks.forEach(mark -> out.signed(mark.through() - horizon).natural(mark.count()));
    out.list(joined, (depot, o) -> o.text(depot));
  }

  public static Reach read(In in) {
    long position = in.natural();
    long digest = in.fixed();
    long horizon = in.signed();
    List<Mark> marks = in.list(_ -> new Mark(in.signed() + horizon, in.natural()));
    return new Reach(position, digest, marks, horizon, in.list(In::text));
  }
}
