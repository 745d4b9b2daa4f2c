package dev.tallymark.node.link;

import dev.tallymark.node.fleet.HeardCloses;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How much of some depots' logs a tally node has heard of. It tells that to the others, and stores
 * it in the same form.
 *
 * @param asks whether the sender wants all that the receiver knows
 * @param watch in such a question, and in its reply
 */
public record HeardPoints(boolean asks, List<Point> points, Optional<Watch> watch) {
  private static final int WATCH_TAG = 0;

  /**
   * @param round names a question, and the reply to it
   * @param lengths in a reply, each depot's {@link SeenPoints#watchedFrom}
   */
  public record Watch(long round, SortedMap<String, Long> lengths) {
    private void write(Out out) {
      out.fixed(round)
          .list(lengths.entrySet(), (one, o) -> o.text(one.getKey()).natural(one.getValue()));
    }

    private static Watch read(In in) {
      var watch = new Watch(in.fixed(), new TreeMap<>());
      for (int left = in.index(); left > 0; left--) {
        watch.lengths.put(in.text(), in.natural());
      }
      return watch;
    }
  }

  /** A committed point of the depot's log, and the closes that an answer can have relied on. */
  public record Point(String depot, LogPoint point, HeardCloses closes) {
    public static Point start(String depot) {
      return new Point(depot, LogPoint.START, HeardCloses.NONE);
    }

    /** This same object, if the others add nothing. */
    public Point raisedTo(LogPoint otherPoint, HeardCloses otherCloses) {
      boolean isFurther = otherPoint.position() > point.position();
      HeardCloses both = closes.and(otherCloses);
      return isFurther || !both.equals(closes)
          ? new Point(depot, isFurther ? otherPoint : point, both)
          : this;
    }

    private void write(Out out) {
      point.write(out.text(depot));
      closes.write(out);
    }

    private static Point read(In in) {
      return new Point(in.text(), LogPoint.read(in), HeardCloses.read(in));
    }
  }

  public static HeardPoints telling(List<Point> points) {
    return new HeardPoints(false, points, Optional.empty());
  }

  public byte[] encode() {
    Out out = new Out().flag(asks).list(points, Point::write);
    watch.ifPresent(one -> new TaggedFields().put(WATCH_TAG, one, Watch::write).write(out));
    return out.toBytes();
  }

  public static HeardPoints decode(byte[] bytes) {
    var in = new In(bytes);
    return new HeardPoints(
        in.flag(),
        in.list(Point::read),
        in.hasMore() ? TaggedFields.read(in).get(WATCH_TAG, Watch::read) : Optional.empty());
  }
}
