package dev.tallymark.node.link;

import dev.tallymark.node.fleet.JoinQuorum;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;

/**
 * A prefix of a depot's log, and what it promises.
 *
 * @param digest tells this history from any other
 * @param marks by stream number; empty at the start of the log
 * @param horizon the greatest finite close
 * @param joined the depots whose news this prefix carries (I7)
 * @param quorum what the depot demands of any join whose news comes later
 */
public record Reach(
    long position,
    long digest,
    List<Mark> marks,
    long horizon,
    List<String> joined,
    JoinQuorum quorum) {
  /** Added to the number of marks in the binary form. */
  private static final int HAS_QUORUM = 1 << 20;

  public static final Reach START = new Reach(0, 0, List.of(), Time.NEVER, List.of());

  public Reach(long position, long digest, List<Mark> marks, long horizon, List<String> joined) {
    this(position, digest, marks, horizon, joined, JoinQuorum.NONE);
  }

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
    boolean hasQuorum = !quorum.equals(JoinQuorum.NONE);
    out.natural(position)
        .fixed(digest)
        .signed(horizon)
        .natural(marks.size() + (hasQuorum ? HAS_QUORUM : 0));
    // Streams mostly close together, at the horizon.
    marks.forEach(mark -> out.signed(mark.through() - horizon).natural(mark.count()));
    out.list(joined, (depot, o) -> o.text(depot));
    if (hasQuorum) {
      quorum.write(out);
    }
  }

  public static Reach read(In in) {
    long position = in.natural();
    long digest = in.fixed();
    long horizon = in.signed();
    int flagged = in.index();
    var marks = new ArrayList<Mark>();
    for (int left = flagged & ~HAS_QUORUM; left > 0; left--) {
      marks.add(new Mark(in.signed() + horizon, in.natural()));
    }
    List<String> joined = in.list(In::text);
    JoinQuorum quorum = (flagged & HAS_QUORUM) == 0 ? JoinQuorum.NONE : JoinQuorum.read(in);
    return new Reach(position, digest, marks, horizon, joined, quorum);
  }
}
